"""The export of a working entity must be a valid file that pindb can import again (EX1).

Input: an FTS4 table with external content that indexes only some rows; and one whose content table was renamed.
Control: the index has every row.
Expected: export and import succeed, and the copy has the rows.
Got: the first export is refused by the import's integrity check. The second entity cannot be exported at all.
Cause: integrity_check in crates/storage/src/import/validation.rs, and 'optimize' in export/derived_data.rs.
"""

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = "export class Flight extends Entity {}"
SETUP = """
CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
CREATE VIRTUAL TABLE search USING fts4(content="notes");
INSERT INTO notes VALUES (1, 'public note');
INSERT INTO search (search) VALUES ('rebuild');
"""


def copy_entity(cluster: Cluster, name: str, sql: str) -> str:
    """Return the error of the export or the import, or "" if both succeed."""
    cluster.execute_sql(f"Flight/{name}", SETUP + sql).require_success()
    for command, entity_name in (("export", name), ("import", f"{name}-copy")):
        exit_code, output = cluster.run_command("entity", command, "Flight", entity_name, f"{name}.sqlite")
        if exit_code != 0:
            return f"{name}: {command}: {output[:130]}"
    return ""


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        error = copy_entity(cluster, "control", "")
        require_condition(not error, error)
        errors = [
            copy_entity(cluster, "partial", "INSERT INTO notes VALUES (2, 'unindexed draft')"),
            copy_entity(cluster, "renamed", "ALTER TABLE notes RENAME TO remarks"),
        ]
        return Verdict(not any(errors), "; ".join(filter(None, errors)) or "both entities were copied")


if __name__ == "__main__":
    run_case(check_case)

"""An import must refuse a file that lacks a constraint of the class's migrations (IM2).

Input: files whose table differs from the migration in one clause.
Control: a file with the migration's own schema behaves like a new entity.
Expected: the import is refused, or the imported entity behaves like a new one.
Got: each import exits with 0 and records the migration as applied; later writes store duplicates, NULLs or reused ids.
Cause: crates/runtime/src/administration/migration_inference.rs, LIST_ELEMENTS and simplify_sql, omit these clauses.
"""

import contextlib
import sqlite3

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SCHEMA = (
    "CREATE TABLE holds (id INTEGER PRIMARY KEY AUTOINCREMENT, seat TEXT COLLATE NOCASE UNIQUE,"
    " state TEXT CHECK (state <> 'VOID'), fare INTEGER, total INTEGER AS (fare + 10))"
)
SOURCE = f'export class Flight extends Entity {{ static migrations = ["{SCHEMA}"]; }}'
# Each entry is a clause of SCHEMA, its replacement in the file, and a write that depends on the clause.
VARIANTS = [
    ("COLLATE NOCASE", "", "INSERT OR IGNORE INTO holds (seat) VALUES ('12A'), ('12a')"),
    ("AUTOINCREMENT", "", "INSERT INTO holds DEFAULT VALUES; DELETE FROM holds; INSERT INTO holds DEFAULT VALUES"),
    ("AS (fare + 10)", "", "INSERT INTO holds (fare) VALUES (90)"),
    ("'VOID'", "'void'", "INSERT OR IGNORE INTO holds (state) VALUES ('VOID')"),
]


def write_and_read_rows(cluster: Cluster, name: str, sql: str) -> list[str]:
    cluster.execute_sql(f"Flight/{name}", sql).require_success()
    return cluster.query_column(f"Flight/{name}", "SELECT concat_ws('/', id, seat, state, total) FROM holds")


def list_differences(cluster: Cluster, is_control: bool) -> list[str]:
    differences = []
    for index, (clause, replacement, sql) in enumerate(VARIANTS):
        name = f"{is_control}-{index}"
        with contextlib.closing(sqlite3.connect(cluster.directory / name)) as database:
            database.execute(SCHEMA if is_control else SCHEMA.replace(clause, replacement))
        exit_code, output = cluster.run_command("entity", "import", "Flight", name, name)
        if exit_code != 0:
            require_condition(not is_control and "bad_request" in output, f"the import failed: {output}")
            continue
        actual, expected = (write_and_read_rows(cluster, entity_name, sql) for entity_name in (name, f"new-{name}"))
        if actual != expected:
            differences.append(f"without {clause}: {actual}, expected {expected}")
    return differences


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        require_condition(not list_differences(cluster, is_control=True), "control: the rows differ")
        differences = list_differences(cluster, is_control=False)
        return Verdict(not differences, f"{len(differences)} unmatched schemas were imported. {'; '.join(differences)}")


if __name__ == "__main__":
    run_case(check_case)

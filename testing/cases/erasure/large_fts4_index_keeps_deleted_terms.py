"""The terms of a deleted row must leave the database, and thus the bucket, also if a large FTS4 index has them.

Input: one word is indexed beside 30,000 other rows, and then deleted. The control's index has 100 other rows.
Expected: no record of the index has the word.
Got: the word and its delete marker are still there.
Cause: FTS4 cannot erase a term in place, and a commit merges an index only up to 1 MiB plus 4 KiB for each deleted
term.
"""

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

COUNT_RECORDS = """
SELECT count(*) FROM (SELECT block FROM search_segments UNION ALL SELECT root FROM search_segdir)
WHERE instr(block, CAST('indexedsurname' AS BLOB))"""


def count_remaining_records(cluster: Cluster, entity: str, row_count: int) -> int:
    insert_rows = f"""
    WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT {row_count})
    INSERT INTO search SELECT hex(randomblob(50)) FROM numbers"""
    statements = ["CREATE VIRTUAL TABLE search USING fts4 (value)", "INSERT INTO search VALUES ('indexedsurname')"]
    cluster.execute_sql(entity, *statements, insert_rows).require_success()
    cluster.execute_sql(entity, "DELETE FROM search WHERE rowid = 1").require_success()
    return int(cluster.query_column(entity, COUNT_RECORDS)[0])


def check_case() -> Verdict:
    with start_cluster() as cluster:
        control_count = count_remaining_records(cluster, "Ledger/control", 100)
        require_condition(control_count == 0, f"{control_count} records of the control have the word")
        record_count = count_remaining_records(cluster, "Ledger/a", 30_000)
    return Verdict(record_count == 0, f"{record_count} records of the index have the deleted word")


if __name__ == "__main__":
    run_case(check_case)

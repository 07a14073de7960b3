"""The CPU limit and the deadline must also stop the parsing of a full-text query.

Input: `host.max_turn_cpu_ms=200`. An empty FTS5 table is searched for 150,000 terms, with a timeout of 5 s. The control
is an endless recursive query.
Expected: the entity's next statement gets 200.
Got: it gets 504, while the parser goes on.
Cause: SQLite checks for an interrupt neither while it parses a full-text query nor while it compiles a statement.
"""

from harness import Cluster, Response, Verdict, require_condition, run_case, start_cluster

ENDLESS_QUERY = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n FROM numbers) SELECT count(*) FROM numbers"
FULL_TEXT_QUERY = f"SELECT * FROM search WHERE search MATCH '{'a ' * 150_000}'"


def read_after_query(cluster: Cluster, entity: str, query: str) -> Response:
    cluster.execute_sql(entity, "CREATE VIRTUAL TABLE search USING fts5 (value)").require_success()
    cluster.execute_sql(entity, query, timeout_s=5)
    return cluster.execute_sql(entity, "SELECT 1", timeout_s=3)


def check_case() -> Verdict:
    with start_cluster(options=["--set", "host.max_turn_cpu_ms=200"]) as cluster:
        control = read_after_query(cluster, "Ledger/control", ENDLESS_QUERY)
        require_condition(control.status == 200, f"the control's next statement got {control}")
        response = read_after_query(cluster, "Ledger/a", FULL_TEXT_QUERY)
    return Verdict(response.status == 200, f"after the query's deadline, the next statement got {response}")


if __name__ == "__main__":
    run_case(check_case)

"""The statement with which drizzle-kit's dialect `turso` changes a column must work.

Input: `ALTER COLUMN ... TO` with a default. The control adds a column.
Expected: success.
Got: a syntax error.
Cause: the statement is an extension of libSQL, which SQLite lacks.
"""

from harness import Verdict, run_case, start_cluster


def check_case() -> Verdict:
    with start_cluster() as cluster:
        cluster.execute_sql("Ledger/a", "ALTER TABLE entries ADD status text").require_success()
        sql = "ALTER TABLE entries ALTER COLUMN status TO status text DEFAULT 'held'"
        body = {"requests": [{"type": "execute", "stmt": {"sql": sql}}]}
        response = cluster.send_request("POST", "/v1/entities/Ledger/a/v2/pipeline", body)
        [result] = response.require_success().json["results"]
    return Verdict(result["type"] == "ok", f"the statement got {result}")


if __name__ == "__main__":
    run_case(check_case)

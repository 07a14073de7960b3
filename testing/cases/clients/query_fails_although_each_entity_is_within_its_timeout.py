"""A query succeeds on a healthy cluster if its statement takes a fifth of the timeout on each entity.

Trigger: plain use. One host owns 16 partitions with entities of the class. It reads them on 1 to 4 threads (1 with the
  case's 2 cores), and the statement takes 0.3 s of a timeout of 1.5 s. With the default timeout, the threshold computes to
  4 s for each entity on a 2-core host, or 15 s on a large one, and less while other queries run.
Got: 503 `no_owner`, "cannot read the entity ...: node node-1 did not reply". The error names an entity that is
  within its timeout, and a node that is healthy. The clients do not resume after it.
Cause: `Scan::start_ranges` in crates/runtime/src/query/scan.rs sends up to 32 requests at once. They wait for
  `request_permits` and `thread_permits` (workspace.rs), and that wait counts against `ScanRequest::get_reply_timeout`, which
  is twice the timeout. `RangeReader::send_with_retries` then finds its deadline passed. Read, and consistent with the controls.
"""

# run: serial

import json

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

ENTITY_COUNT = 32
STATEMENT_SECONDS = 0.3
TIMEOUT_S = 1.5
# SQLite reads the clock again after each row, so this takes STATEMENT_SECONDS on any machine.
SLOW_SQL = f"""
WITH RECURSIVE ticks(number, start_time) AS (
  SELECT 0, unixepoch('subsec')
  UNION ALL
  SELECT number + 1, start_time FROM ticks
  WHERE unixepoch('now', 'subsec', iif(number >= 0, '+0 seconds', '')) < start_time + {STATEMENT_SECONDS}
) SELECT number FROM ticks WHERE number % 1000 = 0
"""


def run_query(cluster: Cluster, prefix: str, timeout_s: float) -> dict:
    """Return the response's last line."""
    body = {"class": "Ledger", "prefix": prefix, "sql": SLOW_SQL}
    connection = cluster.start_request("POST", "/v1/query", body, timeout_s=timeout_s)
    return json.loads(connection.getresponse().read().splitlines()[-1])


def check_case() -> Verdict:
    with start_cluster(core_count=2) as cluster:
        for index in range(ENTITY_COUNT):
            cluster.call_method(f"Ledger/site:site-1:{index:02}", "appendValue", index).require_success()
        for prefix, timeout_s, expected_count in [("site:site-1:00", TIMEOUT_S, 1), ("site:site-1:", 30, ENTITY_COUNT)]:
            line = run_query(cluster, prefix, timeout_s)
            is_complete = line.get("done") and line["entity_count"] == expected_count
            require_condition(is_complete, f"with {prefix=} and {timeout_s=} the last line was {line}")
        line = run_query(cluster, "site:site-1:", TIMEOUT_S)
        require_condition("ran for longer" not in str(line), f"one statement exceeded the timeout: {line}")
        is_correct = bool(line.get("done")) and line["entity_count"] == ENTITY_COUNT
        return Verdict(is_correct, f"{STATEMENT_SECONDS} s for each entity, timeout {TIMEOUT_S} s: the last line was {line}")


run_case(check_case)

"""A query with `reduce` keeps sending lines while it takes in the rows of a large entity.

Trigger: plain use. One entity returns 3.5 million short rows (28 MB) to a query with `--reduce`.
Got: no line for 3 s or more, and once for 28 s on a busy host, where query threads pause three quarters of the time. All
  three clients take 5 s of silence for a dead node and start the query again, with the same result each time. So
  `pindb query --reduce` ended after 39 s with "the node that runs the query is silent". Without `reduce`, the longest gap
  was 0.26 s.
Cause: `LineSender::send_reduced_rows` in crates/api/src/routes/query.rs awaits `Reduction::add_page` without the progress
  timer, and one page has all rows of an entity. Read, and consistent with the control.
"""

# run: serial

import json
import time

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

ROW_COUNT = 3_500_000
MAX_GAP_S = 1.0
FILL_SQL = f"""
WITH RECURSIVE numbers(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < {ROW_COUNT // 5})
INSERT INTO entries SELECT number % 10 FROM numbers
"""


def measure_longest_gap(cluster: Cluster, **fields: str) -> float:
    """Return the longest time without a byte after the first line, or 5.5 s if the node stays silent for that long."""
    body = {"class": "Ledger", "sql": "SELECT value FROM entries", **fields}
    connection = cluster.start_request("POST", "/v1/query", body, timeout_s=90)
    response, longest_gap_s, tail = connection.getresponse(), 0.0, b""
    connection.sock.settimeout(5.5)
    try:
        while True:
            start_time = time.monotonic()
            chunk = response.read1(1 << 20)
            longest_gap_s = max(longest_gap_s, time.monotonic() - start_time)
            if not chunk:
                break
            tail = (tail + chunk)[-1000:]
    except TimeoutError:
        return 5.5
    finally:
        connection.close()
    require_condition(json.loads(tail.splitlines()[-1]).get("done"), f"the query ended with {tail[-300:]!r}")
    return longest_gap_s


def check_case() -> Verdict:
    with start_cluster(core_count=4) as cluster:
        for _ in range(5):
            cluster.execute_sql("Ledger/a", FILL_SQL, timeout_s=60).require_success()
        control_gap_s = measure_longest_gap(cluster)
        require_condition(control_gap_s < MAX_GAP_S, f"without reduce, the longest gap was {control_gap_s:.2f} s")
        gap_s = measure_longest_gap(cluster, reduce="SELECT sum(value) FROM results")
        return Verdict(gap_s < MAX_GAP_S, f"the longest gap was at least {gap_s:.2f} s with reduce, and {control_gap_s:.2f} s without")


run_case(check_case)

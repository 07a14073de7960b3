"""An export must begin its response, or fail, by its deadline.

Input: an entity with a full-text index of 40 MB of text is exported with a timeout of 100 ms. The control is an export
of an entity with one row.
Expected: the response's headers arrive within 0.4 s.
Got: they arrive only once the owner has prepared the whole file.
Cause: the preparation of an export does not check the deadline.
"""

import contextlib
import time

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Notes extends Entity {
  static migrations = ["CREATE VIRTUAL TABLE search USING fts5 (value)"];
}
"""
INSERT_ROWS = """
WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 50000)
INSERT INTO search SELECT replace(hex(randomblob(50)), 'A', ' ') FROM numbers"""
MAX_DURATION_S = 0.4


def measure_export(cluster: Cluster, entity: str) -> float:
    """Return the seconds until the response's headers arrive."""
    path, start_time = f"/v1/entities/{entity}/database", time.monotonic()
    connection = cluster.start_request("GET", path, headers={"Pindb-Timeout-Ms": "100"}, timeout_s=60)
    with contextlib.closing(connection):
        status = connection.getresponse().status
    require_condition(status in (200, 504), f"the export got {status=}")
    return time.monotonic() - start_time


def check_case() -> Verdict:
    with start_cluster(SOURCE, options=["--set", "host.max_turn_cpu_ms=60000"]) as cluster:
        cluster.execute_sql("Notes/control", "INSERT INTO search VALUES ('word')").require_success()
        control_s = measure_export(cluster, "Notes/control")
        require_condition(control_s < MAX_DURATION_S, f"the control took {control_s:.1f} s")
        for _ in range(8):
            cluster.execute_sql("Notes/a", INSERT_ROWS, timeout_s=60).require_success()
        duration_s = measure_export(cluster, "Notes/a")
    return Verdict(duration_s < MAX_DURATION_S, f"with a timeout of 0.1 s, the response took {duration_s:.1f} s")


if __name__ == "__main__":
    run_case(check_case)

"""A burst of calls is served and not refused.

Input: three sites that are 100 ms apart. 300 keyed calls with a timeout of 15 s each return 70 KB from an entity that has
never been written. In the control, the entity has a row.
Expected: every call gets 200.
Got: about 10 calls a second are served, and the rest fail.
Cause: `defer_jobs_until_confirmation` stops the entity for one quorum round trip after each keyed result above 64 KiB.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Report extends Entity {
  createDatabase() { return this.ctx.storage.put("key", 1); }
  renderReport() { return "x".repeat(70000); }
}
"""
CALL_COUNT = 300
TOPOLOGY = 'sites = ["a", "b", "c"]\nround_trip_ms = [[0, 100, 100], [100, 0, 100], [100, 100, 0]]\n' + "".join(
    f'[[node]]\nsite = "{site}"\nroles = ["host", "relay"]\n' for site in "abcabc"
)


def send_burst(cluster: Cluster, entity: str) -> tuple[dict[str, int], float]:
    """Return the number of responses of each status, and the duration in seconds."""

    def send_call(index: int) -> str:
        return repr(cluster.call_method(entity, "renderReport", headers={"Idempotency-Key": str(index)}))

    start_time = time.monotonic()
    with ThreadPoolExecutor(CALL_COUNT) as pool:
        return dict(Counter(pool.map(send_call, range(CALL_COUNT)))), round(time.monotonic() - start_time, 1)


def check_case() -> Verdict:
    with start_cluster(SOURCE, topology=TOPOLOGY) as cluster:
        cluster.call_method("Report/site:a:control", "createDatabase").require_success()
        control = send_burst(cluster, "Report/site:a:control")
        require_condition(control[0] == {"200": CALL_COUNT}, f"the control got {control}")
        statuses, duration_s = send_burst(cluster, "Report/site:a:new")
    return Verdict(statuses == {"200": CALL_COUNT}, f"{statuses=}, {duration_s=}, {control=}")


if __name__ == "__main__":
    run_case(check_case)

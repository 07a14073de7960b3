"""A drain must not stop an entity's writes for longer than release 0.3.0 did.

Input: the owner of an entity that is being written is drained, at an object store latency of 3 s.
Expected: at most MAX_GAP_S between two acknowledged writes.
Got: 19 to 24 s.
Cause: no host can commit during the upload of the last segment and the claim, which now includes the epoch record.
"""

# run: serial

import contextlib
import time

from harness import Verdict, require_condition, retry_request, run_case, start_cluster

ENTITY = "Ledger/a"
MAX_GAP_S = 18  # Release 0.3.0 took 15 to 17 s.
MIN_MOVE_GAP_S = 3  # A move needs at least one request to the object store.


def check_case() -> Verdict:
    with start_cluster(node_count=7) as cluster:
        cluster.call_method(ENTITY, "appendValue", 1).require_success()
        time.sleep(5)  # Lets the initial balancing end.
        owner = cluster.get_location(ENTITY)["owner"]
        target = next(node_id for node_id in cluster.nodes if node_id != owner)

        def measure_longest_gap(timeout_s: float) -> float:
            """Write until `timeout_s`, or until a write has taken MIN_MOVE_GAP_S."""
            deadline, longest_gap_s = time.monotonic() + timeout_s, 0.0
            while longest_gap_s < MIN_MOVE_GAP_S and (start_time := time.monotonic()) < deadline:
                retry_request(
                    lambda: cluster.call_method(ENTITY, "appendValue", 2, target=target, timeout_s=60), 60
                ).require_success()
                longest_gap_s = max(longest_gap_s, time.monotonic() - start_time)
                time.sleep(0.05)
            return longest_gap_s

        cluster.set_faults("/object-store", latency_ms=3000)
        control_gap_s = measure_longest_gap(4)
        require_condition(control_gap_s < MIN_MOVE_GAP_S, f"a write took {control_gap_s:.1f} s before the drain")
        with contextlib.closing(cluster.start_request("PUT", f"/v1/nodes/{owner}/drain", target=target, timeout_s=90)):
            gap_s = measure_longest_gap(80)
    require_condition(gap_s >= MIN_MOVE_GAP_S, "the entity did not move within 80 s")
    return Verdict(gap_s <= MAX_GAP_S, f"writes stopped for {gap_s:.1f} s; before the drain, for {control_gap_s:.1f} s")


if __name__ == "__main__":
    run_case(check_case)

"""A relay on an old snapshot must not count as intact, also if its published progress has been deleted.

Input: as in relay_snapshot_loses_write, but the relay publishes its progress after the snapshot, and that object is
then deleted. The control keeps it.
Expected: the entity has both rows, or is unavailable.
Got: 200 with only the first row.
Cause: an absent object is also what a relay has that has never published its progress.
"""

# run: serial

from concurrent.futures import ThreadPoolExecutor

from relay_snapshot_loses_write import THIRD_RELAY, VALUES, read_after_crash

from bucket import Bucket
from harness import Cluster, Verdict, require_condition, run_case, wait_until

PROGRESS_KEY = f"recovery/relays/{THIRD_RELAY}"


def read_after_old_snapshot(deletes_progress: bool) -> list[str] | None:
    def publish_progress(cluster: Cluster) -> None:
        bucket = Bucket(cluster)
        cluster.call_method("Ledger/site:a:other", "appendValue", 1).require_success()
        progress = bucket.read_objects(PROGRESS_KEY)
        wait_until(lambda: bucket.read_objects(PROGRESS_KEY) != progress, f"a put of {PROGRESS_KEY}", 80)
        if deletes_progress:
            bucket.send_request("DELETE", PROGRESS_KEY)

    return read_after_crash(restores_snapshot=True, after_snapshot=publish_progress)


def check_case() -> Verdict:
    with ThreadPoolExecutor(2) as executor:
        control_values, values = executor.map(read_after_old_snapshot, [False, True])
    require_condition(control_values in (VALUES, None), f"the control read {control_values}")
    return Verdict(values in (VALUES, None), f"acknowledged {VALUES}, read {values}")


if __name__ == "__main__":
    run_case(check_case)

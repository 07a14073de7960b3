"""An acknowledged write should reach the archive within a bounded time.

Input: `log.max_unarchived_seconds` is 5. A write is acknowledged while the object store refuses puts but answers
reads. The control is an earlier write, without the fault.
Expected: `pindb archive list` shows the write after 10 s.
Got: it shows only the earlier write.
Cause: the limit refuses later writes. Nothing can archive those that are already acknowledged.
"""

import time

from harness import Verdict, run_case, start_cluster, wait_until

MAX_UNARCHIVED_SECONDS = 5
OPTIONS = ["--set", f"log.max_unarchived_seconds={MAX_UNARCHIVED_SECONDS}", "--set", "log.segment_interval_ms=500"]


def check_case() -> Verdict:
    with start_cluster(options=OPTIONS) as cluster:
        control_sequence = cluster.call_method("Ledger/a", "appendValue", 1).require_success().json["sequence"]
        wait_until(lambda: cluster.get_archived_sequence() == control_sequence, "the control write to be archived", 40)
        cluster.set_faults("/object-store", max_puts_per_second=0.001)
        cluster.send_request("POST", "/v1/tokens/unused", {"scopes": ["call"]}, timeout_s=1)  # Consumes the burst.
        sequence = cluster.call_method("Ledger/a", "appendValue", 2).require_success().json["sequence"]
        time.sleep(2 * MAX_UNARCHIVED_SECONDS)
        archived_sequence = cluster.get_archived_sequence()
    return Verdict(archived_sequence == sequence, f"{archived_sequence=}, {sequence=}")


if __name__ == "__main__":
    run_case(check_case)

"""While the object store is down, writes to cached entities should continue, also if the outage began during a move.

Input: an entity that is being written is pinned to another host. The store has a latency of 500 ms, and fails every
request once the owner stops answering. In the control, the outage begins without a move.
Expected: the entity accepts a write within 15 s.
Got: 503 for the whole outage.
Cause: no host can commit between the close of the partition and the end of its claim.
"""

# run: timing: the outage must begin between the close of the partition and the end of its claim

import contextlib
import time

from harness import SELECT_ENTRIES, Response, Verdict, retry_request, run_case, start_cluster, wait_until

ENTITY = "Ledger/a"
PIN_PATH = f"/v1/entities/{ENTITY}/pin"


def write_during_outage(moves_entity: bool) -> Response:
    with start_cluster() as cluster, contextlib.ExitStack() as stack:

        def read_entity(timeout_s: float) -> Response:
            return cluster.execute_sql(ENTITY, SELECT_ENTRIES, timeout_s=timeout_s)

        def write_entity(timeout_s: float) -> Response:
            return cluster.call_method(ENTITY, "appendValue", 2, timeout_s=timeout_s)

        cluster.call_method(ENTITY, "appendValue", 1).require_success()
        cluster.send_request("PUT", PIN_PATH, {"node": "node-1"}).require_success()
        wait_until(lambda: cluster.get_location(ENTITY)["owner"] == "node-1", "the move to node-1")
        time.sleep(4)  # Lets the pin split the partition, also if node-1 owned it already.
        read_entity(15).require_success()
        cluster.set_faults("/object-store", latency_ms=500)
        if moves_entity:
            stack.callback(cluster.start_request("PUT", PIN_PATH, {"node": "node-2"}, timeout_s=60).close)
            wait_until(lambda: write_entity(0.2).status != 200 and read_entity(0.2).status != 200, "the close", 40)
        cluster.set_faults("/object-store", error_fraction=1)
        return retry_request(lambda: write_entity(3), 15)


def check_case() -> Verdict:
    write_during_outage(moves_entity=False).require_success()
    response = write_during_outage(moves_entity=True)
    return Verdict(response.status == 200, f"the last write within 15 s got {response}; the control got 200")


if __name__ == "__main__":
    run_case(check_case)

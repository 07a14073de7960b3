"""While the object store is down, reads of cached entities must continue, also if the outage began during a move.

Input: an entity is pinned to another host. The store has a latency of 500 ms, and fails every request from the moment
at which the owner stops answering. In the control, the outage begins without a move.
Expected: the entity answers a read within 15 s.
Got: 503 for the whole outage.
Cause: the owner closes the partition before the claim is stored, and nothing reopens a closed partition.
"""

import contextlib

from harness import SELECT_ENTRIES, Response, Verdict, retry_request, run_case, start_cluster, wait_until

ENTITY = "Ledger/a"
PIN_PATH = f"/v1/entities/{ENTITY}/pin"


def read_during_outage(moves_entity: bool) -> Response:
    with start_cluster() as cluster, contextlib.ExitStack() as stack:

        def read_entity(timeout_s: float) -> Response:
            return cluster.execute_sql(ENTITY, SELECT_ENTRIES, timeout_s=timeout_s)

        cluster.call_method(ENTITY, "appendValue", 1).require_success()
        cluster.send_request("PUT", PIN_PATH, {"node": "node-1"}).require_success()
        wait_until(lambda: cluster.get_location(ENTITY)["owner"] == "node-1", "the move to node-1")
        read_entity(15).require_success()
        cluster.set_faults("/object-store", latency_ms=500)
        if moves_entity:
            stack.callback(cluster.start_request("PUT", PIN_PATH, {"node": "node-2"}, timeout_s=60).close)
            wait_until(lambda: read_entity(0.2).status != 200, "node-1 to close the partition", 40)
        cluster.set_faults("/object-store", error_fraction=1)
        return retry_request(lambda: read_entity(3), 15)


def check_case() -> Verdict:
    read_during_outage(moves_entity=False).require_success()
    response = read_during_outage(moves_entity=True)
    return Verdict(response.status == 200, f"the last read within 15 s got {response}; the control got 200")


if __name__ == "__main__":
    run_case(check_case)

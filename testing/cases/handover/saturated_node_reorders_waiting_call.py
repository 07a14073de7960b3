"""Calls that waited for a failover must run in their order of arrival, also on a saturated machine.

Input: an owner is killed while the object store fails. Each other node gets 30 keyed calls, 60 ms apart.
Expected: each node's calls run in the order in which they were sent.
Got: a single call runs late, in about 1 of 25 failovers at a load average of 200 on 32 cores. So most runs pass.
Probable cause: a thread is descheduled before it reads the request, since each call has a connection of its own.
"""

# run: serial

import itertools
import time

from harness import SELECT_ENTRIES, Verdict, read_response, run_case, start_cluster

ENTITY = "Ledger/a"


def list_inversions() -> list[tuple[str, str]]:
    with start_cluster(node_count=6) as cluster:
        cluster.call_method(ENTITY, "appendValue", "first").require_success()
        owner = cluster.get_location(ENTITY)["owner"]
        node_ids = [node_id for node_id in cluster.nodes if node_id != owner]
        cluster.set_faults("/object-store", error_fraction=1)
        cluster.kill_node(owner)
        time.sleep(0.5)
        connections = []
        for index in range(30):
            for node_id in node_ids:
                value = f"{node_id}-{index:02}"
                headers = {"Idempotency-Key": value}
                call = cluster.start_call(ENTITY, "appendValue", value, timeout_s=40, target=node_id, headers=headers)
                connections.append(call)
            time.sleep(0.06)
        cluster.set_faults("/object-store")
        for connection in connections:
            read_response(connection).require_success()
        values = cluster.query_column(ENTITY, SELECT_ENTRIES, target=node_ids[0])
        values_by_node = sorted(values, key=lambda value: value[:-2])
        return [(left, right) for left, right in itertools.pairwise(values_by_node) if left > right]


def check_case() -> Verdict:
    inversions = [inversion for _ in range(4) for inversion in list_inversions()]
    return Verdict(not inversions, f"{inversions=}")


if __name__ == "__main__":
    run_case(check_case)

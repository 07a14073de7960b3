"""Calls that waited for a failover must run in their order of arrival.

Input: an owner is killed while the object store fails. Another node gets 900 calls, 5 ms apart, and the store recovers
after 400, so the route changes while calls arrive. The control sends the calls without a fault.
Expected: no call runs before one that was sent over 200 ms earlier.
Got: a few calls overtake hundreds that have waited. This is a race, so the case makes up to five attempts.
Probable cause: only calls that wait for a route are ordered, not one that finds the new route at once or whose
first attempt is in flight.
"""

# run: serial

import itertools
import time

from harness import SELECT_ENTRIES, Cluster, Verdict, read_response, require_condition, run_case, start_cluster

ENTITY = "Ledger/site:site-2:a"


def list_inversions(cluster: Cluster) -> list[tuple[int, int]]:
    connections = []
    for index in range(900):
        connections.append(cluster.start_call(ENTITY, "appendValue", index, timeout_s=40))
        if index == 400:
            cluster.set_faults("/object-store")
        time.sleep(0.005)
    for connection in connections:
        read_response(connection).require_success()
    values = cluster.query_column(ENTITY, SELECT_ENTRIES)
    return [(left, right) for left, right in itertools.pairwise(values) if left > right + 40]


def list_inversions_in_failover() -> list[tuple[int, int]]:
    with start_cluster(node_count=6) as cluster:
        cluster.call_method(ENTITY, "appendValue", -1).require_success()
        require_condition(not list_inversions(cluster), "the control's calls were reordered")
        cluster.execute_sql(ENTITY, "DELETE FROM entries").require_success()
        cluster.set_faults("/object-store", error_fraction=1)
        cluster.kill_node("node-2")
        time.sleep(0.5)
        return list_inversions(cluster)


def check_case() -> Verdict:
    for _ in range(5):
        if inversions := list_inversions_in_failover():
            break
    return Verdict(not inversions, f"{inversions=}")


if __name__ == "__main__":
    run_case(check_case)

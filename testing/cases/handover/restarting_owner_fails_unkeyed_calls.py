"""A node must forward a call to its owner, or hold it until there is one.

Input: an owner is killed and restarted while the object store fails for 4 s. Ten unkeyed calls with a 30 s timeout
reach another node after the restart. In the control, the owner is not restarted.
Expected: the calls wait for the next owner.
Got: 503 `no_owner` with the outcome `unknown`, although none is applied.
Cause (not confirmed): the starting process accepts peer connections before it can answer forwarded requests. A call's
first attempt has no probe, so it gets no reply and cannot be repeated.
"""

# run: serial

import collections
import time

from harness import SELECT_ENTRIES, Verdict, read_response, require_condition, run_case, start_cluster

ENTITY = "Ledger/site:site-2:a"
OPTIONS = ["--set=node.io_threads=2", "--set=host.worker_threads=2", "--set=cluster.group_partitions_per_host=2"]


def call_during_outage(restarts_owner: bool) -> tuple[bool, str]:
    with start_cluster(node_count=6, options=OPTIONS) as cluster:
        cluster.call_method(ENTITY, "appendValue", -1).require_success()
        cluster.set_faults("/object-store", error_fraction=1)
        cluster.kill_node("node-2")
        if restarts_owner:
            cluster.restart_node("node-2")
        time.sleep(2)
        connections = []
        for index in range(10):
            connections.append(cluster.start_call(ENTITY, "appendValue", index, timeout_s=30))
            time.sleep(0.2)
        cluster.set_faults("/object-store")
        responses = [read_response(connection) for connection in connections]
        counts = collections.Counter(f"{response} {response.message}" for response in responses)
        row_count = len(cluster.query_column(ENTITY, SELECT_ENTRIES)) - 1
        return all(response.status == 200 for response in responses), f"{dict(counts)}, {row_count=}"


def check_case() -> Verdict:
    require_condition(*call_during_outage(restarts_owner=False))
    return Verdict(*call_during_outage(restarts_owner=True))


if __name__ == "__main__":
    run_case(check_case)

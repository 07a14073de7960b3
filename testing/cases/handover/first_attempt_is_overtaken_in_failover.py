"""Calls that reach one node during a failover must run in their order of arrival, also without idempotency keys.

Input: sites are 120 ms apart. An owner is killed, and 0.3 s later each other node starts to get a call every 10 ms.
Expected: each node's calls run in the order in which they were sent.
Got: a few calls run after later ones.
Cause: the first attempt goes to the dead owner through a relay. An unkeyed call cannot abandon it at the route
change, and is no due waiter with its arrival time, so new calls use the new route until the relay has replied.
The control sends the same calls with keys.
"""

# run: serial

import time

from harness import SELECT_ENTRIES, Verdict, read_response, require_condition, run_case, start_cluster

ENTITY = "Ledger/site:site-2:a"
NODE_IDS = ["node-1", "node-3", "node-4", "node-5", "node-6"]


def list_overtaken_calls(has_keys: bool) -> list[str]:
    """Return the calls that ran after one that was sent over 30 ms later."""
    with start_cluster(node_count=6, options=["--site-rtt-ms", "120"]) as cluster:
        cluster.call_method(ENTITY, "appendValue", -1).require_success()
        time.sleep(3)
        cluster.kill_node("node-2")
        time.sleep(0.3)
        connections = []
        for index in range(200):
            for node_id in NODE_IDS:
                value = f"{node_id} {index}"
                options = {"headers": {"Idempotency-Key": value} if has_keys else {}, "target": node_id}
                connections.append(cluster.start_call(ENTITY, "appendValue", value, timeout_s=40, **options))
            time.sleep(0.01)
        for connection in connections:
            read_response(connection)
        highest_indexes, overtaken = dict.fromkeys(NODE_IDS, 0), []
        for value in cluster.query_column(ENTITY, SELECT_ENTRIES)[1:]:
            node_id, index = value.split()
            highest_indexes[node_id] = max(highest_indexes[node_id], int(index))
            if int(index) + 3 < highest_indexes[node_id]:
                overtaken.append(value)
        return overtaken


def check_case() -> Verdict:
    control = list_overtaken_calls(True)
    require_condition(not control, f"the control's calls {control} were overtaken")
    for attempt in range(1, 5):
        if overtaken := list_overtaken_calls(False):
            break
    return Verdict(not overtaken, f"in failover {attempt}, {len(overtaken)} calls were overtaken: {overtaken[:4]}")


if __name__ == "__main__":
    run_case(check_case)

"""Calls that waited for a failover must run in the order of their arrival.

Input: the owner is killed, and the object store fails for about 3 s. From 0.5 s after the kill, each other node gets 30 calls,
60 ms apart. The control sends them with idempotency keys.
Expected: each node's calls are stored in their order of arrival.
Got: without keys, blocks of earlier calls run last, such as 0 after 29. It also happens with node.io_threads=1.
Probable cause: the route still names the dead owner, so each waiting call tries it every 250 ms, and waits for the reconnect
delay, directly and through a relay. Meanwhile wait_until_owner_is_replaced lists an unkeyed call with Instant::now(), and the
resumption of later calls does not wait for its NotSent.
"""

import time
import uuid
from functools import partial
from itertools import pairwise

from harness import (
    SELECT_ENTRIES,
    Cluster,
    Verdict,
    read_response,
    require_condition,
    retry_request,
    run_case,
    start_cluster,
)

SETTINGS = ["log.failure_timeout_ms=3000", "log.relay_timeout_ms=3000", "node.io_threads=3", "host.worker_threads=2"]
OPTIONS = [option for setting in SETTINGS for option in ("--set", setting)]


def list_inversions(cluster: Cluster, has_keys: bool) -> list[tuple[str, int, int]]:
    entity, connections, inversions = f"Ledger/{uuid.uuid4()}", [], []
    retry_request(lambda: cluster.call_method(entity, "appendValue", "first"), 40).require_success()
    owner = cluster.get_location(entity)["owner"]
    node_ids = [node_id for node_id in cluster.nodes if node_id != owner]
    for node_id in node_ids:
        retry_request(partial(cluster.execute_sql, entity, "SELECT 1", target=node_id)).require_success()
    cluster.set_faults("/object-store", error_fraction=1)
    cluster.kill_node(owner)
    time.sleep(0.5)
    for index in range(30):
        for node_id in node_ids:
            options = {"target": node_id, "headers": {"Idempotency-Key": str(uuid.uuid4())} if has_keys else {}}
            connections.append(cluster.start_call(entity, "appendValue", f"{node_id} {index}", timeout_s=40, **options))
        time.sleep(0.06)
    time.sleep(0.5)
    cluster.set_faults("/object-store")
    for connection in connections:
        read_response(connection).require_success()
    rows = cluster.query_column(entity, SELECT_ENTRIES, target=node_ids[0])
    for node_id in node_ids:
        indexes = [int(row.split()[1]) for row in rows if row.startswith(node_id)]
        inversions += [(node_id, left, right) for left, right in pairwise(indexes) if left > right]
    cluster.restart_node(owner)
    time.sleep(4)
    return inversions


def check_case() -> Verdict:
    with start_cluster(node_count=6, options=[*OPTIONS, "--set", "cluster.group_partitions_per_host=2"]) as cluster:
        require_condition(not list_inversions(cluster, True), "the control's keyed calls were reordered")
        inversions = [inversion for _ in range(4) for inversion in list_inversions(cluster, False)]
        return Verdict(not inversions, f"{len(inversions)} inversions in 4 failovers: {inversions[:5]}")


if __name__ == "__main__":
    run_case(check_case)

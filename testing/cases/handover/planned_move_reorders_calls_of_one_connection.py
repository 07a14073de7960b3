"""A planned move reorders the calls that one HTTP/2 connection sends to one entity through another node.

Trigger: one connection to node-1 sends a call without a key every 2 ms, without waiting for the responses. The entity is
pinned to node-2 and node-3 in turn. Sites are 20 ms apart. No node fails, and every call gets 200.
Cause (from reading): crates/api/src/call_router.rs, `deliver_request` and `forward_request`. A call without a key cannot
abandon its attempt, so it waits for the former owner's `not_owner`. Its `CallListing` (crates/cluster/src/route_waiters.rs)
holds back later calls only until it has been polled, so those go to the new owner first.
Controls: the same calls without moves, and the same moves with a key on each call.
"""

# run: timing: a call must be in transit when the route changes

import itertools
import json
import threading
import time

from harness import SELECT_ENTRIES, Cluster, Verdict, require_condition, retry_request, run_case, start_cluster
from http2_harness import Http2Client

MOVE_COUNT = 4


def pin_entity(cluster: Cluster, entity: str, node_id: str) -> None:
    retry_request(lambda: cluster.send_request("PUT", f"/v1/entities/{entity}/pin", {"node": node_id})).require_success()


def list_inversions(cluster: Cluster, entity: str, has_moves: bool, has_keys: bool) -> list[tuple[int, int]]:
    """Return each pair of consecutive stored values of which the first was sent after the second."""
    retry_request(lambda: cluster.call_method(entity, "appendValue", -1)).require_success()
    pin_entity(cluster, entity, "node-2")
    time.sleep(1)

    def move_entity() -> None:
        for index in range(MOVE_COUNT):
            time.sleep(1)
            if has_moves:
                pin_entity(cluster, entity, ["node-3", "node-2"][index % 2])
        time.sleep(0.5)

    client, thread, call_count = Http2Client(cluster.nodes["node-1"]["url"]), threading.Thread(target=move_entity), 0
    thread.start()
    while thread.is_alive():
        headers = [("authorization", f"Bearer {cluster.description['token']}")]
        headers += [("idempotency-key", f"key-{call_count}")] * has_keys
        stream_id = client.start_stream("POST", f"/v1/entities/{entity}/call/appendValue", headers)
        client.session.send_data(stream_id, json.dumps([call_count]).encode(), end_stream=True)
        call_count += 1
        client.flush_output()
        client.receive_until(lambda: False, 0.002)
    require_condition(client.receive_until(lambda: len(client.ended_streams) == call_count, 20), "calls are unanswered")
    require_condition(set(client.statuses.values()) == {200}, f"statuses {set(client.statuses.values())}")
    values = cluster.query_column(entity, SELECT_ENTRIES)
    require_condition(sorted(values) == list(range(-1, call_count)), "calls are missing or repeated")
    return [pair for pair in itertools.pairwise(values) if pair[0] > pair[1]]


def check_case() -> Verdict:
    with start_cluster(node_count=5, options=["--site-rtt-ms", "20"]) as cluster:
        require_condition(not list_inversions(cluster, "Ledger/static", False, False), "reordered without a move")
        keyed_inversions = list_inversions(cluster, "Ledger/keyed", True, True)
        require_condition(not keyed_inversions, f"calls with keys were reordered: {keyed_inversions}")
        inversions = list_inversions(cluster, "Ledger/unkeyed", True, False)
        return Verdict(not inversions, f"{len(inversions)} inversions in {MOVE_COUNT} moves: {inversions[:6]}")


run_case(check_case)

"""A WebSocket on an isolated former owner must close once its entity has moved.

Input: the owner is cut off from the nodes and the object store, but not from clients. The control drains it.
Expected: a close within 40 s of the successor's first write. Got: the socket stays open and answers pings.
"""

import time

from harness import Verdict, WebSocketClient, require_condition, retry_request, run_case, start_cluster

ENTITY = "Room/site:site-1:a"
SOURCE = """
export class Room extends Entity {
  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }
  storeValue(value) { this.ctx.storage.kv.put("value", value); }
}
"""


def check_move(is_isolated: bool) -> Verdict:
    with start_cluster(SOURCE, node_count=6) as cluster:
        retry_request(lambda: cluster.call_method(ENTITY, "storeValue", 1)).require_success()
        require_condition(cluster.get_location(ENTITY)["owner"] == "node-1", "node-1 is not the owner")
        client = WebSocketClient(cluster, ENTITY)
        if is_isolated:
            cluster.set_faults("/nodes/node-1", isolated=True)
        else:
            cluster.run_command("node", "drain", "node-1")
        retry_request(lambda: cluster.call_method(ENTITY, "storeValue", 2, target="node-2")).require_success()
        for _ in range(40):
            try:
                client.send_frame(9, b"ping")
                if client.read_frame()[0] == client.CLOSE:
                    return Verdict(True, "the socket got a close frame")
            except (ConnectionError, ValueError):
                return Verdict(True, "the connection ended")
            time.sleep(1)
    return Verdict(False, "40 s after the successor's write, the former owner's socket still answers pings")


def check_case() -> Verdict:
    require_condition(check_move(False).is_correct, "the control's socket stayed open after a drain")
    return check_move(True)


if __name__ == "__main__":
    run_case(check_case)

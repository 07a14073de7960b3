"""The planned shutdown of a node that forwards a WebSocket should not drop the reply to a message that it forwarded.

Input: a DurableObject's message handler writes, waits for 4 s and replies. Meanwhile the forwarding node gets SIGTERM.
In the control, it does not.
Expected: the reply precedes the close frame.
Got: only the close frame, with code 1012.
Cause: a DurableObject's socket is read while its handler awaits, so the node's close frame takes effect at once.
"""

import signal

from harness import SELECT_ENTRIES, Verdict, WebSocketClient, require_condition, run_case, start_cluster, wait_until

ENTITY = "Room/site:site-2:a"
SOURCE = """
export class Room extends DurableObject {
  fetch() {
    this.ctx.storage.sql.exec("CREATE TABLE entries (value)");
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }
  async webSocketMessage(socket, message) {
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", message);
    await scheduler.wait(4000);
    socket.send(message);
  }
}
"""


def check_case() -> Verdict:
    with start_cluster(SOURCE, node_count=5) as cluster:
        client = WebSocketClient(cluster, ENTITY)
        client.send_frame(client.TEXT, b"control")
        require_condition(client.read_frame() == (client.TEXT, b"control"), "the control got no reply")
        client.send_frame(client.TEXT, b"a")
        wait_until(lambda: "a" in cluster.query_column(ENTITY, SELECT_ENTRIES), "the handler's write")
        cluster.signal_node("node-1", signal.SIGTERM)
        opcode, payload = client.read_frame()
    return Verdict(opcode == client.TEXT, f"the next frame has {opcode=} and {payload=}")


if __name__ == "__main__":
    run_case(check_case)

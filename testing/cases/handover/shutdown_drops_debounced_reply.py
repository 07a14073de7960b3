"""A forwarding node that shuts down must first wait for the replies to the WebSocket messages that it has forwarded.

Input: a DurableObject's message handler writes, and awaits a batch that a 2 s debounce timer flushes. A later HTTP call
joins the batch and restarts the timer. The forwarding node then gets SIGTERM. The control omits the later call.
Expected: the reply precedes the close frame.
Got: only the close frame.
Cause: `has_background_work_from` ignores the restarted timer, whose `origin_call_id` is above `call_id_bound`.
"""

import signal

from harness import SELECT_ENTRIES, Verdict, WebSocketClient, require_condition, run_case, start_cluster, wait_until

ENTITY = "Room/site:site-2:a"
SOURCE = """
export class Room extends DurableObject {
  waiters = [];
  fetch() {
    this.ctx.storage.sql.exec("CREATE TABLE entries (value)");
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }
  appendValue(value) {
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value);
    clearTimeout(this.timer);
    this.timer = setTimeout(() => { for (const resolve of this.waiters.splice(0)) resolve(); }, 2000);
  }
  async webSocketMessage(socket, message) {
    this.appendValue(message);
    await new Promise((resolve) => this.waiters.push(resolve));
    socket.send(message);
  }
}
"""


def read_frame_after_shutdown(has_later_call: bool) -> tuple[int, bytes]:
    with start_cluster(SOURCE, node_count=5) as cluster:
        client = WebSocketClient(cluster, ENTITY)
        client.send_frame(client.TEXT, b"a")
        wait_until(lambda: "a" in cluster.query_column(ENTITY, SELECT_ENTRIES), "the handler's write")
        if has_later_call:
            cluster.call_method(ENTITY, "appendValue", "b", target="node-2").require_success()
        cluster.signal_node("node-1", signal.SIGTERM)
        return client.read_frame()


def check_case() -> Verdict:
    require_condition(read_frame_after_shutdown(False) == (WebSocketClient.TEXT, b"a"), "the control got no reply")
    opcode, payload = read_frame_after_shutdown(True)
    return Verdict(opcode == WebSocketClient.TEXT, f"the next frame has {opcode=} and {payload=}")


if __name__ == "__main__":
    run_case(check_case)

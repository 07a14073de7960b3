"""A WebSocket ping should be answered while a message handler waits, or the client's keepalive closes the socket.

Input: the handler of a message waits for 5 s. The client sends a second message and a ping. In the control, it sends
only the ping.
Expected: the pong precedes the handler's reply.
Got: the reply comes first.
Cause: for backpressure, a socket's next message is not read until the handler has finished, and the ping follows it.
"""

from harness import Cluster, Verdict, WebSocketClient, require_condition, run_case, start_cluster

PING, PONG = 9, 10
SOURCE = """
export class Room extends Entity {
  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }
  async webSocketMessage(socket, message) { await scheduler.wait(5000); socket.send(message); }
}
"""


def read_first_opcode(cluster: Cluster, message_count: int) -> int:
    client = WebSocketClient(cluster, f"Room/{message_count}")
    for _ in range(message_count):
        client.send_frame(client.TEXT, b"a")
    client.send_frame(PING, b"")
    return client.read_frame()[0]


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        require_condition(read_first_opcode(cluster, message_count=1) == PONG, "the control's first frame is no pong")
        opcode = read_first_opcode(cluster, message_count=2)
    return Verdict(opcode == PONG, f"the first frame has opcode {opcode}, expected {PONG}")


if __name__ == "__main__":
    run_case(check_case)

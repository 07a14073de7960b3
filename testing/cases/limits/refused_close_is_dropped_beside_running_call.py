"""A `webSocketClose` whose commit is refused is dropped for good if another call of the entity is in progress.

Trigger: the entity's message backlog is at its limit, a synchronous `webSocketClose` writes and sends a message, and a call awaits a timer.
Got: the handler's write is missing after the backlog has drained, and the socket is gone.
Cause: beside other work, `commitTurn` in crates/javascript/builtins/turn.ts takes the refusal and fails the handler, so `start_or_refuse_call` in
  crates/runtime/src/events.rs sees no unanswered close. The check before the turn covers only the log, not the message backlog.
Control: the same close without the concurrent call is repeated, and commits once the backlog has drained.
"""

# run: serial

import time

from harness import (
    Cluster,
    Verdict,
    WebSocketClient,
    poll_until,
    read_response,
    require_condition,
    retry_request,
    run_case,
    start_cluster,
)

MAX_BACKLOG = 40
SOURCE = """
export class Sink extends Entity {
  async enable() { await this.ctx.storage.put("isEnabled", true); }
  async receive() { if (!(await this.ctx.storage.get("isEnabled"))) throw new Error("not enabled"); }
}
export class Room extends Entity {
  static migrations = ["CREATE TABLE closes (code)"];
  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }
  webSocketClose(_socket, code) { this.ctx.storage.sql.exec("INSERT INTO closes VALUES (?)", code); this.notifySink(); }
  notifySink() { this.ctx.send(this.env.Sink.getByName(this.ctx.id.name), "receive", []); }
  async waitFor(durationMs) { await scheduler.wait(durationMs); }
  listCloses() { return this.ctx.storage.sql.exec("SELECT code FROM closes").toArray().map((row) => row.code); }
}
"""


def close_socket_at_backlog_limit(cluster: Cluster, name: str, has_call: bool) -> list[int]:
    entity = f"Room/site:site-1:{name}"
    retry_request(lambda: cluster.call_method(entity, "notifySink")).require_success()
    client = WebSocketClient(cluster, entity)
    require_condition(poll_until(lambda: cluster.call_method(entity, "notifySink").status == 429, 30), "the backlog has no limit")
    connection = cluster.start_call(entity, "waitFor", 2000) if has_call else None
    time.sleep(0.5)
    client.send_frame(client.CLOSE, (1000).to_bytes(2, "big"))
    time.sleep(2.5)
    if connection:
        print("the concurrent call got", read_response(connection))
    cluster.call_method(f"Sink/site:site-1:{name}", "enable").require_success()
    retry_request(lambda: cluster.call_method(entity, "notifySink"), 40).require_success()
    list_closes = lambda: cluster.call_method(entity, "listCloses").require_success().result
    poll_until(list_closes, 6)
    return list_closes()


def check_case() -> Verdict:
    with start_cluster(SOURCE, options=["--set", f"host.max_message_backlog={MAX_BACKLOG}"]) as cluster:
        codes = close_socket_at_backlog_limit(cluster, "control", has_call=False)
        require_condition(codes == [1000], f"control: {codes=}")
        codes = close_socket_at_backlog_limit(cluster, "busy", has_call=True)
        return Verdict(codes == [1000], f"6 s after the backlog has drained, {codes=}; expected [1000], as in the control")


run_case(check_case)

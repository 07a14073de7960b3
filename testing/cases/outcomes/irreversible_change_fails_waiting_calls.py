"""The rollback of a turn must not fail a call that was only waiting (X3), also if its changes cannot be undone.

Input: one call waits until a later call wakes it. A method inserts a row, restarts the timer in a field and throws.
In the control, it replaces the field without clearing the timer.
Expected: the waiting call succeeds.
Got: 503 unavailable.
Cause: no rollback restores a cleared timer. So the later call waits for a new instance, and the old one is reset.
"""

from harness import (
    SELECT_ENTRIES,
    Cluster,
    Response,
    Verdict,
    read_response,
    require_condition,
    run_case,
    start_cluster,
    wait_until,
)

SOURCE = """
export class Counter extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  #timerId = setTimeout(() => {}, 60000);
  signal = Promise.withResolvers();
  #insertRow() { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (1)"); }
  waitForSignal() { this.#insertRow(); return this.signal.promise; }
  sendSignal() { this.signal.resolve(); }
  writeAndThrow(clearsTimer) {
    this.#insertRow();
    if (clearsTimer) clearTimeout(this.#timerId);
    this.#timerId = setTimeout(() => {}, 60000);
    throw new Error("declined");
  }
}
"""


def wait_during_rollback(cluster: Cluster, clears_timer: bool) -> Response:
    entity = f"Counter/{clears_timer}"
    connection = cluster.start_call(entity, "waitForSignal")
    wait_until(lambda: cluster.query_column(entity, SELECT_ENTRIES), "the start of waitForSignal")
    response = cluster.call_method(entity, "writeAndThrow", clears_timer)
    require_condition(response.status == 422, f"expected status 422, got {response}")
    cluster.call_method(entity, "sendSignal").require_success()
    return read_response(connection)


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        wait_during_rollback(cluster, clears_timer=False).require_success()
        response = wait_during_rollback(cluster, clears_timer=True)
    return Verdict(response.status == 200, f"the waiting call got {response}")


if __name__ == "__main__":
    run_case(check_case)

"""A later call must not observe the writes of a turn that was rolled back (X2), also through a field.

Input: a method inserts a row, copies the row count to a field, and throws. A call that awaits a timer of 3 s keeps the
instance busy. In the control, the instance is idle.
Expected: the next call reads 0 from both the table and the field.
Got: 0 from the table, and 1 from the field.
Cause: a stale instance is replaced only once it is idle, and later calls wait at most 100 ms for that.
"""

import time

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Counter extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  rowCount = this.#countRows();
  #countRows() { return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM entries").one().count; }
  async awaitTimer() { await scheduler.wait(3000); }
  writeAndThrow() {
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (1)");
    this.rowCount = this.#countRows();
    throw new Error("declined");
  }
  getCounts() { return { table: this.#countRows(), field: this.rowCount }; }
}
"""
EXPECTED_COUNTS = {"table": 0, "field": 0}


def read_after_rollback(cluster: Cluster, entity: str) -> dict[str, int]:
    response = cluster.call_method(entity, "writeAndThrow")
    require_condition(response.status == 422, f"expected status 422, got {response}")
    return cluster.call_method(entity, "getCounts").require_success().result


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control_counts = read_after_rollback(cluster, "Counter/a")
        require_condition(control_counts == EXPECTED_COUNTS, f"the idle instance has {control_counts}")
        connection = cluster.start_call("Counter/a", "awaitTimer")
        time.sleep(0.5)
        counts = read_after_rollback(cluster, "Counter/a")
        connection.close()
    return Verdict(counts == EXPECTED_COUNTS, f"after the rollback, the busy instance has {counts}")


if __name__ == "__main__":
    run_case(check_case)

"""A read-only call of a batch overtakes the batch's earlier write to the same entity, and does not see it.

Trigger: on a shared instance, two calls that write and throw each restart a durable call's step of 3 s. A client then sends the
batch [appendValue, countEntries with `read_only`] to the entity's owner. A batch that another node forwards keeps its order.
Control: the same batch after one such rollback.
Cause: `Activity::is_delaying_job` in crates/runtime/src/durable/event_delay.rs delays the write for the step, and exempts a
read-only call even if an earlier call of its batch is delayed. `EntityState::handle_job` in state.rs runs such a predecessor first only
if the calls have a `CallOrder`, which a batch on the owner lacks.
"""

# run: serial

import json
import time

from harness import Verdict, require_condition, run_case, start_cluster, wait_until

SOURCE = """
export class Report extends Entity {
  static instancePerCall = false;
  static migrations = ["CREATE TABLE entries (value); CREATE TABLE runs (value)"];
  static durableMethods = ["build"];
  async build() {
    await this.ctx.getCall().step("render", async () => {
      this.ctx.storage.sql.exec("INSERT INTO runs VALUES (1)");
      await scheduler.wait(3000);
    });
  }
  appendValue() { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (1)"); }
  appendAndThrow() { this.appendValue(); throw new Error("expected"); }
  countEntries() { return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM entries").one().count; }
}
"""


def count_after_write(cluster, rollback_count):
    """Return the result of the batch's read, which follows one write."""
    name = f"site:site-1:rollbacks-{rollback_count}"
    entity = f"Report/{name}"
    connection = cluster.start_call(entity, "build", timeout_s=30)
    for run_count in range(1, rollback_count + 2):
        wait_until(lambda: len(cluster.query_column(entity, "SELECT value FROM runs")) >= run_count, f"run {run_count}")
        if run_count <= rollback_count:
            require_condition(cluster.call_method(entity, "appendAndThrow").status == 422, "appendAndThrow must fail")
            time.sleep(0.1)
    calls = [{"method": "appendValue"}, {"method": "countEntries", "read_only": True}]
    body = {"calls": [{"class": "Report", "name": name, "arguments": [], **call} for call in calls]}
    lines = list(map(json.loads, cluster.start_request("POST", "/v1/batch", body).getresponse().read().splitlines()))
    connection.close()
    require_condition(len(lines) == 2 and not any("error" in line for line in lines), f"the batch failed: {lines}")
    return next(line["result"] for line in lines if line["index"] == 1)


def check_case():
    with start_cluster(SOURCE) as cluster:
        control_count = count_after_write(cluster, 1)
        require_condition(control_count == 1, f"control: {control_count=}")
        row_count = count_after_write(cluster, 2)
        return Verdict(row_count == 1, f"the read after the batch's write counted {row_count} rows; control {control_count}")


run_case(check_case)

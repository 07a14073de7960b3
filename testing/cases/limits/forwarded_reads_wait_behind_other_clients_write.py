"""While a restarted step delays writes, one client's write blocks the reads and SQL queries of every other client of the same forwarding node.

Trigger: no fault. On a shared instance, two calls that write and throw each restart a step of 6 s. One client sends a write through node-2,
  which forwards it. Other clients then send a read-only call and an SQL query with a timeout of 2 s through node-2, and get 504.
Cause: `follows_delayed_request` in crates/runtime/src/durable/event_delay.rs compares `client_id`, which `CallRouter::create_reply` in
  crates/api/src/call_router.rs sets to the forwarding node's boot id. Behind a load balancer, that covers most clients.
Control: the same requests through node-3, which has forwarded no write.
"""

# run: serial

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
      await scheduler.wait(6000);
    });
  }
  appendValue() { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (1)"); }
  appendAndThrow() { this.appendValue(); throw new Error("expected"); }
  getZero() { return 0; }
}
"""
ENTITY = "Report/site:site-1:report"


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        connections = [cluster.start_call(ENTITY, "build", timeout_s=30)]
        for run_count in range(1, 4):
            wait_until(lambda: len(cluster.query_column(ENTITY, "SELECT value FROM runs")) >= run_count, f"run {run_count}")
            if run_count < 3:
                require_condition(cluster.call_method(ENTITY, "appendAndThrow").status == 422, "appendAndThrow must fail")
                time.sleep(0.1)
        connections.append(cluster.start_call(ENTITY, "appendValue", target="node-2"))
        time.sleep(0.3)

        def send_reads(target: str) -> list[int]:
            options = {"target": target, "timeout_s": 2, "headers": {"Pindb-Read-Only": "true"}}
            return [cluster.call_method(ENTITY, "getZero", **options).status, cluster.execute_sql(ENTITY, "SELECT 1", **options).status]

        control = send_reads("node-3")
        require_condition(control == [200, 200], f"control: {control}")
        statuses = send_reads("node-2")
        return Verdict(statuses == control, f"other clients' reads got {statuses} through node-2, and {control} through node-3")


run_case(check_case)

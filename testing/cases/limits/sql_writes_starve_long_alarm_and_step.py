"""Regular SQL writes must not keep a shared instance's long alarm or durable step from finishing.

Trigger: a client sends one INSERT a second, while a step or `alarm()` awaits for 20 s. The control sends reads.
Got: each write waits for half of its timeout and ends the instance, so the handler starts again and again.
Cause: `begin_sql_wait` in crates/runtime/src/instance_end.rs bounds the wait by the write's own deadline.
"""

# run: serial

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Verdict, require_condition, run_case, start_cluster

DURATION_S = 60
SOURCE = """
export class Report extends Entity {
  static instancePerCall = false;
  static migrations = ["CREATE TABLE events (name); CREATE TABLE notes (text)"];
  static durableMethods = ["build"];
  async #work() {
    this.ctx.storage.sql.exec("INSERT INTO events VALUES ('started')");
    await scheduler.wait(20000);
    this.ctx.storage.sql.exec("INSERT INTO events VALUES ('finished')");
  }
  async build() { await this.ctx.getCall().step("request", () => this.#work()); }
  schedule() { this.ctx.storage.setAlarm(Date.now()); }
  async alarm() { await this.#work(); }
}
"""


def run_handler(cluster, method, sql):
    """Return how often the handler has started and finished."""
    entity = f"Report/{method}-{sql[:6]}"
    connection = cluster.start_call(entity, method, timeout_s=100)
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        time.sleep(1)
        cluster.execute_sql(entity, sql, timeout_s=30).require_success()
    names = cluster.query_column(entity, "SELECT name FROM events")
    connection.close()
    return names.count("started"), names.count("finished")


def check_case():
    runs = [(method, sql) for sql in ("SELECT * FROM notes", "INSERT INTO notes VALUES (1)") for method in ("build", "schedule")]
    with start_cluster(SOURCE) as cluster, ThreadPoolExecutor(4) as executor:
        counts = list(executor.map(lambda run: run_handler(cluster, *run), runs))
        require_condition(counts[:2] == [(1, 1), (1, 1)], f"control: {counts[:2]}")
        is_finished = all(finished_count > 0 for _, finished_count in counts[2:])
        return Verdict(is_finished, f"(started, finished) after {DURATION_S} s: step {counts[2]}, alarm {counts[3]}")


run_case(check_case)

"""One client SQL write blocks every call of a shared instance for half of the write's timeout, while a durable call waits.

Trigger: a durable call waits in a long step. A client sends SQL writes one after another, each with a timeout of 30 s.
Observed: each write holds all new work of the entity for 15 s, and then ends the durable call anyway. That call is resumed, so
the next write waits again. Calls with a timeout of 10 s get 504, and the SQL client gets one write per 15 s.
Cause: crates/runtime/src/instance_end.rs, `begin_sql_wait`: the timeout is `Duration::MAX` with a durable call or the alarm,
so only the SQL client's own timeout bounds `sql_wait_deadline`, which holds new work back.
Control: the same durable call and calls, with SQL reads instead of writes.
"""

# run: serial

import contextlib
import threading
import time

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Order extends Entity {
  static instancePerCall = false;
  static durableMethods = ["awaitPayment"];
  static migrations = ["CREATE TABLE notes (text)"];
  async awaitPayment() { await this.ctx.getCall().step("wait", () => scheduler.wait(120_000)); }
  getStatus() { return "open"; }
}
"""
DURATION_S, CALL_TIMEOUT_S, SQL_TIMEOUT_S = 25, 10, 30


def run_calls(cluster: Cluster, entity: str, sql: str, duration_s: float) -> tuple[list[tuple[int, float]], int]:
    """Return (status, seconds) of each call, and the count of SQL requests that succeeded."""
    results, sql_statuses = [], []
    cluster.execute_sql(entity, "INSERT INTO notes VALUES ('first')").require_success()
    with contextlib.closing(cluster.start_call(entity, "awaitPayment", timeout_s=60)):
        time.sleep(0.5)
        deadline = time.monotonic() + duration_s

        def send_sql() -> None:
            while time.monotonic() < deadline:
                sql_statuses.append(cluster.execute_sql(entity, sql, timeout_s=SQL_TIMEOUT_S).status)
                time.sleep(0.5)

        thread = threading.Thread(target=send_sql)
        thread.start()
        while (start_time := time.monotonic()) < deadline:
            status = cluster.call_method(entity, "getStatus", timeout_s=CALL_TIMEOUT_S).status
            results.append((status, round(time.monotonic() - start_time, 1)))
            time.sleep(0.5)
        thread.join()
    return results, sql_statuses.count(200)


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control, _ = run_calls(cluster, "Order/control", "SELECT count(*) FROM notes", 3)
        require_condition(all(status == 200 for status, _ in control), f"{control=}")
        results, write_count = run_calls(cluster, "Order/a", "INSERT INTO notes VALUES ('note')", DURATION_S)
        failures = [result for result in results if result[0] != 200]
        longest_s = max(seconds for _, seconds in results)
        return Verdict(not failures, f"{len(results)} calls, {failures=}, {longest_s=}, {write_count=}")


run_case(check_case)

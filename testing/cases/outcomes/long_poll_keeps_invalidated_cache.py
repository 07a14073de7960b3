"""An instance's fields "are a cache" (applications.md), so a call that discards a stale one must not get it back.

Input: optimistic locking beside a long poll. An operator updates the row through the SQL API. The next call's
`UPDATE ... WHERE version = ?` matches no row, so it discards its cache and throws. In the control, the poll has ended.
Expected: the retries succeed, and a read returns the stored price.
Got: every retry fails with "conflict", and reads keep the old price.
Cause: while another call is unanswered, restoreFields undoes the invalidation.
"""

import time

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Flight extends Entity {
  static migrations = ["CREATE TABLE fares (seats, price, version); INSERT INTO fares VALUES (50, 100, 1)"];
  pollChanges(delayMs) { return scheduler.wait(delayMs); }
  getFare() { return this.fare ??= this.ctx.storage.sql.exec("SELECT * FROM fares").one(); }
  bookSeat() {
    const { rowsWritten } = this.ctx.storage.sql.exec(
      "UPDATE fares SET seats = seats - 1, version = version + 1 WHERE version = ?", this.getFare().version);
    this.fare = undefined;
    if (rowsWritten === 0) throw new Error("conflict");
  }
}
"""
EXPECTED = ([True, True, True], 200)


def run_scenario(cluster: Cluster, has_long_poll: bool) -> tuple[list[bool], int]:
    entity = f"Flight/{has_long_poll}"
    poll = cluster.start_call(entity, "pollChanges", 60000 if has_long_poll else 0, timeout_s=60)
    time.sleep(1)
    cluster.call_method(entity, "bookSeat").require_success()
    cluster.call_method(entity, "getFare").require_success()
    cluster.execute_sql(entity, "UPDATE fares SET price = 200, version = version + 1").require_success()
    cluster.call_method(entity, "bookSeat")
    successes = [cluster.call_method(entity, "bookSeat").status == 200 for _ in range(3)]
    price = cluster.call_method(entity, "getFare").require_success().result["price"]
    poll.close()
    return successes, price


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control = run_scenario(cluster, has_long_poll=False)
        require_condition(control == EXPECTED, f"the control got {control}")
        result = run_scenario(cluster, has_long_poll=True)
    return Verdict(result == EXPECTED, f"(successes, price): expected {EXPECTED}, got {result}")


if __name__ == "__main__":
    run_case(check_case)

"""An instance's fields "are a cache" (applications.md), so a stale one must not fail every later write.

Input: beside a long poll, calls insert `this.nextId++`. An operator inserts one row through the SQL API, which takes
that id. In the control, the poll has ended.
Expected: at most one call fails.
Got: every later call fails with the same UNIQUE violation.
Cause: while another call is unanswered, restoreFields rewinds the counter to the value that caused the failure.
"""

import time

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE bookings (id INTEGER PRIMARY KEY)"];
  nextId = this.ctx.storage.sql.exec("SELECT coalesce(max(id), 0) + 1 AS id FROM bookings").one().id;
  pollChanges(delayMs) { return scheduler.wait(delayMs); }
  addBooking() { this.ctx.storage.sql.exec("INSERT INTO bookings VALUES (?)", this.nextId++); }
}
"""


def count_failures(cluster: Cluster, has_long_poll: bool) -> int:
    entity = f"Ledger/{has_long_poll}"
    poll = cluster.start_call(entity, "pollChanges", 60000 if has_long_poll else 0, timeout_s=60)
    time.sleep(1)
    cluster.call_method(entity, "addBooking").require_success()
    cluster.execute_sql(entity, "INSERT INTO bookings DEFAULT VALUES").require_success()
    failure_count = sum(cluster.call_method(entity, "addBooking").status != 200 for _ in range(20))
    poll.close()
    return failure_count


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        require_condition(count_failures(cluster, has_long_poll=False) <= 1, "the control failed")
        failure_count = count_failures(cluster, has_long_poll=True)
    return Verdict(failure_count <= 1, f"{failure_count} of 20 calls failed")


if __name__ == "__main__":
    run_case(check_case)

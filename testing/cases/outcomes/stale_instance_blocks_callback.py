"""After a rollback, "calls that were only waiting continue" (X3), also one whose callee calls back.

Input: `pay` awaits another entity, which calls back. Meanwhile `book` commits a hold, awaits, updates a cached count
and fails on a UNIQUE constraint. In the control, its insert succeeds.
Expected: `pay` succeeds.
Got: `pay` gets 503 after more than 5 s.
Cause: the change follows a commit, so it is not undone. The callback waits for a new instance, and the old instance
waits for the callback.
"""

import time

from harness import Cluster, Response, Verdict, read_response, run_case, start_cluster

SOURCE = """
export class Order extends Entity {
  static migrations = [`CREATE TABLE entries (value);
    CREATE TABLE receipts (id PRIMARY KEY); INSERT INTO receipts VALUES (1)`];
  count = 0;
  addEntry(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  pay() { return this.env.Order.getByName("payments").charge(this.ctx.id.name); }
  async charge(name) { await scheduler.wait(1500); await this.env.Order.getByName(name).addEntry("paid"); }
  async book(receiptId) {
    this.addEntry("hold");
    await this.ctx.storage.sync();
    this.count++;
    this.ctx.storage.sql.exec("INSERT INTO receipts VALUES (?)", receiptId);
  }
}
"""


def pay_during_booking(cluster: Cluster, receipt_id: int) -> Response:
    entity = f"Order/{receipt_id}"
    cluster.call_method(entity, "addEntry", "created").require_success()
    payment = cluster.start_call(entity, "pay", timeout_s=30)
    time.sleep(0.5)
    cluster.call_method(entity, "book", receipt_id)
    return read_response(payment)


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        pay_during_booking(cluster, receipt_id=2).require_success()
        start_time = time.monotonic()
        response = pay_during_booking(cluster, receipt_id=1)
        duration_s = time.monotonic() - start_time
    return Verdict(response.status == 200, f"pay got {response} after {duration_s:.1f} s")


if __name__ == "__main__":
    run_case(check_case)

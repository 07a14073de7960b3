"""After a rollback, the work of a timer must continue, also if its callee calls back.

Input: a timer awaits another entity, which calls back. Meanwhile `book` commits a hold, awaits, updates a cached count
and fails on a UNIQUE constraint. In the control, its insert succeeds.
Expected: the timer writes its last entry.
Got: the instance is reset, and the entry is missing.
Cause: an instance with stale fields accepts only the callbacks of unanswered calls and of `waitUntil` work.
"""

import time

from harness import SELECT_ENTRIES, Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Order extends Entity {
  static migrations = [`CREATE TABLE entries (value);
    CREATE TABLE receipts (id PRIMARY KEY); INSERT INTO receipts VALUES (1)`];
  count = 0;
  addEntry(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  startPayment() {
    setTimeout(async () => {
      await this.env.Order.getByName("payments").charge(this.ctx.id.name);
      this.addEntry("finished");
    });
  }
  async charge(name) { await scheduler.wait(1500); await this.env.Order.getByName(name).addEntry("paid"); }
  async book(receiptId) {
    this.addEntry("hold");
    await this.ctx.storage.sync();
    this.count++;
    this.ctx.storage.sql.exec("INSERT INTO receipts VALUES (?)", receiptId);
  }
}
"""


def is_payment_finished(cluster: Cluster, receipt_id: int) -> bool:
    entity = f"Order/{receipt_id}"
    cluster.call_method(entity, "addEntry", "created").require_success()
    cluster.call_method(entity, "startPayment").require_success()
    time.sleep(0.5)
    cluster.call_method(entity, "book", receipt_id)
    time.sleep(9)
    return "finished" in cluster.query_column(entity, SELECT_ENTRIES)


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        require_condition(is_payment_finished(cluster, receipt_id=2), "the control failed")
        return Verdict(is_payment_finished(cluster, receipt_id=1), "expected the timer's entry 'finished'")


if __name__ == "__main__":
    run_case(check_case)

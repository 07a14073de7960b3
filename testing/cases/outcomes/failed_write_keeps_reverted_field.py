"""Later calls must not read a field whose write failed (X4; docs/runtime.md, "Fields after a rollback").

Input: `balance` caches a row. During a long poll, a call debits 10 and commits, awaits, and then refunds: it adds to the
field, and its write violates a UNIQUE constraint. The refund is 10. In the control it is 9.
Expected: the next call reads the committed balance, 90.
Got: it reads 100, and a deposit of 1 commits 101.
Cause: attributeFieldChange in builtins/fields.ts clears `hasChangedFields` when the hash equals the one
from before the call's first change, although the call has committed a write with the intermediate value.
Kind: wrong answer.
"""

import time

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Account extends Entity {
  static migrations = ["CREATE TABLE entries (reference UNIQUE, balance); INSERT INTO entries VALUES ('opening', 100)"];
  balance = this.ctx.storage.sql.exec("SELECT balance FROM entries ORDER BY rowid DESC LIMIT 1").one().balance;
  addAmount(reference, amount) {
    this.balance += amount;
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?, ?)", reference, this.balance);
  }
  async pollChanges() { await scheduler.wait(12000); }
  async debitAndRefund(refundAmount) {
    this.addAmount("debit", -10);
    await scheduler.wait(20);
    this.addAmount("refund", refundAmount);
  }
}
"""


def deposit_after_failed_refund(cluster: Cluster, refund_amount: int) -> Verdict:
    entity = f"Account/{refund_amount}"
    cluster.call_method(entity, "addAmount", "refund", 0).require_success()
    poll = cluster.start_call(entity, "pollChanges")
    time.sleep(0.3)
    refund = cluster.call_method(entity, "debitAndRefund", refund_amount)
    require_condition(refund.status != 200, "the refund did not fail")
    cluster.call_method(entity, "addAmount", "deposit", 1).require_success()
    rows = cluster.query_column(entity, "SELECT reference || '=' || balance FROM entries ORDER BY rowid")
    poll.close()
    return Verdict(float(rows[-1].split("=")[1]) == 91, f"{refund=}, {rows=}")


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control = deposit_after_failed_refund(cluster, 9)
        require_condition(control.is_correct, f"the control got {control.observation}")
        return deposit_after_failed_refund(cluster, 10)


if __name__ == "__main__":
    run_case(check_case)

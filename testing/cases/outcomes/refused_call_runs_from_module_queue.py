"""No code of a call that failed with not_applied may run later (X4), also if its commit was refused.

Input: a call adds a function that charges a bank to a module-level queue. It does not await, and its commit is
refused because of a deferred foreign key. Later calls run the queue. In the control, the call throws instead.
Expected: the outcome is unknown, or the bank has no charge.
Got: not_applied, and the charge is stored.
Cause: the refusal of a call that has not awaited does not check whether module-level variables reach its functions.
"""

from harness import (
    LEDGER_SOURCE,
    SELECT_ENTRIES,
    Cluster,
    Verdict,
    read_response,
    require_condition,
    run_case,
    start_cluster,
)

SOURCE = """
const queue = [];
export class Order extends Entity {
  static migrations = [`CREATE TABLE parents (id PRIMARY KEY);
    CREATE TABLE children (id REFERENCES parents DEFERRABLE INITIALLY DEFERRED)`];
  pay(bankName, throwsError) {
    queue.push(() => this.env.Ledger.getByName(bankName).appendValue("charge"));
    if (throwsError) throw new Error("declined");
    this.ctx.storage.sql.exec("INSERT INTO children VALUES (1)");
  }
  async runQueue() {
    await scheduler.wait(300);
    for (const task of queue.splice(0)) await task();
  }
}
"""
OTHER_ENTITY_COUNT = 100  # Enough for one of them to share the isolate of the failed call.


def run_payment(cluster: Cluster, name: str, throws_error: bool) -> Verdict:
    response = cluster.call_method(f"Order/site:site-1:{name}", "pay", name, throws_error)
    require_condition(response.error, f"expected an error, got {response}")
    entities = [f"Order/site:site-1:{name}-{index}" for index in range(OTHER_ENTITY_COUNT)]
    for connection in [cluster.start_call(entity, "runQueue") for entity in entities]:
        read_response(connection).require_success()
    charges = cluster.query_column(f"Ledger/{name}", SELECT_ENTRIES)
    return Verdict(response.outcome != "not_applied" or not charges, f"after {response}, the bank has {charges}")


def check_case() -> Verdict:
    with start_cluster(LEDGER_SOURCE + SOURCE) as cluster:
        control = run_payment(cluster, "control", throws_error=True)
        require_condition(control.is_correct, f"control: {control.observation}")
        return run_payment(cluster, "refused", throws_error=False)


if __name__ == "__main__":
    run_case(check_case)

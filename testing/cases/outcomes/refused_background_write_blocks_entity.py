"""A refused write of background work that changes no field must not block the entity.

Input: the class has no fields. A call on the idle instance starts a `waitUntil` task, whose write violates a deferred
foreign key while another task waits for an entity call of 25 s. In the control, the write is valid.
Expected: the next call succeeds at once, as in 0.3.0.
Got: it gets 504 after its timeout of 10 s, waiting for `host.deploy_drain_timeout_ms`.
Cause: `mayHoldLock` in builtins/turn.ts includes answered calls, and `mayHaveChangedFields` is true for
each call that found the instance idle and left work.
Kind: outage.
"""

import time

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Ledger extends Entity {
  static migrations = [`CREATE TABLE parents (id INTEGER PRIMARY KEY); INSERT INTO parents VALUES (1);
    CREATE TABLE entries (value REFERENCES parents DEFERRABLE INITIALLY DEFERRED)`];
  getValue() { return 1; }
  async pollChanges() { await scheduler.wait(25000); }
  startPoll() { this.ctx.waitUntil(this.env.Ledger.getByName("peer").pollChanges()); }
  queueEntry(parentId) { this.ctx.waitUntil(this.#insertEntry(parentId)); }
  async #insertEntry(parentId) {
    await scheduler.wait(500);
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", parentId);
  }
}
"""


def read_after_background_write(cluster: Cluster, parent_id: int) -> Verdict:
    entity = f"Ledger/{parent_id}"
    cluster.call_method(entity, "getValue").require_success()
    cluster.call_method(entity, "queueEntry", parent_id).require_success()
    cluster.call_method(entity, "startPoll", timeout_s=30).require_success()
    time.sleep(1)
    response = cluster.call_method(entity, "getValue", timeout_s=10)
    return Verdict(response.status == 200, f"{response=}")


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control = read_after_background_write(cluster, 1)
        require_condition(control.is_correct, f"the control got {control.observation}")
        return read_after_background_write(cluster, 2)


if __name__ == "__main__":
    run_case(check_case)

"""A keyed read of a name that was never written must not create its entity.

Input: the constructor runs a DELETE that matches no row, and then awaits a timer in `blockConcurrencyWhile`. A keyed
call only reads. In the control, the constructor only awaits the timer.
Expected: the response has the sequence 0, since nothing was committed.
Got: a higher sequence, so the entity exists.
Cause: such a DELETE is disregarded only if it runs in the turn in which the call's handler starts.
"""

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  constructor(ctx, env) {
    super(ctx, env);
    ctx.blockConcurrencyWhile(async () => {
      if (ctx.id.name !== "control") ctx.storage.sql.exec("DELETE FROM entries");
      await scheduler.wait(10);
    });
  }
  getEntries() { return this.ctx.storage.sql.exec("SELECT * FROM entries").toArray(); }
}
"""


def read_sequence(cluster: Cluster, entity: str) -> int:
    response = cluster.call_method(entity, "getEntries", headers={"Idempotency-Key": "key-1"})
    return response.require_success().json["sequence"]


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        require_condition(read_sequence(cluster, "Ledger/control") == 0, "the control created its entity")
        sequence = read_sequence(cluster, "Ledger/a")
    return Verdict(sequence == 0, f"a keyed read of a new name returned {sequence=}")


if __name__ == "__main__":
    run_case(check_case)

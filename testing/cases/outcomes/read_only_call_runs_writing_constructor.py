"""A read-only request must have no effect.

Input: a constructor inserts a row. Client SQL creates the entity, which starts no instance, and a call with
Pindb-Read-Only follows. The control is a read-only SQL batch.
Expected: the call stores nothing.
Got: the constructor's row is committed.
Cause: the constructor and pending migrations run with write access, for whichever event comes first.
"""

from harness import SELECT_ENTRIES, Verdict, require_condition, run_case, start_cluster

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  constructor(ctx, env) {
    super(ctx, env);
    ctx.storage.sql.exec("INSERT INTO entries VALUES ('constructor')");
  }
  getConstant() { return 1; }
}
"""
HEADERS = {"Pindb-Read-Only": "true"}


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        cluster.execute_sql("Ledger/a", "INSERT INTO entries VALUES ('sql')").require_success()
        control_values = cluster.query_column("Ledger/a", SELECT_ENTRIES, headers=HEADERS)
        require_condition(control_values == ["sql"], f"the control read {control_values}")
        response = cluster.call_method("Ledger/a", "getConstant", headers=HEADERS)
        values = cluster.query_column("Ledger/a", SELECT_ENTRIES)
    return Verdict(values == control_values, f"the read-only call got {response}; {values=}")


if __name__ == "__main__":
    run_case(check_case)

"""A retry with an idempotency key must return the first result, also if the first attempt only read a new name.

Input: a keyed call that deletes rows only if it finds some runs on a name that was never written. The owner is killed,
a row is inserted, and the call is resent with the same key. In the control, the entity is moved instead.
Expected: the retry returns 0, and the row stays.
Got: it runs again and deletes the acknowledged row.
Cause: until the entity's first commit, the result of such a call is only in the memory of its owner.
"""

from harness import (
    SELECT_ENTRIES,
    Cluster,
    Verdict,
    require_condition,
    retry_request,
    run_case,
    start_cluster,
    wait_until,
)

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  deleteEntries() {
    const rowCount = this.ctx.storage.sql.exec("SELECT * FROM entries").toArray().length;
    if (rowCount > 0) this.ctx.storage.sql.exec("DELETE FROM entries");
    return rowCount;
  }
}
"""


def read_after_retry(cluster: Cluster, entity: str, moves_entity: bool) -> list[int]:
    headers = {"Idempotency-Key": "key-1"}
    cluster.call_method(entity, "deleteEntries", headers=headers).require_success()
    if moves_entity:
        cluster.send_request("PUT", f"/v1/entities/{entity}/pin", {"node": "node-3"}).require_success()
        wait_until(lambda: cluster.get_location(entity)["owner"] == "node-3", "the move to node-3")
    else:
        cluster.kill_node("node-2")
        retry_request(lambda: cluster.execute_sql(entity, SELECT_ENTRIES)).require_success()
    cluster.execute_sql(entity, "INSERT INTO entries VALUES (1)").require_success()
    cluster.call_method(entity, "deleteEntries", headers=headers).require_success()
    return cluster.query_column(entity, SELECT_ENTRIES)


def check_case() -> Verdict:
    with start_cluster(SOURCE, node_count=5) as cluster:
        control_values = read_after_retry(cluster, "Ledger/site:site-1:control", moves_entity=True)
        require_condition(control_values == [1], f"the control has the values {control_values}")
        values = read_after_retry(cluster, "Ledger/site:site-2:a", moves_entity=False)
    return Verdict(values == [1], f"after the retry, expected the values [1], got {values}")


if __name__ == "__main__":
    run_case(check_case)

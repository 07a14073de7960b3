"""A keyed call must take effect at most once, also if its instance is reset while one of its functions is queued.

Input: a keyed call leaves an entity call in a module-level queue, and backpressure refuses its commit, which resets the
instance. The queue is flushed. The owner is killed, the call is resent with its key, and the queue is
flushed again. In the control, the owner lives.
Expected: one row.
Got: two rows.
Cause: until the log accepts commits again, the key is only in the memory of the owner.
"""

from harness import SELECT_ENTRIES, Cluster, Verdict, require_condition, retry_request, run_case, start_cluster

SOURCE = """
const queue = [];
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue() { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (1)"); }
  enqueueAppend() {
    queue.push((env) => env.Ledger.getByName("site:site-1:target").appendValue());
    this.appendValue();
  }
  async flushQueue() {
    for (const job of queue.splice(0)) await job(this.env);
  }
}
"""
ENTITY, TARGET = "Ledger/site:site-2:a", "Ledger/site:site-1:target"
INSERT_ENTRY = "INSERT INTO entries VALUES (0)"


def start_backpressure(cluster: Cluster) -> None:
    """Slow the object store, and fill the backlog until the log refuses the commits of ENTITY."""
    cluster.set_faults("/object-store", latency_ms=8000)
    cluster.execute_sql(ENTITY, "INSERT INTO entries VALUES (randomblob(3000000))").require_success()
    for index in range(100):
        cluster.execute_sql(f"{ENTITY}{index}", "INSERT INTO entries VALUES (randomblob(300000))")
        if cluster.execute_sql(ENTITY, INSERT_ENTRY).status == 429:
            return
    require_condition(False, f"the log did not refuse a commit of {ENTITY}")


def count_rows_after_retry(kills_owner: bool) -> int:
    headers = {"Idempotency-Key": "key-1"}
    with start_cluster(SOURCE, node_count=5, options=["--set", "log.max_unarchived_mib=16"]) as cluster:
        cluster.execute_sql(TARGET, "CREATE TABLE marker (value)").require_success()
        cluster.execute_sql(ENTITY, INSERT_ENTRY).require_success()
        start_backpressure(cluster)
        refusal = cluster.call_method(ENTITY, "enqueueAppend", headers=headers)
        require_condition(refusal.status == 429, f"expected status 429, got {refusal}")
        cluster.call_method(ENTITY, "flushQueue").require_success()
        require_condition(cluster.query_column(TARGET, SELECT_ENTRIES) == [1], "the queued function did not run")
        if kills_owner:
            cluster.kill_node("node-2")
        cluster.set_faults("/object-store")
        retry_request(lambda: cluster.execute_sql(ENTITY, INSERT_ENTRY), 60).require_success()
        cluster.call_method(ENTITY, "enqueueAppend", headers=headers)
        cluster.call_method(ENTITY, "flushQueue").require_success()
        return len(cluster.query_column(TARGET, SELECT_ENTRIES))


def check_case() -> Verdict:
    control_row_count = count_rows_after_retry(kills_owner=False)
    require_condition(control_row_count == 1, f"the control has {control_row_count} rows")
    row_count = count_rows_after_retry(kills_owner=True)
    return Verdict(row_count == 1, f"one keyed call has stored {row_count} rows")


if __name__ == "__main__":
    run_case(check_case)

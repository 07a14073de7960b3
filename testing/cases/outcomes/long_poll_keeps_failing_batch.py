"""One invalid row must not keep an alarm from storing later ones.

Input: beside a long poll, calls buffer events in a field, and the alarm takes the buffer and inserts it. One event is
sent twice, which violates the primary key. Five valid events follow. In the control, no event is sent twice.
Expected: the failed batch is dropped, as by a new instance, and the five later events are stored.
Got: none is stored, and the alarm fails on every run.
Cause: while another call is unanswered, restoreFields undoes `this.buffer = []`.
"""

import time

from harness import SELECT_ENTRIES, Cluster, Verdict, poll_until, require_condition, run_case, start_cluster

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value PRIMARY KEY)"];
  buffer = [];
  pollChanges() { return scheduler.wait(60000); }
  async addEvents(values) {
    this.buffer.push(...values);
    await this.ctx.storage.setAlarm(Date.now() + 100);
  }
  alarm() {
    const batch = this.buffer;
    this.buffer = [];
    for (const value of batch) this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value);
  }
}
"""
LATER_VALUES = {10, 11, 12, 13, 14}


def count_later_values(cluster: Cluster, first_batch: list[int]) -> int:
    entity = f"Ledger/{first_batch[-1]}"
    poll = cluster.start_call(entity, "pollChanges", timeout_s=60)
    time.sleep(1)
    cluster.call_method(entity, "addEvents", first_batch).require_success()
    time.sleep(2)
    for value in LATER_VALUES:
        cluster.call_method(entity, "addEvents", [value]).require_success()
        time.sleep(0.3)
    poll_until(lambda: LATER_VALUES <= set(cluster.query_column(entity, SELECT_ENTRIES)), 8)
    poll.close()
    return len(LATER_VALUES & set(cluster.query_column(entity, SELECT_ENTRIES)))


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        require_condition(count_later_values(cluster, [1, 2]) == 5, "the control failed")
        stored_count = count_later_values(cluster, [1, 1])
    return Verdict(stored_count == 5, f"{stored_count} of 5 later events were stored")


if __name__ == "__main__":
    run_case(check_case)

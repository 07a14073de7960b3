"""A transaction of an `Entity` must not run before a `blockConcurrencyWhile` callback that was requested earlier.

Input: the stored count is 100. Two calls await one promise. The first then loads the count into a field inside a block.
Each increments that field in `storage.transaction`. In the control, the first call ends before the second starts.
Expected: 102.
Got: 2.
Cause: the callback starts after the other handlers of its turn, so that none of them runs inside the block.
"""

import time

from harness import Cluster, Verdict, read_response, require_condition, run_case, start_cluster

SOURCE = """
export class Counter extends Entity {
  count = 0;
  async loadCount() {
    await (this.configuration ??= scheduler.wait(1000));
    if (this.isLoaded) return;
    this.isLoaded = true;
    await this.ctx.blockConcurrencyWhile(async () => { this.count = (await this.ctx.storage.get("count")) ?? 0; });
  }
  async incrementCount() {
    await this.loadCount();
    await this.ctx.storage.transaction(async (storage) => { await storage.put("count", ++this.count); });
  }
  setCount(count) { return this.ctx.storage.put("count", count); }
  getCount() { return this.ctx.storage.get("count"); }
}
"""


def increment_twice(cluster: Cluster, entity: str, delay_s: float) -> int:
    cluster.call_method(entity, "setCount", 100).require_success()
    first_call = cluster.start_call(entity, "incrementCount")
    time.sleep(delay_s)
    cluster.call_method(entity, "incrementCount").require_success()
    read_response(first_call).require_success()
    return cluster.call_method(entity, "getCount").require_success().result


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        require_condition(increment_twice(cluster, "Counter/control", 2.5) == 102, "the control failed")
        count = increment_twice(cluster, "Counter/trigger", 0.3)
    return Verdict(count == 102, f"expected the count 102, got {count}")


if __name__ == "__main__":
    run_case(check_case)

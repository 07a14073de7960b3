"""A later call must not read a field that a failed call has changed.

Input: a call on an idle instance increments a field and waits. A second call starts a timer and wakes it. The first
call then writes and throws. In the control, a timer keeps the instance busy from the start.
Expected: a later call reads 0.
Got: 1.
Cause: an idle instance has no hash of its fields, so the change in the call's first turn is not detected.
"""

from harness import Cluster, Verdict, read_response, require_condition, run_case, start_cluster, wait_until

SOURCE = """
export class Counter extends Entity {
  count = 0;
  signal = Promise.withResolvers();
  getCount() { return this.count; }
  startTimer() { setTimeout(() => {}, 25000); }
  sendSignal() { this.startTimer(); this.signal.resolve(); }
  async writeAndThrow() {
    this.count++;
    await this.signal.promise;
    await scheduler.wait(1);
    this.ctx.storage.kv.put("count", this.count);
    throw new Error("declined");
  }
}
"""


def read_count_after_failure(cluster: Cluster, is_idle: bool) -> int:
    entity = f"Counter/{is_idle}"
    if not is_idle:
        cluster.call_method(entity, "startTimer").require_success()
    connection = cluster.start_call(entity, "writeAndThrow")
    wait_until(lambda: cluster.call_method(entity, "getCount").result == 1, "the start of writeAndThrow")
    cluster.call_method(entity, "sendSignal").require_success()
    response = read_response(connection)
    require_condition(response.status == 422, f"expected status 422, got {response}")
    return int(cluster.call_method(entity, "getCount").require_success().result)


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control_count = read_count_after_failure(cluster, is_idle=False)
        require_condition(control_count == 0, f"the control has read the count {control_count}")
        count = read_count_after_failure(cluster, is_idle=True)
    return Verdict(count == 0, f"expected the count 0, got {count}")


if __name__ == "__main__":
    run_case(check_case)

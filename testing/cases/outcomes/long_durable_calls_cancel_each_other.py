"""Runs that another call's rollback cancels must not count towards the abandonment of a durable call.

Input: two durable calls each wake the other inside a savepoint that is rolled back, and then wait for 2 s.
`host.alarm_retry_delay_ms` is 1, so the delay between runs is at most 256 ms. The control is one such call.
Expected: both calls finish.
Got: one is abandoned.
Cause: a run that has itself cancelled a durable call counts as a resumption, so that the two back off.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Response, Verdict, run_case, start_cluster

SOURCE = """
export class Order extends Entity {
  static durableMethods = ["processOrder"];
  async processOrder() {
    try {
      this.ctx.storage.transactionSync(() => { this.resolve?.(); throw new Error("rollback"); });
    } catch {}
    await Promise.race([new Promise((resolve) => (this.resolve = resolve)), scheduler.wait(2000)]);
  }
}
"""


def get_final_response(cluster: Cluster, key: str) -> Response:
    headers = {"Idempotency-Key": key}
    while (response := cluster.call_method("Order/a", "processOrder", headers=headers)).status in (503, 504):
        time.sleep(0.1)
    return response


def check_case() -> Verdict:
    options = ["--set", "host.alarm_retry_delay_ms=1"]
    with ThreadPoolExecutor(2) as executor, start_cluster(SOURCE, options=options) as cluster:
        get_final_response(cluster, "control").require_success()
        responses = list(executor.map(lambda key: get_final_response(cluster, key), ["first", "second"]))
    observation = f"{[response.get_result_or_error() for response in responses]}"
    return Verdict(all(response.status == 200 for response in responses), observation)


if __name__ == "__main__":
    run_case(check_case)

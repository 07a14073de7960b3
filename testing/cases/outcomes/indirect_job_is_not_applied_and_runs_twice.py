"""A call whose queued function another entity has run must not be `not_applied`, and its retry must not repeat it.

Input: a keyed call queues a job in a module-level variable, another entity runs the job, and the call throws. The job
is a bound function, or sends in a `then` callback or in a helper after an await. In the control, it sends at once.
Expected: the outcome `unknown`, and one payment after the retry.
Got: `not_applied`, and two payments.
Cause: `JS_TakeForeignFunction` sees only stack frames, and none of these jobs has one when it sends.
"""

import http.client
import time
from typing import Any

from harness import (
    SELECT_ENTRIES,
    Cluster,
    Verdict,
    read_response,
    require_condition,
    run_case,
    start_cluster,
    wait_until,
)

SOURCE = """
const queue = [];
function sendPayment(amount, env) { return env.Ledger.getByName("site:site-1:target").appendValue(amount); }
async function signAndSendPayment(amount, env) {
  await crypto.subtle.digest("SHA-256", new Uint8Array(1));
  return sendPayment(amount, env);
}
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  isWaiting() { return this.hasWaited === true; }
  async waitForTimer(delayMs = 60000) { this.hasWaited = delayMs > 1; await scheduler.wait(delayMs); }
  async enqueuePayment(kind, timeoutMs) {
    if (kind == "closure") queue.push((env) => sendPayment(1, env));
    if (kind == "bound") queue.push(sendPayment.bind(null, 1));
    if (kind == "helper") queue.push((env) => signAndSendPayment(1, env));
    if (kind == "then") queue.push((env) => Promise.resolve().then(() => sendPayment(1, env)));
    this.hasWaited = true;
    const deadline = Date.now() + timeoutMs;
    while (this.ctx.storage.sql.exec("SELECT * FROM entries").toArray().length < 2) {
      if (Date.now() > deadline) throw new Error("timed out");
      await scheduler.wait(100);
    }
    await this.flushQueue();
  }
  async flushQueue() { for (const job of queue.splice(0)) await job(this.env); }
}
"""
ENTITY, TARGET = "Ledger/site:site-2:a", "Ledger/site:site-1:target"
NEIGHBORS = [f"Ledger/site:site-2:neighbor-{index}" for index in range(100)]


def start_waiting_call(cluster: Cluster, entity: str, *arguments: Any, **options: Any) -> http.client.HTTPConnection:
    connection = cluster.start_call(entity, *arguments, timeout_s=60, **options)
    time.sleep(0.3)  # The first handler decides the isolate, so isWaiting must not precede the call.
    wait_until(lambda: cluster.call_method(entity, "isWaiting").result, f"the call of {entity}")
    return connection


def run_and_retry(kind: str) -> tuple[str | None, int]:
    """Return the first attempt's outcome, and the payment count after the retry."""
    arguments, headers = (ENTITY, "enqueuePayment", kind, 5000), {"Idempotency-Key": "key-1"}
    with start_cluster(SOURCE) as cluster:
        cluster.execute_sql(ENTITY, "INSERT INTO entries VALUES (0)").require_success()
        # Only a handler that has awaited is placed beside busy instances.
        cluster.call_method(NEIGHBORS[0], "waitForTimer", 1)
        connection = start_waiting_call(cluster, *arguments, headers=headers)
        polls = [cluster.start_call(entity, "waitForTimer", timeout_s=60) for entity in NEIGHBORS[:-1]]
        polls.append(start_waiting_call(cluster, NEIGHBORS[-1], "waitForTimer"))
        for entity in NEIGHBORS:
            cluster.call_method(entity, "flushQueue").require_success()
        require_condition(cluster.query_column(TARGET, SELECT_ENTRIES) == [1], "no neighbor has run the job")
        response = read_response(connection)
        cluster.execute_sql(ENTITY, "INSERT INTO entries VALUES (0)").require_success()
        cluster.call_method(*arguments, headers=headers)
        for entity in [ENTITY, *NEIGHBORS]:
            cluster.call_method(entity, "flushQueue").require_success()
        return response.outcome, len(cluster.query_column(TARGET, SELECT_ENTRIES))


def check_case() -> Verdict:
    control, expected = run_and_retry("closure"), ("unknown", 1)
    require_condition(control == expected, f"the control got {control}")
    results = {kind: run_and_retry(kind) for kind in ("bound", "then", "helper")}
    return Verdict(all(result == expected for result in results.values()), f"(outcome, payment count): {results}")


if __name__ == "__main__":
    run_case(check_case)

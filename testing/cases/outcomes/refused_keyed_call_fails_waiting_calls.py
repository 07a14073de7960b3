"""The refusal of one call's commit must not fail another call that was only waiting (X3).

Input: the object store is slow, and backpressure refuses every commit of an entity. One call waits for a timer. A keyed
call awaits a timer, writes and awaits `sync()`. In the control, that call has no key.
Expected: the waiting call succeeds.
Got: it fails too.
Cause: the promises of the refused call's earlier turns are not tracked, so the instance is reset.
"""

import time

from harness import Cluster, Response, Verdict, read_response, require_condition, run_case, start_cluster

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendBytes(count) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (randomblob(?))", count); }
  async appendAfterTimer() { await scheduler.wait(10); this.appendBytes(10); await this.ctx.storage.sync(); }
  async awaitTimer() { await scheduler.wait(2000); }
}
"""
CONTROL_ENTITY, ENTITY = "Ledger/site:site-1:control", "Ledger/site:site-1:keyed"


def wait_during_refusal(cluster: Cluster, entity: str, headers: dict[str, str]) -> Response:
    connection = cluster.start_call(entity, "awaitTimer")
    time.sleep(0.5)
    refusal = cluster.call_method(entity, "appendAfterTimer", headers=headers)
    require_condition(refusal.status == 429, f"expected status 429, got {refusal}")
    return read_response(connection)


def check_case() -> Verdict:
    with start_cluster(SOURCE, options=["--set", "log.max_unarchived_mib=16"]) as cluster:
        for entity in (CONTROL_ENTITY, ENTITY):
            cluster.call_method(entity, "appendBytes", 1).require_success()
        cluster.set_faults("/object-store", latency_ms=20_000)
        for entity in (CONTROL_ENTITY, ENTITY):
            cluster.call_method(entity, "appendBytes", 3_000_000).require_success()
        for index in range(32):
            cluster.call_method(f"Ledger/site:site-1:filler-{index}", "appendBytes", 300_000)
        wait_during_refusal(cluster, CONTROL_ENTITY, {}).require_success()
        response = wait_during_refusal(cluster, ENTITY, {"Idempotency-Key": "key-1"})
    return Verdict(response.status == 200, f"the waiting call got {response}")


if __name__ == "__main__":
    run_case(check_case)

"""A shutdown must fail no call whose timeout has not passed.

Input: an entity's owner gets SIGTERM during a call that waits for 30 s between two writes, with a timeout of 60 s. The control's call
waits for 2 s.
Expected: 200.
Got: 503 with the outcome `unknown`, and only the first write.
Cause: a shutdown waits only for `host.partition_drain_timeout_ms`, and a deploy for `host.deploy_drain_timeout_ms`.
"""

import signal

from harness import SELECT_ENTRIES, Cluster, Response, Verdict, read_response, run_case, start_cluster, wait_until

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  async appendValues(delayMs) {
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (1)");
    await scheduler.wait(delayMs);
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (2)");
  }
}
"""


def call_during_shutdown(cluster: Cluster, entity: str, delay_ms: int) -> Response:
    connection = cluster.start_call(entity, "appendValues", delay_ms, timeout_s=60)
    wait_until(lambda: cluster.query_column(entity, SELECT_ENTRIES), "the call's first write")
    cluster.signal_node(cluster.get_location(entity)["owner"], signal.SIGTERM)
    return read_response(connection)


def check_case() -> Verdict:
    with start_cluster(SOURCE, node_count=7) as cluster:
        call_during_shutdown(cluster, "Ledger/site:site-2:a", 2000).require_success()
        response = call_during_shutdown(cluster, "Ledger/site:site-3:a", 30_000)
        values = cluster.query_column("Ledger/site:site-3:a", SELECT_ENTRIES)
    return Verdict(response.status == 200, f"the call got {response}; {values=}")


if __name__ == "__main__":
    run_case(check_case)

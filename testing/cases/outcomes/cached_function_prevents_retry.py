"""The retry of a keyed call that has had no effect, and can have none later, must get a new attempt.

Input: a keyed long poll creates a validator and caches it in a module-level variable, as the first `parse()` of a zod
schema does. A deploy resets its instance. In the control, the call creates no validator.
Expected: the retry runs on the new code.
Got: it gets call_interrupted.
Cause: a reset cannot tell a cached function from a queued one, so it stores the key to prevent a second effect.
"""

from harness import Cluster, Response, Verdict, read_response, require_condition, run_case, start_cluster, wait_until

SOURCE = """
let validateName;
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  hasPoll() { return this.isPolling === true; }
  async pollEntries(createsValidator) {
    if (createsValidator) (validateName ??= (name) => name.length > 0)("a");
    this.isPolling = true;
    while (this.ctx.storage.sql.exec("SELECT * FROM entries").toArray().length < 2) await scheduler.wait(100);
  }
}
"""


def retry_after_deploy(cluster: Cluster, creates_validator: bool) -> Response:
    entity, headers = f"Ledger/{creates_validator}", {"Idempotency-Key": "key-1"}
    cluster.execute_sql(entity, "INSERT INTO entries VALUES (1)").require_success()
    connection = cluster.start_call(entity, "pollEntries", creates_validator, headers=headers)
    wait_until(lambda: cluster.call_method(entity, "hasPoll").result, "the start of pollEntries")
    exit_code, output = cluster.deploy_source(f"{SOURCE}globalThis.version = {entity!r};")
    require_condition(exit_code == 0, f"the deploy failed: {output}")
    cluster.execute_sql(entity, "INSERT INTO entries VALUES (2)").require_success()
    response = read_response(connection)
    require_condition(response.status == 503, f"expected status 503, got {response}")
    return cluster.call_method(entity, "pollEntries", creates_validator, headers=headers)


def check_case() -> Verdict:
    with start_cluster(SOURCE, options=["--set", "host.deploy_drain_timeout_ms=1000"]) as cluster:
        retry_after_deploy(cluster, creates_validator=False).require_success()
        response = retry_after_deploy(cluster, creates_validator=True)
    return Verdict(response.status == 200, f"expected status 200 for the retry, got {response}")


if __name__ == "__main__":
    run_case(check_case)

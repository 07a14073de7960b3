"""A healthy cluster must serve a name after its deletion, also if a planned move preceded it.

Trigger: `archive.retention_seconds` is below the keys' lifetime. A name is deleted, written again and moved. The new owner
then commits a write and a deletion. Every request to the name, also an unkeyed read, gets 503 "the object store is
unavailable: sequence N of the deleted entity is not archived yet" until the next segment is archived.
Cause: finish_deletion (crates/runtime/src/administration/mod.rs) discards the deleted database if the key store is not
cached, and sets `lacks_deleted_keys`. restore_state_before_deletion (activation.rs) then needs the unarchived commit, and
handle_unread_keys refuses every waiting job. The control omits the move.
"""

import time

from harness import SELECT_ENTRIES, Cluster, Verdict, require_condition, run_case, start_cluster


def measure_refusals(cluster: Cluster, entity: str, is_moved: bool) -> tuple[float, str]:
    """Return the duration of the failures after the second deletion, and the first failure."""

    def append_value(value: int) -> None:
        cluster.call_method(entity, "appendValue", value, headers={"Idempotency-Key": f"k{value}"}).require_success()

    cluster.move_entity(entity, "node-1")
    append_value(1)
    cluster.send_request("DELETE", f"/v1/entities/{entity}").require_success()
    append_value(2)
    if is_moved:
        cluster.move_entity(entity, "node-2")
    append_value(3)
    cluster.send_request("DELETE", f"/v1/entities/{entity}").require_success()
    start_time, failure = time.monotonic(), ""
    while (response := cluster.execute_sql(entity, SELECT_ENTRIES)).status != 200:
        failure = failure or f"{response} {response.message}"
        require_condition(time.monotonic() - start_time < 40, f"still failing after 40 s: {failure}")
        time.sleep(0.1)
    return time.monotonic() - start_time, failure


def check_case() -> Verdict:
    with start_cluster(options=["--set", "archive.retention_seconds=3600"]) as cluster:
        _, failure = measure_refusals(cluster, "Ledger/control", is_moved=False)
        require_condition(not failure, f"the control failed: {failure}")
        results = [measure_refusals(cluster, f"Ledger/moved{index}", is_moved=True) for index in range(2)]
        observation = "; ".join(f"{duration_s:.1f} s: {failure or 'no failure'}" for duration_s, failure in results)
        return Verdict(not any(failure for _, failure in results), observation)


if __name__ == "__main__":
    run_case(check_case)

"""A retry with the same idempotency key should get the first result, and apply nothing.

Input: a keyed call is resent after its entity was replaced by its own export. Another is resent after
`host.idempotency_lifetime_seconds` and later keyed calls. The control resends a call at once.
Expected: each retry gets the first result.
Got: `call_interrupted` after the import, and a second write after the lifetime.
Cause: a replacement, a deletion and `deleteAll()` erase stored results, and keys expire to bound their size.
"""

import time

from harness import SELECT_ENTRIES, Cluster, Response, Verdict, require_condition, run_case, start_cluster

ENTITY = "Ledger/a"


def send_keyed_call(cluster: Cluster, key: str) -> Response:
    return cluster.call_method(ENTITY, "appendValue", key, headers={"Idempotency-Key": key})


def retry_after_import() -> Response:
    with start_cluster() as cluster:
        response = send_keyed_call(cluster, "order").require_success()
        require_condition(send_keyed_call(cluster, "order").json == response.json, "the control got another result")
        database = cluster.send_request("GET", f"/v1/entities/{ENTITY}/database").require_success().body
        cluster.send_request("PUT", f"/v1/entities/{ENTITY}/database", database).require_success()
        return send_keyed_call(cluster, "order")


def count_writes_after_expiry() -> int:
    with start_cluster(options=["--set", "host.idempotency_lifetime_seconds=1"]) as cluster:
        send_keyed_call(cluster, "order").require_success()
        time.sleep(3)
        for index in range(100):
            send_keyed_call(cluster, f"other-{index}").require_success()
        send_keyed_call(cluster, "order")
        return cluster.query_column(ENTITY, SELECT_ENTRIES).count("order")


def check_case() -> Verdict:
    response, write_count = retry_after_import(), count_writes_after_expiry()
    observation = f"after the import, the retry got {response}; after the lifetime, {write_count=}"
    return Verdict(response.status == 200 and write_count == 1, observation)


if __name__ == "__main__":
    run_case(check_case)

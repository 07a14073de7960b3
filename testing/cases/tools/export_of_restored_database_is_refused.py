"""A cluster must import its own export.

Input: a nearly full database is emptied, serves 1,500 keyed calls, and is restored, exported and imported under another
name. The control exports and imports it before it is emptied.
Expected: the import succeeds.
Got: 413.
Cause: the keys that a restore keeps can exceed `host.max_database_mib`, but an upload cannot.
"""

from harness import Cluster, Response, Verdict, require_condition, run_case, start_cluster

ENTITY = "Ledger/a"


def copy_database(cluster: Cluster, target_entity: str) -> tuple[int, Response]:
    """Return the size of the export of ENTITY in bytes, and the response to its import into `target_entity`."""
    body = cluster.send_request("GET", f"/v1/entities/{ENTITY}/database").require_success().body
    return len(body), cluster.send_request("PUT", f"/v1/entities/{target_entity}/database", body)


def check_case() -> Verdict:
    with start_cluster(options=["--set", "host.max_database_mib=2"]) as cluster:
        for length in (500_000, 20_000):
            while (response := cluster.call_method(ENTITY, "appendValue", "x" * length)).status == 200:
                sequence = response.json["sequence"]
            require_condition(response.status == 413, f"expected status 413, got {response}")
        copy_database(cluster, "Ledger/control")[1].require_success()
        cluster.execute_sql(ENTITY, "DELETE FROM entries").require_success()
        for index in range(1500):
            cluster.call_method(ENTITY, "appendValue", index, headers={"Idempotency-Key": str(index)}).require_success()
        cluster.send_request("POST", f"/v1/entities/{ENTITY}/restore", {"sequence": sequence}).require_success()
        size_bytes, response = copy_database(cluster, "Ledger/copy")
    return Verdict(response.status == 200, f"the import of {size_bytes} bytes got {response} {response.message}")


if __name__ == "__main__":
    run_case(check_case)

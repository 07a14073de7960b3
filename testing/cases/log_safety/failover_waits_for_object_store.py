"""A dead owner's entities should get a new owner within seconds.

Input: the object store fails every request, and an entity's owner is killed. The control then ends the outage.
Expected: the entity answers within 15 s.
Got: 503 until the store returns.
Cause: ownership changes only by conditional puts.
"""

from harness import SELECT_ENTRIES, Verdict, retry_request, run_case, start_cluster

ENTITY = "Ledger/site:site-2:a"


def check_case() -> Verdict:
    with start_cluster(node_count=6) as cluster:
        cluster.call_method(ENTITY, "appendValue", 1).require_success()
        cluster.set_faults("/object-store", error_fraction=1)
        cluster.kill_node("node-2")
        response = retry_request(lambda: cluster.execute_sql(ENTITY, SELECT_ENTRIES, timeout_s=3), 15)
        cluster.set_faults("/object-store")
        retry_request(lambda: cluster.execute_sql(ENTITY, SELECT_ENTRIES, timeout_s=3), 60).require_success()
    return Verdict(response.status == 200, f"the last read within 15 s got {response}; the control got 200")


if __name__ == "__main__":
    run_case(check_case)

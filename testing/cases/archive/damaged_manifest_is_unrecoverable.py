"""Acknowledged writes should survive damage to one object of the bucket.

Input: all nodes are killed, the manifest of an entity's partition is overwritten, and the nodes start again. The
control then puts the manifest back, as an operator would from the bucket's versions.
Expected: the entity answers within 20 s.
Got: 503 until the manifest is put back.
Cause: the archive has one copy of each object.
"""

from bucket import Bucket
from harness import SELECT_ENTRIES, Verdict, require_condition, retry_request, run_case, start_cluster

ENTITY = "Ledger/site:site-1:a"


def check_case() -> Verdict:
    with start_cluster() as cluster:
        cluster.call_method(ENTITY, "appendValue", 1).require_success()
        partition = cluster.get_location(ENTITY)["partition"]
        for node_id in cluster.nodes:
            cluster.kill_node(node_id)
        bucket, key = Bucket(cluster), f"partitions/{partition}"
        status, manifest = bucket.send_request("GET", key)
        require_condition(status == 200, f"GET {key} got {status}: {bucket.list_keys('partitions/')[:3]}")
        bucket.send_request("PUT", key, b"damaged")
        for node_id in cluster.nodes:
            cluster.restart_node(node_id)
        retry_request(lambda: cluster.call_method("Ledger/site:site-2:a", "appendValue", 1), 40).require_success()
        response = retry_request(lambda: cluster.execute_sql(ENTITY, SELECT_ENTRIES, timeout_s=3))
        bucket.send_request("PUT", key, manifest)
        retry_request(lambda: cluster.execute_sql(ENTITY, SELECT_ENTRIES, timeout_s=3), 60).require_success()
    return Verdict(response.status == 200, f"with the damaged manifest, the read got {response}")


if __name__ == "__main__":
    run_case(check_case)

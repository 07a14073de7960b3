"""Running nodes should replace a placement group's damaged manifest by its replica.

Input: the group manifests that have a replica are deleted, or overwritten in a second cluster, and a node restarts. The
control then copies the latest replicas to their paths.
Expected: `pindb archive verify` succeeds within 20 s.
Got: it fails until the replicas are copied.
Cause: not investigated.
"""

from concurrent.futures import ThreadPoolExecutor

from bucket import Bucket
from harness import Cluster, Verdict, poll_until, run_case, start_cluster, wait_until


def verify_archive(cluster: Cluster) -> bool:
    return cluster.run_command("archive", "verify", reads_bucket=True)[0] == 0


def check_repair(cluster: Cluster, method: str) -> bool:
    bucket = Bucket(cluster)
    cluster.call_method("Ledger/a", "appendValue", 1).require_success()
    cluster.move_entity("Ledger/a", "node-2")
    wait_until(lambda: bucket.list_keys("replicas/cluster-groups"), "the replica of a group manifest")
    wait_until(lambda: verify_archive(cluster), "archive verify to succeed before the damage")
    prefixes = {key: f"replicas/{key.replace('/', '-')}/" for key in bucket.list_keys("cluster/groups/")}
    keys = [key for key, prefix in prefixes.items() if bucket.list_keys(prefix)]
    for key in keys:
        bucket.send_request(method, key, b"damaged" if method == "PUT" else b"")
    cluster.kill_node("node-3")
    cluster.restart_node("node-3")
    if poll_until(lambda: verify_archive(cluster), 20):
        return True
    print(method, *cluster.run_command("archive", "verify", reads_bucket=True))
    for key in keys:
        bucket.send_request("PUT", key, max(bucket.read_objects(prefixes[key]).items())[1])
    wait_until(lambda: verify_archive(cluster), "archive verify to succeed after the manual repair")
    return False


def check_case() -> Verdict:
    methods = ["DELETE", "PUT"]
    with start_cluster() as first_cluster, start_cluster() as second_cluster, ThreadPoolExecutor() as executor:
        results = dict(zip(methods, executor.map(check_repair, [first_cluster, second_cluster], methods), strict=True))
    return Verdict(all(results.values()), f"repaired within 20 s: {results}")


if __name__ == "__main__":
    run_case(check_case)

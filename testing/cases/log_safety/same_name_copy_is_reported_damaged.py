"""`archive verify` must accept an intact copy that has the original's bucket name and prefix.

Input: a copy in the documented order, with writes between `logs/` and the other objects. The case builds it in place, by
putting the earlier log manifests back after the nodes have stopped. The control applies the documented workaround.
Expected: `pindb archive verify` succeeds.
Got: "the manifest is an earlier version".
Cause: only the bucket name and prefix identify a copy. By its objects, this one equals an original with a rolled-back
manifest, so a fix needs another input, such as an option, which this case must then supply.
"""

import subprocess

from bucket import Bucket
from harness import BINARY, Cluster, Verdict, require_condition, run_case, start_cluster, wait_until


def verify_archive(cluster: Cluster) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [BINARY, "archive", "verify", "--config=.pindb/config/node-1.toml"],
        check=False,
        cwd=cluster.directory,
        env=cluster.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=60,
    )


def check_case() -> Verdict:
    with start_cluster(options=["--set", "log.segment_interval_ms=300"]) as cluster:
        bucket = Bucket(cluster)
        cluster.call_method("Ledger/a", "appendValue", 0).require_success()
        log_manifests = bucket.read_objects("logs/")
        progress_records = bucket.read_objects("epochs/logs/")
        cluster.call_method("Ledger/a", "appendValue", 1).require_success()
        wait_until(lambda: bucket.read_objects("epochs/logs/") != progress_records, "a new progress record", 40)
        for node_id in cluster.nodes:
            cluster.kill_node(node_id)
        for key, body in log_manifests.items():
            bucket.send_request("PUT", key, body)
        result = verify_archive(cluster)
        for key in bucket.list_keys("epochs/") + bucket.list_keys("versions/"):
            bucket.send_request("DELETE", key)
        control = verify_archive(cluster)
    require_condition(control.returncode == 0, f"the control failed: {control.stdout[:400]}")
    return Verdict(result.returncode == 0, f"verify exited with {result.returncode}: {result.stdout[:400]}")


if __name__ == "__main__":
    run_case(check_case)

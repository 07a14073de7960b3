"""`pindb cluster fork` should take a complete copy from a sync tool that deletes nothing.

Input: the bucket is copied twice to one prefix, more than two retention windows apart, and the nodes stop before the second copy.
The control has only the second copy.
Expected: the fork succeeds.
Got: "the copy lacks the segment with batch N".
Cause: `reconcile_log` cannot tell the gap behind the first copy's expired segments from segments that the tool has missed.
"""

import time

from bucket import SHORT_RETENTION_OPTIONS, Bucket
from harness import Cluster, Verdict, require_condition, run_case, start_cluster


def write_entries(cluster: Cluster, duration_s: float) -> None:
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        cluster.call_method("Ledger/a", "appendValue", 1).require_success()
        time.sleep(0.05)


def copy_objects(bucket: Bucket, prefix: str) -> None:
    for key, body in bucket.read_objects("source/").items():
        bucket.send_request("PUT", prefix + key.removeprefix("source"), body)


def fork_copy(cluster: Cluster, prefix: str) -> tuple[int, str]:
    options = ["--bucket=pindb", f"--prefix={prefix}", f"--output-directory={prefix}"]
    return cluster.run_command("cluster", "fork", *options, reads_bucket=True)


def check_case() -> Verdict:
    settings = ["object_store.prefix=source", "cluster.group_partitions_per_host=2"]
    with start_cluster(options=[*SHORT_RETENTION_OPTIONS, *(f"--set={setting}" for setting in settings)]) as cluster:
        bucket = Bucket(cluster)
        write_entries(cluster, 3)
        copy_objects(bucket, "synced")
        write_entries(cluster, 20)
        for node_id in cluster.nodes:
            cluster.kill_node(node_id)
        for prefix in ("synced", "control"):
            copy_objects(bucket, prefix)
        exit_code, output = fork_copy(cluster, "control")
        require_condition(exit_code == 0, f"the fork of the control failed: {output}")
        exit_code, output = fork_copy(cluster, "synced")
        return Verdict(exit_code == 0, f"the fork exited with {exit_code}: {output[-200:]}")


if __name__ == "__main__":
    run_case(check_case)

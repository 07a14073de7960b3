"""A backup that exits with 0 must hold every commit that was acknowledged before it began.

Input: a write is acknowledged while the object store fails. All nodes are killed, the store recovers, and
`pindb cluster backup` runs. In the control, the nodes have restarted.
Expected: the backup has the write, or fails.
Got: a warning and exit code 0, without the write.
Cause: crashed nodes look like destroyed ones, whose bucket the command accepts.
"""

import json
import signal
import socket

from bucket import Bucket
from harness import BINARY, Cluster, Verdict, require_condition, retry_request, run_case, start_cluster


def start_second_store(cluster: Cluster) -> str:
    """Start an object store with the credentials of the cluster's own, and return its URL."""
    config = Bucket(cluster).config
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config.update(data_directory="backup-store", listen=f"127.0.0.1:{listener.getsockname()[1]}")
    (cluster.directory / "store.toml").write_text("".join(f"{key} = {json.dumps(config[key])}\n" for key in config))
    cluster.start_process([BINARY, "object-store", "--config", "store.toml"], "store.log")
    url = f"http://{config['listen']}"
    retry_request(lambda: cluster.send_request("GET", "/_healthz", target=url)).require_success()
    return url


def create_backup(cluster: Cluster, endpoint: str, prefix: str) -> tuple[int, bool]:
    """Return the exit code, and whether the backup has both entities."""
    options = [f"--endpoint={endpoint}", "--bucket=pindb", f"--prefix={prefix}"]
    exit_code, output = cluster.run_command("cluster", "backup", *options, reads_bucket=True)
    return exit_code, "Verified 2 entities" in output


def check_case() -> Verdict:
    with start_cluster(options=["--set", "log.segment_interval_ms=500"]) as cluster:
        endpoint = start_second_store(cluster)
        cluster.call_method("Ledger/site:site-1:a", "appendValue", 1).require_success()
        cluster.execute_sql("Ledger/site:site-1:b", "SELECT 1").require_success()
        cluster.set_faults("/object-store", error_fraction=1)
        cluster.call_method("Ledger/site:site-1:b", "appendValue", 2).require_success()
        for node_id in cluster.nodes:
            cluster.signal_node(node_id, signal.SIGSTOP)
        for node_id in cluster.nodes:
            cluster.kill_node(node_id)
        cluster.set_faults("/object-store")
        exit_code, has_write = create_backup(cluster, endpoint, "backup")
        for node_id in cluster.nodes:
            cluster.restart_node(node_id)
        retry_request(lambda: cluster.execute_sql("Ledger/a", "SELECT 1"), 40).require_success()
        control = create_backup(cluster, endpoint, "control")
    require_condition(control == (0, True), f"the control's exit_code and has_write are {control}")
    return Verdict(exit_code != 0 or has_write, f"{exit_code=}, {has_write=}")


if __name__ == "__main__":
    run_case(check_case)

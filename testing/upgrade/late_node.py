#!/usr/bin/env python3
"""A node of the previous release that is still starting while the last node is upgraded must exit without serving."""

import argparse
import shutil
import signal
import time
from pathlib import Path

from cluster import Cluster, print_progress, require_condition, retry_request, start_cluster, wait_until
from rolling_upgrade import CURRENT_VERSION, PREVIOUS_VERSION

ATTEMPT_COUNT = 5
SQL_PATH = "/v1/entities/Ledger/late/sql"


def pause_before_registration(cluster: Cluster, previous: Path) -> bool:
    """Start node-2 with `previous`, and pause it after its check of the bucket's identity. Return whether in time."""
    node = cluster.nodes[1]
    data_directory, log_length = cluster.directory / node.node_id, len(cluster.read_log(node))
    shutil.rmtree(data_directory)
    cluster.start_node(node, previous)
    assert node.process
    while node.is_running() and not (data_directory / "identity.json").exists():
        time.sleep(0.0002)
    node.process.send_signal(signal.SIGSTOP)
    return "the node has started" not in cluster.read_log(node)[log_length:]


def check_late_node(cluster: Cluster, previous: Path, current: Path) -> None:
    late_node, last_node = cluster.nodes[1], cluster.nodes[-1]
    for node in cluster.nodes[:-1]:
        cluster.restart_node(node, current)
    # The control: once it has registered, such a node holds the version back, and serves.
    cluster.stop_nodes([late_node])
    shutil.rmtree(cluster.directory / late_node.node_id)
    cluster.start_node(late_node, previous)
    cluster.wait_until_ready(late_node)
    cluster.restart_node(last_node, current)
    control = {"statements": [{"sql": "CREATE TABLE control (value)"}]}
    retry_request(lambda: cluster.send_request(late_node.port, "POST", SQL_PATH, control, "a"), "SQL").require_success()
    time.sleep(4)
    require_condition(cluster.read_protocol_versions() == {PREVIOUS_VERSION}, "the version rose beside node-2")
    cluster.restart_node(last_node, previous)
    cluster.restart_node(late_node, current)
    for _ in range(ATTEMPT_COUNT):
        cluster.stop_nodes([late_node])
        if pause_before_registration(cluster, previous):
            break
        cluster.stop_nodes([late_node], is_crash=True)
        cluster.start_node(late_node, current)
        cluster.wait_until_ready(late_node)
    else:
        require_condition(False, f"node-2 registered before its pause in all {ATTEMPT_COUNT} attempts")

    def has_version(version: int) -> bool:
        metrics = cluster.send_request(last_node.port, "GET", "/metrics").body.decode()
        return f"pindb_cluster_protocol_version {version}" in metrics.splitlines()

    require_condition(has_version(PREVIOUS_VERSION), "the protocol version rose before the last upgrade")
    cluster.restart_node(last_node, current)
    wait_until(lambda: has_version(CURRENT_VERSION), "the new protocol version")
    assert late_node.process
    late_node.process.send_signal(signal.SIGCONT)
    acknowledged_count = 0
    body = {"statements": [{"sql": "CREATE TABLE IF NOT EXISTS late (value)"}, {"sql": "INSERT INTO late VALUES (1)"}]}
    cluster.send_request(last_node.port, "POST", SQL_PATH, {"statements": body["statements"][:1]}).require_success()

    def has_exited() -> bool:
        nonlocal acknowledged_count
        acknowledged_count += cluster.send_request(late_node.port, "POST", SQL_PATH, body).status == 200
        return not late_node.is_running()

    wait_until(has_exited, "node-2 to exit")
    query = {"statements": [{"sql": "SELECT count(*) FROM late"}]}
    rows = cluster.send_with_retries("POST", SQL_PATH, query).require_success()["results"][0]["rows"]
    require_condition(rows == [[acknowledged_count]], f"node-2 acknowledged {acknowledged_count} writes, got {rows}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_binary", type=Path)
    parser.add_argument("current_binary", type=Path)
    arguments = parser.parse_args()
    previous, current = arguments.previous_binary.resolve(), arguments.current_binary.resolve()
    with start_cluster(previous, store_binary=current, settings=[]) as cluster:
        check_late_node(cluster, previous, current)
    print_progress("the late node has exited")


if __name__ == "__main__":
    main()

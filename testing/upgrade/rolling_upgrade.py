#!/usr/bin/env python3
"""Upgrades a cluster from the previous release node by node under load, as docs/upgrades.md describes."""

import argparse
from pathlib import Path

from cluster import Cluster, Node, print_progress, require_condition, start_cluster, wait_until
from upgrade_workload import LEDGER_NAMES, SITE_PREFIXES, UnfinishedCall, Workload, format_path, generate_value

PREVIOUS_VERSION, CURRENT_VERSION = 4, 5
# Each release then also reads the other's layers, and compacts them.
SETTINGS = ["log.segment_interval_ms=1000", "archive.checkpoint_segment_count=3", "cluster.saturation_percent=100"]


def fail_over(workload: Workload, failed: Node) -> None:
    """Kill `failed` while it owns an unfinished durable call, a busy entity and one that it has imported."""
    cluster = workload.cluster
    names = [f"site:{failed.site}:{suffix}" for suffix in ("unfinished", "ledger-0", generate_value())]
    paths = [format_path(name) for name in names]
    for path in paths:
        cluster.send_with_retries("PUT", f"{path}/pin", {"node": failed.node_id}).require_success()
    wait_until(lambda: all(cluster.get_owner(path) is failed for path in paths), f"the moves to {failed.node_id}")
    workload.import_database(names[-1])
    workload.wait_for_operations(f"moved entities to {failed.node_id}")
    cluster.stop_nodes([failed], is_crash=True)
    wait_until(lambda: all(cluster.get_owner(path) is not failed for path in paths), "the failover")
    workload.check_entity(names[-1], [])
    workload.wait_for_operations(f"other nodes have taken over from the killed {failed.node_id}")
    for path in paths:
        cluster.send_with_retries("DELETE", f"{path}/pin").require_success()
    cluster.start_node(failed, failed.binary)
    cluster.wait_until_ready(failed)


def upgrade_cluster(cluster: Cluster, previous: Path, current: Path) -> None:
    workload, nodes = Workload(cluster), cluster.nodes
    for name in LEDGER_NAMES:
        workload.append_value(name, "first")
    unfinished_calls = [UnfinishedCall(workload, f"{prefix}unfinished") for prefix in SITE_PREFIXES]

    def switch_binary(node: Node, binary: Path) -> None:
        versions = cluster.read_protocol_versions()
        require_condition(versions == {PREVIOUS_VERSION}, f"the mixed cluster has the protocol versions {versions}")
        cluster.restart_node(node, binary)
        workload.wait_for_operations(f"{'upgraded' if binary == current else 'rolled back'} {node.node_id}")
        for call in unfinished_calls:
            call.check_listed_alarm()

    operations = [
        workload.append_with_key,
        workload.append_without_key,
        workload.read_with_key,
        workload.read_unwritten_name,
        workload.schedule_alarm,
        workload.call_durable_method,
        workload.delete_entity,
        workload.retry_earlier_call,
    ]
    with workload.run_clients(operations):
        workload.import_database("imported")
        workload.wait_for_operations("started the previous release")
        # In each of the next two failovers, only nodes of the other release can recover the log and take over.
        switch_binary(nodes[0], current)
        fail_over(workload, nodes[0])
        for node in nodes[1:5]:
            switch_binary(node, current)
        fail_over(workload, nodes[5])
        switch_binary(nodes[0], previous)
        cluster.verify_archive(previous)
        switch_binary(nodes[5], current)
        switch_binary(nodes[0], current)
        wait_until(lambda: cluster.read_protocol_versions() == {CURRENT_VERSION}, "the new protocol version")
        fail_over(workload, nodes[1])
        cluster.stop_nodes(nodes[:1])
        cluster.require_refused_start(nodes[0], previous, "upgrade pindb")
        cluster.start_node(nodes[0], current)
        cluster.wait_until_ready(nodes[0])
        workload.wait_for_operations("the previous release no longer starts")

    # After this restart, every entity comes from the archive and the relays.
    cluster.stop_nodes(nodes, is_crash=True)
    for node in nodes:
        cluster.start_node(node, current)
    cluster.wait_until_ready(*nodes)
    for call in unfinished_calls:
        call.finish_call()
    workload.check_record()
    cluster.stop_nodes(nodes)
    cluster.verify_archive(current)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_binary", type=Path)
    parser.add_argument("current_binary", type=Path)
    arguments = parser.parse_args()
    previous, current = arguments.previous_binary.resolve(), arguments.current_binary.resolve()
    with start_cluster(previous, store_binary=current, settings=SETTINGS) as cluster:
        upgrade_cluster(cluster, previous, current)
    print_progress("the rolling upgrade has passed")


if __name__ == "__main__":
    main()

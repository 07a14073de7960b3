#!/usr/bin/env python3
"""Upgrades a cluster of an earlier release after a crash of every node, and after a shutdown (docs/upgrades.md)."""

import argparse
import time
from pathlib import Path

from cluster import Cluster, print_progress, require_condition, start_cluster, wait_until
from rolling_upgrade import CURRENT_VERSION, PREVIOUS_VERSION
from upgrade_workload import LEDGER_NAMES, UnfinishedCall, Workload

# No segment is due during the test, so a crash leaves all writes since a node's last shutdown only on the relays.
SETTINGS = ["log.segment_interval_ms=120000"]


def upgrade_cluster(cluster: Cluster, earlier: Path, current: Path, is_crash: bool) -> None:
    workload, nodes = Workload(cluster), cluster.nodes
    for name in LEDGER_NAMES:
        workload.append_value(name, "first")
    # The first release reports no protocol version, and has no durable methods.
    earlier_versions = cluster.read_protocol_versions()
    has_durable_methods, is_previous_release = bool(earlier_versions), PREVIOUS_VERSION in earlier_versions
    operations = [workload.append_with_key, workload.append_without_key, workload.schedule_alarm]
    operations += [workload.call_durable_method] if has_durable_methods else []
    operations += [workload.read_unwritten_name, workload.delete_entity] if max(earlier_versions, default=1) >= 3 else []
    unfinished_calls = [UnfinishedCall(workload, "unfinished")] if has_durable_methods else []
    with workload.run_clients(operations):
        workload.import_database("imported")
        workload.wait_for_operations("started the earlier release")
        cluster.stop_nodes(nodes[:1])
        if not is_previous_release:
            cluster.require_refused_start(nodes[0], current, "Stop every node")
        cluster.start_node(nodes[0], earlier)
        cluster.wait_until_ready(nodes[0])
        workload.wait_for_operations("a node of the earlier release has started again")

    unarchived_bytes = sum(cluster.read_gauges("pindb_log_unarchived_bytes"))
    require_condition(unarchived_bytes > 0, "expected an unarchived tail, but every log is archived")
    print_progress(f"stopping every node with {unarchived_bytes} unarchived bytes")
    cluster.stop_nodes(nodes, is_crash)
    start_time = time.monotonic()
    # After a crash of all nodes, a recovery waits for every relay (R7). After a shutdown, one node can stay away.
    started_nodes = nodes if is_crash else nodes[:-1]
    for node in started_nodes:
        cluster.start_node(node, current)
    cluster.wait_until_ready(*started_nodes)
    print_progress(f"this build is ready after {time.monotonic() - start_time:.1f} s")
    operations = [*operations, workload.read_unwritten_name, workload.delete_entity, workload.retry_earlier_call]
    with workload.run_clients(operations):
        if not is_crash:
            workload.wait_for_operations("the last node's registration still has the earlier version")
            versions = cluster.read_protocol_versions()
            require_condition(versions == {PREVIOUS_VERSION}, f"the cluster has the protocol versions {versions}")
            if not is_previous_release:
                cluster.require_refused_start(nodes[-1], earlier, "upgrade pindb")
            cluster.start_node(nodes[-1], current)
            cluster.wait_until_ready(nodes[-1])
        wait_until(lambda: cluster.read_protocol_versions() == {CURRENT_VERSION}, "the new protocol version")
        workload.wait_for_operations("the protocol version has risen")
    for call in unfinished_calls:
        call.check_listed_alarm()
        call.finish_call()
    workload.check_record()
    cluster.stop_nodes(nodes)
    cluster.verify_archive(current)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier_binary", type=Path)
    parser.add_argument("current_binary", type=Path)
    arguments = parser.parse_args()
    earlier, current = arguments.earlier_binary.resolve(), arguments.current_binary.resolve()
    for is_crash in (True, False):
        with start_cluster(earlier, store_binary=current, settings=SETTINGS) as cluster:
            upgrade_cluster(cluster, earlier, current, is_crash)
        print_progress(f"the upgrade after a {'crash' if is_crash else 'shutdown'} has passed")


if __name__ == "__main__":
    main()

"""Faults and procedures that involve a whole site or every node. They are generators, as in faults.py."""

import re
import secrets
import signal
import subprocess
import time

from client import Client
from faults import Fault, FaultFunction, Victims
from local_cluster import OBJECT_STORE, LocalCluster, wait_until
from record import Event
from workload import write_to_all_ledgers

START_REFUSAL_TIMEOUT_SECONDS = 10


def list_site_nodes(cluster: LocalCluster, member: str) -> list[str]:
    return [node for node in cluster.nodes if cluster.processes[node]["site"] == cluster.processes[member]["site"]]


def kill_nodes(cluster: LocalCluster, nodes: list[str]) -> Fault:
    """Every Ledger must be served again while `nodes` are still down and the load goes on."""
    cluster.stop_processes(nodes)
    write_to_all_ledgers(cluster.target, cluster.recorder, excluded_nodes=nodes)
    yield []
    cluster.start_processes(nodes)


def kill_site(cluster: LocalCluster, victims: Victims) -> Fault:
    return kill_nodes(cluster, list_site_nodes(cluster, victims.owner))


def partition_site(cluster: LocalCluster, victims: Victims) -> Fault:
    nodes = list_site_nodes(cluster, victims.owner)
    cluster.set_node_faults(nodes, blocked_nodes=[node for node in cluster.nodes if node not in nodes])
    write_to_all_ledgers(cluster.target, cluster.recorder, excluded_nodes=nodes)
    yield nodes
    cluster.set_node_faults(nodes)


def restart_nodes_in_turn(cluster: LocalCluster) -> None:
    for node in cluster.nodes:
        cluster.stop_processes([node], signal.SIGTERM)
        cluster.start_processes([node])
        wait_until(cluster.are_nodes_ready, f"/readyz after the restart of {node}")


def start_with_retired_secret(cluster: LocalCluster, node: str, configuration: str) -> None:
    path = cluster.directory / "retired.toml"
    path.write_text(configuration)
    cluster.stop_processes([node], signal.SIGTERM)
    event = Event("retired_secret_start", start=time.monotonic())
    try:
        command = [str(cluster.binary), "node", f"--config={path}"]
        process = subprocess.run(
            command, capture_output=True, text=True, check=False, timeout=START_REFUSAL_TIMEOUT_SECONDS
        )
        event.result, event.message = process.returncode, process.stderr[-500:]
    except subprocess.TimeoutExpired as error:
        event.message = str(error)
    cluster.recorder.add_event(event)
    cluster.start_processes([node])


def rotate_cluster_secret(cluster: LocalCluster, victims: Victims) -> Fault:
    """Follows docs/security.md."""
    old_configuration = cluster.get_config_path(victims.owner).read_text()
    old, new = re.findall(r'(?m)^cluster_secret = "(.*)"', old_configuration)[0], secrets.token_hex(32)
    for primary, secondary in [(old, new), (new, old), (new, "")]:
        lines = f'cluster_secret = "{primary}"\nsecondary_cluster_secret = "{secondary}"\n'
        for path in map(cluster.get_config_path, cluster.nodes):
            path.write_text(re.sub(r"(?m)(^(secondary_)?cluster_secret = .*\n)+", lines, path.read_text()))
        restart_nodes_in_turn(cluster)
    start_with_retired_secret(cluster, victims.owner, old_configuration)
    yield []


def upgrade_after_crash(cluster: LocalCluster, victims: Victims) -> Fault:
    metrics = Client(cluster.target, cluster.recorder).send_request(
        Event("metrics", node=victims.owner), "GET", "/metrics"
    )
    cluster.stop_processes([OBJECT_STORE, *cluster.nodes])
    sizes, metrics.result = re.findall(rb"(?m)^pindb_log_unarchived_bytes (\S+)", metrics.result or b""), None
    print(f"{victims.owner} was killed with {sum(map(float, sizes)):.0f} unarchived bytes", flush=True)
    cluster.install_next_binary()
    cluster.recorder.add_event(Event("upgrade", end=time.monotonic()))
    cluster.start_processes([OBJECT_STORE, *cluster.nodes])
    yield []


def upgrade_nodes_in_turn(cluster: LocalCluster, _victims: Victims) -> Fault:
    cluster.install_next_binary()
    restart_nodes_in_turn(cluster)
    cluster.recorder.add_event(Event("upgrade", end=time.monotonic()))
    yield []


CLUSTER_FAULTS: dict[str, FaultFunction] = {
    fault.__name__: fault for fault in (kill_site, partition_site, rotate_cluster_secret)
}
UPGRADES: dict[str, FaultFunction] = {fault.__name__: fault for fault in (upgrade_after_crash, upgrade_nodes_in_turn)}

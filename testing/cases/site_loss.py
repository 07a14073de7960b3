"""Destroys site a, which has the owner and three relays, and recovers the entity in site b as docs/placement.md says."""

import re
import signal
import time
from functools import partial

from harness import start_cluster, wait_until

ENTITY = "Ledger/site:a:x"
LOCAL_IDS = ["node-1", "node-2", "node-3", "node-4"]


def list_lost_values(fault: str, remote_count: int = 2) -> list[str]:
    """Writes "before", applies `fault`, writes "after" and destroys site a. Returns the acknowledged values that are lost."""
    nodes = zip("aaaab" + "b" * remote_count, ["host", "relay", "relay", "relay", "host"] + ["relay"] * remote_count)
    topology = 'sites = ["a", "b"]\nround_trip_ms = [[0, 0], [0, 0]]\n'
    topology += "".join(f'[[node]]\nsite = "{site}"\nroles = ["{role}"]\n' for site, role in nodes)
    remote_ids = [f"node-{6 + index}" for index in range(remote_count)]
    with start_cluster(topology=topology) as cluster:
        wait_until(lambda: len(cluster.get_location(ENTITY)["relays"]) == 5, "five relays", 40)
        wait_until(lambda: set(remote_ids) <= set(cluster.get_location(ENTITY)["relays"]), "the remote relays", 40)
        cluster.call_method(ENTITY, "appendValue", "before").require_success()
        if fault == "partition":
            for node_id in LOCAL_IDS:
                cluster.set_faults(f"/nodes/{node_id}", blocked_nodes=["node-5", *remote_ids])
        elif fault in ("SIGTERM", "SIGKILL"):
            for node_id in remote_ids:
                cluster.signal_node(node_id, signal.Signals[fault])
            wait_until(lambda: not set(remote_ids) & set(cluster.get_location(ENTITY)["relays"]), "the ensemble change")
        cluster.call_method(ENTITY, "appendValue", "after").require_success()
        time.sleep(1)
        for node_id in LOCAL_IDS:
            cluster.signal_node(node_id, signal.SIGSTOP)
        for node_id in LOCAL_IDS:
            cluster.kill_node(node_id)
        if fault in ("SIGTERM", "SIGKILL"):
            for node_id in remote_ids:
                if node_id not in cluster.list_exited_nodes():
                    cluster.kill_node(node_id)
                cluster.restart_node(node_id)

        def remove_node(node_id: str) -> bool:
            return cluster.send_request("DELETE", f"/v1/nodes/{node_id}", target="node-5").status == 200

        for node_id in LOCAL_IDS:
            wait_until(partial(remove_node, node_id), "a removal", 40)

        def accept_losses() -> bool:
            response = cluster.send_request("GET", "/v1/recoveries", target="node-5")
            log_ids = re.findall(r'"log_id": ?"(\w+)"', response.body.decode())
            for log_id in log_ids:
                cluster.send_request("POST", f"/v1/recoveries/{log_id}/accept-loss", target="node-5")
            return response.status == 200 and not log_ids

        wait_until(accept_losses, "the recoveries", 40)
        return ["before", "after"][cluster.get_archived_sequence() :]

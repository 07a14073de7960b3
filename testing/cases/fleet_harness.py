"""A cluster with several nodes in each site, and helpers for its faults, routes and ensembles."""

import contextlib
import json
import os
import re
import signal
import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import start_cluster, wait_until

COUNTER_SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) {
    return this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?) RETURNING rowid", value).one().rowid;
  }
  countValues() { return this.ctx.storage.sql.exec("SELECT count(*) AS n FROM entries").one().n; }
}
"""


def build_topology(site_roles, get_round_trip_ms=lambda left, right: 4 + 6 * abs(left - right)):
    """`site_roles` maps each site to its nodes: a count, or a string of b (both roles), h (host) and r (relay)."""
    sites = list(site_roles)
    indexes = range(len(sites))
    matrix = [[0 if left == right else get_round_trip_ms(left, right) for right in indexes] for left in indexes]
    text = f"sites = {json.dumps(sites)}\nround_trip_ms = {json.dumps(matrix)}\n"
    for site, nodes in site_roles.items():
        for letter in "b" * nodes if isinstance(nodes, int) else nodes:
            roles = {"b": ["host", "relay"], "h": ["host"], "r": ["relay"]}[letter]
            text += f'[[node]]\nsite = "{site}"\nroles = {json.dumps(roles)}\n'
    return text


class Fleet:
    def __init__(self, cluster):
        self.cluster, self.nodes = cluster, cluster.nodes
        self.executor = ThreadPoolExecutor(64)

    def get_site(self, node_id):
        return self.nodes[node_id]["site"]

    def list_site_nodes(self, site):
        return [node_id for node_id in self.nodes if self.get_site(node_id) == site]

    def is_running(self, node_id):
        return self.cluster.read_process_fields(node_id)[:1] not in ([], ["Z"])

    def set_node_faults(self, faults_by_node):
        """Replace the faults of each node in `faults_by_node`, all at about the same time."""
        for node_id, faults in faults_by_node.items():
            path = self.cluster.directory / f".pindb/faults/{node_id}.json"
            path.with_suffix(".new").write_text(json.dumps(faults))
            os.rename(path.with_suffix(".new"), path)
        reload = lambda node_id: self.cluster.send_request("POST", "/simulation/reload", target=node_id, timeout_s=30)
        stopped = [n for n in faults_by_node if self.cluster.read_process_fields(n)[:1] == ["T"]]
        for node_id in stopped:
            self.executor.submit(reload, node_id)
        list(self.executor.map(reload, [n for n in faults_by_node if n not in stopped and self.is_running(n)]))

    def get_status(self, target):
        return self.cluster.send_request("GET", "/v1/status", target=target, timeout_s=5).json

    def get_nodes(self, target):
        response = self.cluster.send_request("GET", "/v1/nodes", target=target, timeout_s=5)
        return {node["id"]: node for node in response.json.get("nodes", [])}

    def get_owners(self, target, site=None):
        """Return the owner of each partition of the group of `site`, by its first hash."""
        path = "/v1/routes" + (f"?site={site}" if site else "")
        routes = self.cluster.send_request("GET", path, target=target, timeout_s=5).json
        node_ids = {node["url"]: node_id for node_id, node in self.nodes.items()}
        return {
            first_hash: None if owner is None else node_ids[routes["urls"][owner]]
            for first_hash, owner, _ in routes.get("partitions", [])
        }

    def count_relay_sites(self, node):
        return Counter(map(self.get_site, node["relays"]))

    def read_log(self, node_id):
        paths = [self.cluster.directory / f".pindb/logs/{node_id}.log", self.cluster.directory / f"{node_id}.log"]
        return "".join(path.read_text(errors="replace") for path in paths if path.exists())

    def add_node(self, site):
        """Start a new node in `site`, with the settings of the site's first node."""
        template_id, node_id = self.list_site_nodes(site)[0], f"node-{len(self.nodes) + 1}"
        config = (self.cluster.directory / f".pindb/config/{template_id}.toml").read_text()
        config = re.sub(rf"\b{template_id}\b", node_id, config)
        with contextlib.ExitStack() as stack:
            listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
            ports = [listener.getsockname()[1] for listener in listeners]
        for key, port in zip(["listen", "peer_listen", "public_listen"], ports):
            config = re.sub(rf'(?m)^{key} = ".*"', f'{key} = "127.0.0.1:{port}"', config)
        config = re.sub(r"(?ms)^roles = \[.*?\]", 'roles = ["host", "relay"]', config)
        path = self.cluster.directory / f".pindb/config/{node_id}.toml"
        path.write_text(config)
        template_command = self.nodes[template_id]["command"]
        command = [str(path) if part.endswith(f"/{template_id}.toml") else part for part in template_command]
        process = self.cluster.start_process(command, f"{node_id}.log")
        self.nodes[node_id] = {
            "id": node_id, "site": site, "roles": ["host", "relay"], "url": f"http://127.0.0.1:{ports[0]}",
            "command": command, "pid": process.pid,
            "data_directory": str(self.cluster.directory / f".pindb/data/{node_id}"),
        }
        return node_id

    def kill_nodes(self, node_ids, signal_number=signal.SIGKILL):
        for node_id in node_ids:
            with contextlib.suppress(ProcessLookupError):
                self.cluster.signal_node(node_id, signal_number)
        for node_id in node_ids:
            has_exited = lambda: self.cluster.read_process_fields(node_id)[17:18] in ([], ["1"])
            wait_until(has_exited, f"{node_id} to exit", 60)


@contextlib.contextmanager
def start_fleet(site_roles, options=(), source=COUNTER_SOURCE, **topology_options):
    with start_cluster(source, options=options, topology=build_topology(site_roles, **topology_options)) as cluster:
        yield Fleet(cluster)

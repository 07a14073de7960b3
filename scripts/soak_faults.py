"""Faults for a local cluster, each of which ends by itself."""

import json
import os
import select
import signal
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

FAULT_SECONDS = 8
READY_TIMEOUT_SECONDS = 120
# These nodes are never killed, so a leak accumulates in them.
PERMANENT_NODE_COUNT = 2
FAULT_KINDS = ["kill", "pause", "isolate", "store"]
STORE_FAULTS = {"latency_ms": 100, "latency_p99_ms": 1000, "error_fraction": 0.1, "lost_response_fraction": 0.05}


def send_request(cluster: dict[str, Any], url: str, method: str = "GET", body: object = None) -> bytes:
    content = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, content, headers, method=method)
    with urllib.request.urlopen(request, timeout=60) as response:
        return bytes(response.read())


class FaultInjector:
    def __init__(self, cluster: dict[str, Any], log_directory: Path) -> None:
        self.cluster, self.log_directory = cluster, log_directory
        self.fault_count = 0
        self.restarted_processes: list[subprocess.Popen[bytes]] = []
        # Unlike a process id, a descriptor cannot come to name another process.
        self.pidfds: dict[str, int] = {node["id"]: os.pidfd_open(node["pid"]) for node in cluster["nodes"]}

    def run_next_fault(self) -> None:
        """Returns once every node is ready again."""
        round_index, kind_index = divmod(self.fault_count, len(FAULT_KINDS))
        kind = FAULT_KINDS[kind_index]
        nodes = self.cluster["nodes"][PERMANENT_NODE_COUNT if kind == "kill" else 0 :]
        node = nodes[(round_index + kind_index) % len(nodes)]
        if kind == "kill":
            self.restart_node(node)
        elif kind == "pause":
            self.pause_node(node)
        elif kind == "isolate":
            self.apply_faults(f"nodes/{node['id']}", {"isolated": True})
        else:
            self.apply_faults("object-store", STORE_FAULTS)
        self.fault_count += 1
        self.wait_until_ready()

    def restart_node(self, node: dict[str, Any]) -> None:
        pidfd = self.pidfds[node["id"]]
        signal.pidfd_send_signal(pidfd, signal.SIGKILL)
        select.select([pidfd], [], [])
        os.close(pidfd)
        time.sleep(FAULT_SECONDS)
        with (self.log_directory / f"{node['id']}.log").open("ab") as log:
            process = subprocess.Popen(node["command"], stdout=log, stderr=log)
        self.restarted_processes.append(process)
        node["pid"], self.pidfds[node["id"]] = process.pid, os.pidfd_open(process.pid)

    def pause_node(self, node: dict[str, Any]) -> None:
        signal.pidfd_send_signal(self.pidfds[node["id"]], signal.SIGSTOP)
        try:
            time.sleep(FAULT_SECONDS)
        finally:
            signal.pidfd_send_signal(self.pidfds[node["id"]], signal.SIGCONT)

    def apply_faults(self, path: str, faults: object) -> None:
        url = f"{self.cluster['fault_url']}/{path}"
        send_request(self.cluster, url, "PUT", faults)
        time.sleep(FAULT_SECONDS)
        send_request(self.cluster, url, "PUT", {})

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        for node in self.cluster["nodes"]:
            while True:
                try:
                    send_request(self.cluster, f"{node['url']}/readyz")
                    break
                except OSError as error:
                    if time.monotonic() > deadline:
                        raise TimeoutError(f"{node['id']} is not ready after {READY_TIMEOUT_SECONDS} s") from error
                    time.sleep(0.2)

    def stop_restarted_nodes(self) -> None:
        for process in self.restarted_processes:
            process.kill()
            process.wait()

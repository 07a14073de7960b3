"""Starts `pindb dev`, and controls its processes, disks and fault endpoint."""

import json
import os
import select
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from client import Target
from record import Recorder

OBJECT_STORE = "object-store"


def wait_until(is_done: Callable[[], bool], description: str, timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.2)


class LocalCluster:
    def __init__(self, binary: Path, directory: Path, settings: list[str], site_count: int, recorder: Recorder) -> None:
        self.binary, self.directory, self.recorder = binary, directory, recorder
        directory.mkdir()
        self._children: list[subprocess.Popen[bytes]] = []
        command = [str(binary), "dev", "--port=0", "--site-rtt-ms=4", f"--data-directory={directory}"]
        command += [f"--sites={site_count}", *(f"--set={setting}" for setting in settings)]
        self._spawn_process(command, directory / "dev.log")
        cluster_file, supervisor = directory / "cluster.json", self._children[0]
        try:
            wait_until(lambda: cluster_file.exists() or supervisor.poll() is not None, str(cluster_file))
            description = json.loads(cluster_file.read_text())
        except OSError as error:
            self.close()
            raise RuntimeError(f"pindb dev did not start: {(directory / 'dev.log').read_text()}") from error
        self.target = Target({node["id"]: node["url"] for node in description["nodes"]}, description["token"], binary)
        self.nodes = list(self.target.urls)
        self.processes = {node["id"]: node for node in description["nodes"]} | {
            OBJECT_STORE: description["object_store"]
        }
        # A pidfd cannot signal an unrelated process that reuses the pid.
        self._pidfds = {name: os.pidfd_open(process["pid"]) for name, process in self.processes.items()}
        self._fault_url = description["fault_url"]

    def _spawn_process(self, command: list[str], log_path: Path) -> int:
        with log_path.open("ab") as log:
            # The child inherits Python's ignored SIGXFSZ, so a write past RLIMIT_FSIZE fails instead of killing it.
            self._children.append(
                subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, restore_signals=False)
            )
        return self._children[-1].pid

    def start_processes(self, names: list[str]) -> None:
        for name in names:
            process = self.processes[name]
            process["pid"] = self._spawn_process(process["command"], self.directory / "logs" / f"{name}.log")
            os.close(self._pidfds[name])
            self._pidfds[name] = os.pidfd_open(process["pid"])

    def send_signal(self, names: list[str], signal_number: int) -> None:
        for name in names:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfds[name], signal_number)

    def has_exited(self, name: str) -> bool:
        poller = select.poll()
        poller.register(self._pidfds[name], select.POLLIN)
        return bool(poller.poll(0))

    def stop_processes(self, names: list[str], signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(names, signal_number)
        wait_until(lambda: all(map(self.has_exited, names)), f"the exit of {names}")

    def get_data_directory(self, node: str) -> Path:
        return Path(self.processes[node]["data_directory"])

    def get_config_path(self, node: str) -> Path:
        return self.directory / "config" / f"{node}.toml"

    def install_next_binary(self) -> None:
        """Processes that start from now on run the file that has the binary's name and the suffix `.next`."""
        self.binary.with_suffix(".next").replace(self.binary)

    def are_nodes_ready(self) -> bool:
        try:
            for url in self.target.urls.values():
                self.send_request("GET", f"{url}/readyz")
        except OSError:
            return False
        return True

    def send_request(self, method: str, url: str, body: Any = None) -> Any:
        headers = {"Authorization": f"Bearer {self.target.token}", "Content-Type": "application/json"}
        request = urllib.request.Request(
            url, None if body is None else json.dumps(body).encode(), headers, method=method
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=35) as response:
            return json.load(response) if "json" in response.headers.get("Content-Type", "") else None

    def set_node_faults(self, nodes: list[str], **faults: Any) -> None:
        for node in nodes:
            self.send_request("PUT", f"{self._fault_url}/nodes/{node}", faults)

    def set_object_store_faults(self, **faults: Any) -> None:
        self.send_request("PUT", f"{self._fault_url}/object-store", faults)

    def close(self) -> None:
        """Kills every process. The children of `pindb dev` end with it."""
        for child in self._children:
            child.kill()
            child.wait()

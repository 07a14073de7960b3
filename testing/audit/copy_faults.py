"""An operator's mistakes with a copy of the bucket that was not forked (C1, C2). Generators, as in faults.py."""

import hashlib
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from bursts import count_lost_logs
from client import Client, Target
from faults import BUSIEST_ENTITY, Fault, FaultFunction, Victims
from ledger_workload import LEDGER_NAMES, execute_sql, format_insert
from local_cluster import OBJECT_STORE, LocalCluster, wait_until
from record import Event

REFUSAL_TIMEOUT_SECONDS = 30
SETTLING_SECONDS = 8
COEXISTENCE_SECONDS = 15
# Enough to open logs and to recover those of the original nodes.
CLONE_COUNT = 5


def find_free_address() -> str:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


def replace_settings(configuration: str, **values: str) -> str:
    for key, value in values.items():
        configuration = re.sub(rf"(?m)^{key} = .*", f'{key} = "{value}"', configuration)
    return configuration


class BucketCopy:
    """A second object store with a snapshot of the bucket, and the nodes that run on it."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster, self.directory, self.address = cluster, cluster.directory / "copy", find_free_address()
        self.processes: list[subprocess.Popen[bytes]] = []

    def get_log_path(self, name: str) -> Path:
        return self.cluster.directory / "logs" / f"copy-{name}.log"

    def start_process(self, name: str, subcommand: str, **settings: str) -> subprocess.Popen[bytes]:
        path = self.directory / f"{name}.toml"
        path.write_text(replace_settings(self.cluster.get_config_path(name).read_text(), **settings))
        with self.get_log_path(name).open("wb") as log:
            command = [str(self.cluster.binary), subcommand, f"--config={path}"]
            self.processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.processes[-1]

    def start_store(self) -> None:
        """The store replaces files and never changes one, so hard links make a snapshot."""
        source, destination = self.cluster.directory / "data" / OBJECT_STORE, self.directory / OBJECT_STORE
        destination.mkdir(parents=True)
        self.cluster.send_signal([OBJECT_STORE], signal.SIGSTOP)
        try:
            subprocess.run(["cp", "--archive", "--link", source / "objects", destination], check=True)
        finally:
            self.cluster.send_signal([OBJECT_STORE], signal.SIGCONT)
        self.start_process(OBJECT_STORE, "object-store", listen=self.address, data_directory=str(destination))

    def start_node(self, node: str, data_directory: Path, listen: str) -> subprocess.Popen[bytes]:
        addresses = {"listen": listen, "peer_listen": find_free_address(), "endpoint": f"http://{self.address}"}
        paths = {"data_directory": str(data_directory), "fault_file": str(self.directory / "faults.json")}
        return self.start_process(node, "node", **paths, **addresses)

    def start_clones(self, addresses: dict[str, str]) -> list[subprocess.Popen[bytes]]:
        clones = [self.start_node(node, self.directory / node, address) for node, address in addresses.items()]
        log_paths = list(map(self.get_log_path, addresses))
        wait_until(lambda: all("node has started" in path.read_text() for path in log_paths), "the clones' start")
        return clones

    def prepare_clone_directories(self, addresses: dict[str, str]) -> None:
        """Only the first start with a data directory looks for the original nodes, so they are paused during it."""
        self.cluster.send_signal(self.cluster.nodes, signal.SIGSTOP)
        try:
            for clone in self.start_clones(addresses):
                clone.kill()
                clone.wait()
        finally:
            self.cluster.send_signal(self.cluster.nodes, signal.SIGCONT)
        time.sleep(SETTLING_SECONDS)
        wait_until(self.cluster.are_nodes_ready, "/readyz after the pause of all nodes")

    def expect_refusal(self, node: str, data_directory: Path) -> Event:
        event = Event("copy_start", id=node, start=time.monotonic())
        process = self.start_node(node, data_directory, find_free_address())
        with suppress(subprocess.TimeoutExpired):
            event.result = process.wait(REFUSAL_TIMEOUT_SECONDS)
        process.kill()
        process.wait()
        event.message = self.get_log_path(node).read_text()[-700:]
        return self.cluster.recorder.add_event(event)


@contextmanager
def copy_bucket(cluster: LocalCluster) -> Iterator[BucketCopy]:
    copy = BucketCopy(cluster)
    try:
        copy.start_store()
        yield copy
    finally:
        for process in copy.processes:
            process.kill()
            process.wait()
        shutil.rmtree(copy.directory)


def hash_durable_files(data_directory: Path) -> dict[str, str]:
    paths = [*data_directory.glob("*.json"), *data_directory.glob("relay/*")]
    return {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


def start_clones_on_bucket_copy(cluster: LocalCluster, victims: Victims) -> Fault:
    """A clone has the id and the secret of a running node."""
    client = Client(cluster.target, cluster.recorder)
    with copy_bucket(cluster) as copy:
        copy.expect_refusal(victims.owner, copy.directory / "empty")
        # The owner's relays stay original, so its clone finds enough of them to seal its log.
        others = [node for node in cluster.nodes if node not in (victims.owner, *victims.relays)]
        addresses = {node: find_free_address() for node in [victims.owner, *others, *victims.relays][:CLONE_COUNT]}
        copy.prepare_clone_directories(addresses)
        lost_logs_before = count_lost_logs(client)
        clones = copy.start_clones(addresses)
        urls = {f"clone-{node}": f"http://{address}" for node, address in addresses.items()}
        clone_client = Client(Target(urls, cluster.target.token, cluster.binary), cluster.recorder)
        deadline = time.monotonic() + COEXISTENCE_SECONDS
        while time.monotonic() < deadline:
            for clone, name in zip(urls, LEDGER_NAMES, strict=False):
                event = Event("clone_write", f"Ledger/{name}", cluster.recorder.create_id(), clone)
                execute_sql(clone_client, event, "/sql", [format_insert(f"{event.id}.clone")], timeout_ms=300)
                # An answer from the copy says nothing about the original.
                event.rows, event.sequence = [], None
        result = {
            "running_clone_count": sum(clone.poll() is None for clone in clones),
            "exited_nodes": list(filter(cluster.has_exited, cluster.nodes)),
            "lost_logs": [lost_logs_before, count_lost_logs(client)],
        }
        cluster.recorder.add_event(Event("coexistence", BUSIEST_ENTITY, result=result))
        yield []


def restart_relay_on_bucket_copy(cluster: LocalCluster, victims: Victims) -> Fault:
    """The copy lacks the relay's last boot id, so the relay must exit and keep its files."""
    relay = victims.relays[0]
    directory = cluster.get_data_directory(relay)
    with copy_bucket(cluster) as copy:
        cluster.stop_processes([relay])
        cluster.start_processes([relay])
        wait_until(cluster.are_nodes_ready, f"/readyz after the restart of {relay}")
        time.sleep(3)
        cluster.stop_processes([relay])
        hashes_before = hash_durable_files(directory)
        event = copy.expect_refusal(relay, directory)
        event.arguments = [hashes_before, hash_durable_files(directory)]
    cluster.start_processes([relay])
    yield []


COPY_FAULTS: dict[str, FaultFunction] = {
    fault.__name__: fault for fault in (start_clones_on_bucket_copy, restart_relay_on_bucket_copy)
}

"""Starts one machine's processes of a cluster on separate machines, for compare-builds and endurance."""

import argparse
import contextlib
import functools
import http.server
import json
import os
import shlex
import shutil
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

STORE_FAULTS = {"latency_ms": 40, "latency_p99_ms": 200}
START_DELAY_SECONDS, STEP_TIMEOUT_SECONDS = 3, 1800


def wait_until(predicate: Callable[[], object], description: str, timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ValueError):
            if predicate():
                return
        time.sleep(0.5)
    raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class SilentHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, format: str, *arguments: object) -> None:
        pass


@contextlib.contextmanager
def serve_progress(options: argparse.Namespace) -> Iterator[None]:
    options.progress_directory = options.data_directory / "run-progress"
    shutil.rmtree(options.progress_directory, ignore_errors=True)
    options.progress_directory.mkdir(parents=True)
    handler = functools.partial(SilentHandler, directory=options.progress_directory)
    with http.server.ThreadingHTTPServer(("0.0.0.0", options.port), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield
        time.sleep(START_DELAY_SECONDS)  # The other machines read the last step.
        server.shutdown()


class Run:
    """One machine's part in one run."""

    def __init__(self, options: argparse.Namespace, index: int, build: str, cleanup: contextlib.ExitStack) -> None:
        self.options, self.index, self.build, self.cleanup = options, index, build, cleanup
        self.binary, *self.node_arguments = shlex.split(build)
        self.node_settings: dict[str, object] = {}
        self.secret = options.secret_file.read_text().strip()
        # Each run has its own ports, so that it cannot reach a process of the previous one.
        self.http_port, self.peer_port, self.store_port = (options.port + 3 * index + offset for offset in (1, 2, 3))
        self.directory: Path = options.data_directory / "run"
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir(parents=True)
        cleanup.callback(shutil.rmtree, self.directory, ignore_errors=True)

    def get_output_path(self, name: str) -> Path:
        return Path(self.options.output_directory, f"{self.index}-{name}")

    def start_process(self, log_name: str, command: Sequence[object]) -> subprocess.Popen[bytes]:
        urls = ",".join(f"http://{host}:{self.http_port}" for host in self.options.hosts)
        environment = {**os.environ, "PINDB_TOKEN": self.secret, "PINDB_URL": urls}
        with open(self.get_output_path(f"{log_name}.log"), "a") as log:
            process = subprocess.Popen(
                list(map(str, command)), env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def write_config(self, settings: Mapping[str, object]) -> Path:
        path = self.directory / "config.toml"
        path.touch(mode=0o600)
        path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        return path

    def send_request(self, host: str, port: int, path: str, method: str = "GET", body: object = None) -> bytes:
        headers = {"Authorization": f"Bearer {self.secret}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://{host}:{port}{path}", data, headers, method=method)
        with urllib.request.urlopen(request, timeout=5) as response:
            return bytes(response.read())

    def wait_until_ready(self, host: str) -> None:
        wait_until(lambda: self.send_request(host, self.http_port, "/readyz"), f"{host} to be ready")

    def publish_progress(self, step: str, start_time: float = 0) -> None:
        Path(self.options.progress_directory, f"{self.index}-{step}").write_text(str(start_time))

    def wait_for_progress(self, step: str) -> float:
        """Returns the Unix time at which the warm-up begins, or 0 if the run has failed before that."""
        read = functools.partial(self.send_request, self.options.generator, self.options.port, f"/{self.index}-{step}")
        wait_until(read, f"the generator's step '{step}'", STEP_TIMEOUT_SECONDS + self.options.warmup)
        return float(read())

    def start_store(self) -> None:
        settings = {
            "data_directory": str(self.directory / "objects"),
            "listen": f"0.0.0.0:{self.store_port}",
            "access_key_id": "benchmark",
            "secret_access_key": self.secret,
            "fault_token": self.secret,
        }
        self.start_process("store", [self.binary, "object-store", "--config", self.write_config(settings)])
        wait_until(lambda: self.set_store_faults(STORE_FAULTS) is not None, "the object store")

    def set_store_faults(self, faults: Mapping[str, int]) -> bytes:
        return self.send_request("127.0.0.1", self.store_port, "/_faults", "PUT", faults)

    def get_store_settings(self) -> dict[str, object]:
        return {
            "object_store.endpoint": f"http://{self.options.store}:{self.store_port}",
            "object_store.bucket": "pindb",
            "object_store.access_key_id": "benchmark",
            "object_store.secret_access_key": self.secret,
        }

    def start_node(self) -> subprocess.Popen[bytes]:
        options = self.options
        settings = {
            "node.id": options.name,
            "node.site": f"site-{options.hosts.index(options.name) // options.hosts_per_site}",
            "node.data_directory": str(self.directory / "node"),
            "node.listen": f"0.0.0.0:{self.http_port}",
            "node.peer_listen": f"0.0.0.0:{self.peer_port}",
            "node.advertise_host": options.name,
            "security.cluster_secret": self.secret,
            "security.admin_token": self.secret,
            "security.client_tls": "never",
            **self.get_store_settings(),
            "cluster.initial_hosts": len(options.hosts),
            **self.node_settings,
        }
        command = [self.binary, "node", "--config", self.write_config(settings), *self.node_arguments]
        return self.start_process("node", command)

    def drop_packets(self, cleanup: contextlib.ExitStack) -> None:
        """Keeps the kernel from telling clients and peers that the node's sockets have closed."""
        ports = f"{self.http_port}-{self.store_port}"
        for direction in ("sport", "dport"):
            rule = ["ipproto", "tcp", direction, ports, "blackhole"]
            subprocess.run(["ip", "rule", "add", *rule], check=True)
            cleanup.callback(subprocess.run, ["ip", "rule", "delete", *rule])

    def deploy_application(self, directory: str) -> None:
        deployment = [self.binary, "deploy", directory]
        wait_until(lambda: self.start_process("deploy", deployment).wait() == 0, "the deployment")
        for host in self.options.hosts:
            self.wait_until_ready(host)

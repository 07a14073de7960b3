"""A cluster of `pindb node` processes on one machine, in which each node has its own binary."""

import contextlib
import http.client
import json
import random
import shutil
import socket
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

SITE_COUNT = 3
NODE_COUNT = 6
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "upgrade-test", "AWS_SECRET_ACCESS_KEY": "upgrade-test-secret"}
START_TIME = time.monotonic()


class CheckError(Exception):
    """The cluster has broken a promise."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise CheckError(message)


def print_progress(message: str) -> None:
    print(f"[{time.monotonic() - START_TIME:5.1f}s] {message}", flush=True)


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        require_condition(time.monotonic() < deadline, f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.05)


@dataclass
class Response:
    """`status` is 0 after a connection error."""

    status: int
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body) if self.body.startswith(b"{") else {}

    @property
    def outcome(self) -> str:
        return "applied" if self.status == 200 else str(self.json.get("error", {}).get("outcome", "unknown"))

    @property
    def is_retryable(self) -> bool:
        return self.status in (0, 429, 503, 504)

    def require_success(self) -> Any:
        require_condition(self.status == 200, f"expected status 200, got {self}")
        return self.json


def retry_request(send_request: Callable[[], Response], description: str) -> Response:
    """Return the first response that is not retryable, which must come within a minute."""
    deadline = time.monotonic() + 60
    while (response := send_request()).is_retryable:
        require_condition(time.monotonic() < deadline, f"{description} still fails after 60 s: {response}")
        time.sleep(0.05)
    return response


@dataclass
class Node:
    node_id: str
    site: str
    port: int
    peer_port: int
    binary: Path
    process: subprocess.Popen[bytes] | None = None

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None


@dataclass
class Cluster:
    """Nodes `node-1` to `node-3` and `node-4` to `node-6` are in `site-1` to `site-3`."""

    directory: Path
    cleanup: contextlib.ExitStack
    settings: Sequence[str]
    nodes: list[Node] = field(default_factory=list)
    token: str = ""

    def reserve_port(self) -> int:
        """The socket stays bound without listening, so that no other process gets the port during a restart."""
        reservation = self.cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return int(reservation.getsockname()[1])

    def start_process(self, command: Sequence[str | Path], log_name: str) -> subprocess.Popen[bytes]:
        with open(self.directory / log_name, "ab") as log:
            process = subprocess.Popen(
                command, cwd=self.directory, env=CREDENTIALS, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def run_command(self, binary: Path, *arguments: str | Path) -> str:
        environment = {**CREDENTIALS, "HOME": str(self.directory)}
        if self.token:
            environment |= {"PINDB_TOKEN": self.token, "PINDB_URL": f"http://127.0.0.1:{self.nodes[0].port}"}
        process = subprocess.run(
            [binary, *arguments], cwd=self.directory, env=environment, capture_output=True, timeout=120, check=False
        )
        output = (process.stdout + process.stderr).decode()
        require_condition(process.returncode == 0, f"{binary} {arguments} exited with {process.returncode}: {output}")
        return output

    def create_bucket(self, store_binary: Path, binary: Path) -> None:
        port = self.reserve_port()
        (self.directory / "store.toml").write_text(
            f'data_directory = "store"\nlisten = "127.0.0.1:{port}"\nbucket = "pindb"\n'
            f'access_key_id = "{CREDENTIALS["AWS_ACCESS_KEY_ID"]}"\n'
            f'secret_access_key = "{CREDENTIALS["AWS_SECRET_ACCESS_KEY"]}"\n'
        )
        self.start_process([store_binary, "object-store", "--config", "store.toml"], "store.log")
        wait_until(lambda: self.send_request(port, "GET", "/_healthz").status == 200, "the object store")
        options = ["--bucket=pindb", f"--endpoint=http://127.0.0.1:{port}", f"--hosts={NODE_COUNT}"]
        self.run_command(binary, "cluster", "init", *options, f"--sites={SITE_COUNT}")
        self.token = (self.directory / "pindb-cluster/admin-token").read_text().strip()

    def add_node(self, binary: Path) -> None:
        index = len(self.nodes)
        site = f"site-{index % SITE_COUNT + 1}"
        node = Node(f"node-{index + 1}", site, self.reserve_port(), self.reserve_port(), binary)
        config = tomllib.loads((self.directory / "pindb-cluster/node.toml").read_text())
        config.setdefault("node", {}).update(
            id=node.node_id,
            site=site,
            listen=f"127.0.0.1:{node.port}",
            peer_listen=f"127.0.0.1:{node.peer_port}",
            data_directory=str(self.directory / node.node_id),
            io_threads=2,
        )
        config.setdefault("host", {}).update(worker_threads=2, cache_mib=256)
        lines = [f"{table}.{name} = {json.dumps(value)}\n" for table in config for name, value in config[table].items()]
        (self.directory / f"{node.node_id}.toml").write_text("".join(lines))
        self.nodes.append(node)
        self.start_node(node, binary)

    def start_node(self, node: Node, binary: Path) -> None:
        settings = [f"--set={setting}" for setting in self.settings]
        command: list[str | Path] = [binary, "node", f"--config={node.node_id}.toml", *settings]
        node.binary, node.process = binary, self.start_process(command, f"{node.node_id}.log")

    def stop_nodes(self, nodes: Sequence[Node], is_crash: bool = False) -> None:
        processes = [node.process for node in nodes if node.process]
        for process in processes:
            process.kill() if is_crash else process.terminate()
        for process in processes:
            exit_code = process.wait(90)
            require_condition(is_crash or exit_code == 0, f"a node exited with {exit_code} after SIGTERM")

    def wait_until_ready(self, *nodes: Node) -> None:
        def is_ready(node: Node) -> bool:
            require_condition(node.is_running(), f"{node.node_id} has exited: {self.read_log(node)[-600:]}")
            return self.send_request(node.port, "GET", "/readyz").status == 200

        wait_until(lambda: all(map(is_ready, nodes)), f"{[node.node_id for node in nodes]} to be ready")

    def restart_node(self, node: Node, binary: Path) -> None:
        self.stop_nodes([node])
        self.start_node(node, binary)
        self.wait_until_ready(node)

    def require_refused_start(self, node: Node, binary: Path, expected_error: str) -> None:
        """`node` must be stopped."""
        log_length = len(self.read_log(node))
        self.start_node(node, binary)
        wait_until(lambda: not node.is_running(), f"{binary} to exit on {node.node_id}")
        output = self.read_log(node)[log_length:]
        require_condition(expected_error in output, f"expected the error {expected_error!r}, got {output[-600:]}")

    def read_log(self, node: Node) -> str:
        return (self.directory / f"{node.node_id}.log").read_text(errors="replace")

    def check_logs(self) -> None:
        """A node that drops a peer's message may still serve, so only its log shows the incompatibility."""
        for node in self.nodes:
            for line in self.read_log(node).splitlines():
                is_failure = any(text in line for text in ("panicked", "cannot decode", "malformed", "not supported"))
                require_condition(not is_failure, f"{node.node_id} has logged: {line}")

    def read_gauges(self, name: str) -> list[int]:
        """Return the value of the gauge `name` on each running node."""
        metrics = b"".join(self.send_request(node.port, "GET", "/metrics").body for node in self.nodes)
        return [int(line.split()[-1]) for line in metrics.decode().splitlines() if line.startswith(name)]

    def read_protocol_versions(self) -> set[int]:
        """Return the cluster's protocol version, as each running node reports it."""
        return set(self.read_gauges("pindb_cluster_protocol_version"))

    def verify_archive(self, binary: Path) -> None:
        self.run_command(binary, "archive", "verify", "--config=node-1.toml")

    def send_request(
        self, port: int, method: str, path: str, body: Any = None, key: str | None = None, timeout_ms: int = 20_000
    ) -> Response:
        """`body` is sent as JSON unless it is bytes."""
        headers = {"Authorization": f"Bearer {self.token}", "Pindb-Timeout-Ms": str(timeout_ms)}
        if key:
            headers["Idempotency-Key"] = key
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
            try:
                connection.request(method, path, payload, headers)
                response = connection.getresponse()
                return Response(response.status, response.read())
            except (OSError, http.client.HTTPException) as error:
                return Response(0, repr(error).encode())

    def send_to_any_node(self, method: str, path: str, body: Any = None, key: str | None = None) -> Response:
        node = random.choice([node for node in self.nodes if node.is_running()] or self.nodes)
        return self.send_request(node.port, method, path, body, key)

    def send_with_retries(self, method: str, path: str, body: Any = None, key: str | None = None) -> Response:
        return retry_request(lambda: self.send_to_any_node(method, path, body, key), f"{method} {path}")

    def get_owner(self, entity_path: str) -> Node:
        owner_id = self.send_with_retries("GET", f"{entity_path}/location").require_success()["owner"]
        return next(node for node in self.nodes if node.node_id == owner_id)

    def list_entities(self, node: Node, name_prefix: str = "") -> Mapping[str, Any]:
        """Return the entries of the listing that `node` collects from all hosts, by name."""
        path = f"/v1/entities?class=Ledger&prefix={name_prefix}&limit=10000"
        response = retry_request(lambda: self.send_request(node.port, "GET", path), f"the listing of {node.node_id}")
        page = response.require_success()
        require_condition(page["next_cursor"] is None, "the listing has more than one page")
        return {entity["name"]: entity for entity in page["entities"]}


@contextlib.contextmanager
def start_cluster(binary: Path, store_binary: Path, settings: Sequence[str]) -> Iterator[Cluster]:
    """Start every node with `binary`, and deploy the application. After a failure, the logs stay in target/upgrade."""
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="pindb-upgrade-")))
        cluster = Cluster(directory, cleanup, settings)
        try:
            cluster.create_bucket(store_binary, binary)
            for _ in range(NODE_COUNT):
                cluster.add_node(binary)
            wait_until(lambda: cluster.send_request(cluster.nodes[0].port, "GET", "/v1/status").status == 200, "node-1")
            application = shutil.copytree(Path(__file__).parent / "application", directory / "application")
            cluster.run_command(binary, "deploy", application)
            cluster.wait_until_ready(*cluster.nodes)
            yield cluster
            cluster.check_logs()
        except BaseException:
            log_directory = Path("target/upgrade") / directory.name
            log_directory.mkdir(parents=True)
            for path in directory.glob("*.log"):
                shutil.copy(path, log_directory)
            print_progress(f"the logs are in {log_directory}")
            raise

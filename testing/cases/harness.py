"""Cluster fixture, clients and runner for the pass/fail cases. Requires Linux and Python 3.11.

A case exits 0 (PASS) if pindb is correct, 1 (FAIL) if its invariant is violated, and 2 (BROKEN) if a precondition or a
control failed, so that the invariant was not tested. Its last line of output is the observation.
The binary is $PINDB_BINARY, by default target/release/pindb relative to the working directory.
"""

import contextlib
import http.client
import json
import os
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, NoReturn
from urllib.parse import urlsplit

BINARY = str(Path(os.environ.get("PINDB_BINARY", "target/release/pindb")).resolve())
LABELS = ["PASS", "FAIL", "BROKEN"]  # Indexed by exit code.
CASE_TIMEOUT_S = 150
PREPARED_DIRECTORY = Path("target/cases").resolve()  # Written by scripts/test-cases.
SERIAL_MARKER = "# run: serial"  # A case with this line is slow, or generates or measures load, and runs alone.
MAX_HOST_RSS_MIB = 1536  # The 1 GiB target for a host, plus a 50% margin.
MANIFEST = 'main = "index.js"\n'
IMPORTS = 'import { Entity } from "pindb:runtime";\nimport { DurableObject } from "cloudflare:workers";\n'
LEDGER_SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
}
"""
SELECT_ENTRIES = "SELECT value FROM entries ORDER BY rowid"


class Verdict(NamedTuple):
    is_correct: bool
    observation: str


class PreconditionError(Exception):
    """The case did not reach the state that it tests."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise PreconditionError(message)


def poll_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    """Return whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 20) -> None:
    require_condition(poll_until(predicate, timeout_s), f"timed out after {timeout_s} s waiting for {description}")


class Response:
    """An HTTP response. `status` is 0 after a connection error or a client-side timeout."""

    def __init__(self, status: int, body: bytes) -> None:
        self.status, self.body = status, body
        self.json: dict[str, Any] = json.loads(body) if body.startswith(b"{") else {}
        self.result: Any = self.json.get("result")
        self.error: dict[str, Any] = self.json.get("error", {})
        self.outcome: str = "applied" if status == 200 else self.error.get("outcome", "unknown")
        self.message: str = self.error.get("message", "").partition("\n")[0][:120]

    def __repr__(self) -> str:
        if self.error:
            return f"{self.status} {self.error.get('code')}/{self.outcome}"
        return str(self.status or "no response")

    def require_success(self) -> "Response":
        require_condition(self.status == 200, f"expected status 200, got {self.status} {self.body[:200]!r}")
        return self

    def get_result_or_error(self) -> Any:
        return self.result if self.status == 200 else f"{self.status} {self.message}"

    def matches_effect(self, is_stored: bool) -> bool:
        """Return whether 200 has its write and not_applied has none. Timeouts and server errors never match."""
        is_answered = 200 <= self.status < 500
        return is_answered and (self.outcome == "unknown" or is_stored == (self.status == 200))


def read_response(connection: http.client.HTTPConnection) -> Response:
    """Read the response to `start_request` or `start_call`, and close `connection`."""
    with contextlib.closing(connection):
        try:
            response = connection.getresponse()
            return Response(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error).encode())


class Cluster:
    """A local cluster. An `entity` parameter is "Class/name". A `target` is a node id or a URL."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.description: dict[str, Any] = {}
        self.nodes: dict[str, Any] = {}
        self.processes: list[subprocess.Popen[bytes]] = []
        # No variable is inherited, so PINDB_URL or a proxy setting cannot redirect a command to another cluster.
        self.environment = {"HOME": str(directory), "TERM": "dumb"}

    def start_process(self, command: Sequence[str], log_name: str, **options: Any) -> subprocess.Popen[bytes]:
        """Start `command`, which is killed with the cluster. `options` go to `subprocess.Popen`."""
        with open(self.directory / log_name, "ab") as log_file:
            options = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file, **options}
            self.processes.append(subprocess.Popen(command, cwd=self.directory, env=self.environment, **options))
        return self.processes[-1]

    def run_command(self, *arguments: str, stdin: str = "", reads_bucket: bool = False) -> tuple[int, str]:
        """Run the CLI with `arguments` against this cluster, and return (exit_code, stdout and stderr)."""
        target_option = "--config=.pindb/config/node-1.toml" if reads_bucket else "--cluster-file=.pindb"
        process = subprocess.run(
            [BINARY, *arguments, target_option],
            input=stdin,
            check=False,
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=45,
        )
        return process.returncode, (process.stdout + process.stderr).strip()

    def get_archived_sequence(self) -> int:
        """Return the highest sequence that `pindb archive list` prints, or 0."""
        exit_code, output = self.run_command("archive", "list", reads_bucket=True)
        require_condition(exit_code == 0, f"archive list exited with {exit_code}: {output}")
        return max((json.loads(line)["sequence"] for line in output.splitlines() if line.startswith("{")), default=0)

    def write_application(self, directory_name: str, source: str, manifest: str = MANIFEST) -> None:
        (self.directory / directory_name).mkdir(exist_ok=True)
        (self.directory / directory_name / "pindb.toml").write_text(manifest)
        (self.directory / directory_name / "index.js").write_text(IMPORTS + source)

    def deploy_source(self, source: str, manifest: str = MANIFEST) -> tuple[int, str]:
        self.write_application("deployment", source, manifest)
        return self.run_command("deploy", "deployment")

    def start_request(
        self,
        method: str,
        path: str,
        body: Any = None,
        target: str = "node-1",
        headers: Mapping[str, str] | None = None,
        timeout_s: float = 15,
    ) -> http.client.HTTPConnection:
        """Send a request without reading its response. `body` is sent as JSON unless it is bytes."""
        url = self.nodes[target]["url"] if target in self.nodes else target
        connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s + 3)
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        default_headers = {
            "Authorization": f"Bearer {self.description['token']}",
            "Pindb-Timeout-Ms": str(round(timeout_s * 1000)),
        }
        try:
            connection.request(method, path, payload, {**default_headers, **(headers or {})})
        except OSError:
            connection.close()  # read_response then returns status 0.
        return connection

    def send_request(self, method: str, path: str, body: Any = None, **options: Any) -> Response:
        return read_response(self.start_request(method, path, body, **options))

    def start_call(self, entity: str, method: str, *arguments: Any, **options: Any) -> http.client.HTTPConnection:
        return self.start_request("POST", f"/v1/entities/{entity}/call/{method}", arguments, **options)

    def call_method(self, entity: str, method: str, *arguments: Any, **options: Any) -> Response:
        return read_response(self.start_call(entity, method, *arguments, **options))

    def execute_sql(self, entity: str, *statements: str, **options: Any) -> Response:
        body = {"statements": [{"sql": sql} for sql in statements]}
        return self.send_request("POST", f"/v1/entities/{entity}/sql", body, **options)

    def query_column(self, entity: str, sql: str, **options: Any) -> list[Any]:
        """Return the first column of `sql`, which must succeed."""
        response = self.execute_sql(entity, sql, **options).require_success()
        return [row[0] for row in response.json["results"][0]["rows"]]

    def get_location(self, entity: str, target: str = "node-1") -> dict[str, Any]:
        path = f"/v1/entities/{entity}/location"
        return retry_request(lambda: self.send_request("GET", path, target=target, timeout_s=3)).require_success().json

    def move_entity(self, entity: str, node_id: str) -> None:
        self.send_request("PUT", f"/v1/entities/{entity}/pin", {"node": node_id}, timeout_s=60).require_success()
        wait_until(lambda: self.get_location(entity)["owner"] == node_id, f"the move of {entity} to {node_id}", 40)

    def set_faults(self, path: str, **faults: Any) -> None:
        self.send_request("PUT", path, faults, target=self.description["fault_url"]).require_success()

    def read_process_fields(self, node_id: str) -> list[str]:
        """Return the fields of the node's proc_pid_stat(5) from `state` on, or [] if it has been reaped."""
        try:
            return Path(f"/proc/{self.nodes[node_id]['pid']}/stat").read_text().rpartition(") ")[2].split()
        except OSError:
            return []

    def list_exited_nodes(self) -> list[str]:
        return [node_id for node_id in self.nodes if self.read_process_fields(node_id)[:1] in ([], ["Z"])]

    def get_cpu_seconds(self, node_id: str) -> float:
        return sum(map(int, self.read_process_fields(node_id)[11:13])) / os.sysconf("SC_CLK_TCK")

    def get_rss_mib(self, node_id: str) -> int:
        fields = self.read_process_fields(node_id)
        return int(fields[21]) * resource.getpagesize() // 2**20 if fields else 0

    def signal_node(self, node_id: str, signal_number: int) -> None:
        """Signal the node, unless it has exited and a process outside this cluster has reused its id."""
        process_id = self.nodes[node_id]["pid"]
        with contextlib.suppress(FileNotFoundError):
            paths = os.readlink(f"/proc/{process_id}/cwd") + Path(f"/proc/{process_id}/cmdline").read_text()
            if str(self.directory) not in paths:
                raise ProcessLookupError(f"process {process_id} is no longer {node_id}")
        os.kill(process_id, signal_number)

    def kill_node(self, node_id: str) -> None:
        self.signal_node(node_id, signal.SIGKILL)
        # The node's sockets and file locks are released when its thread count, field 17, falls to 1.
        wait_until(lambda: self.read_process_fields(node_id)[17:18] in ([], ["1"]), f"{node_id} to exit")

    def restart_node(self, node_id: str) -> None:
        self.nodes[node_id]["pid"] = self.start_process(self.nodes[node_id]["command"], f"{node_id}.log").pid

    def kill_processes(self) -> None:
        """Kill each started process and its children. A stopped parent cannot reap, so no child id is reused."""
        for process in self.processes:
            if process.poll() is None:
                process.send_signal(signal.SIGSTOP)
                for process_directory in Path("/proc").iterdir():
                    with contextlib.suppress(OSError, ValueError, IndexError):
                        parent_id = int((process_directory / "stat").read_text().rpartition(") ")[2].split()[1])
                        if parent_id == process.pid:
                            os.kill(int(process_directory.name), signal.SIGKILL)
                process.kill()
                process.wait()
        time.sleep(0.2)  # Lets the killed children finish their last writes before the directory is removed.


def retry_request(send_request: Callable[[], Response], timeout_s: float = 20) -> Response:
    """Repeat `send_request` until status 200 or `timeout_s`, and return the last response."""
    deadline = time.monotonic() + timeout_s
    while (response := send_request()).status != 200 and time.monotonic() < deadline:
        time.sleep(0.02)
    return response


@contextlib.contextmanager
def start_cluster(
    source: str = LEDGER_SOURCE,
    node_count: int = 4,
    options: Sequence[str] = (),
    topology: str | None = None,
    core_count: int | None = None,
) -> Iterator[Cluster]:
    """Run `pindb dev` with `options` in a temporary directory, pinned to `core_count` cores if that is set.

    The main module is IMPORTS + `source`. Without `topology`, node-N is alone in site-N, so it owns the entities whose
    names start with "site:site-N:".
    """
    cores = sorted(os.sched_getaffinity(0), reverse=True)[:core_count]
    with tempfile.TemporaryDirectory(prefix="pindb-case-", ignore_cleanup_errors=True) as directory_name:
        cluster = Cluster(Path(directory_name))
        cluster.write_application("application", source)
        command = [BINARY, "dev", "application", "--port", "0", *options]
        if topology:
            (cluster.directory / "topology.toml").write_text(topology)
            command += ["--topology", "topology.toml"]
        else:
            command += ["--nodes", str(node_count), "--sites", str(node_count)]
        try:
            process = cluster.start_process(command, "dev.log", preexec_fn=lambda: os.sched_setaffinity(0, cores))
            cluster_file = cluster.directory / ".pindb/cluster.json"
            poll_until(lambda: cluster_file.exists() or process.poll() is not None, 30)
            log_tail = (cluster.directory / "dev.log").read_text()[-400:]
            require_condition(cluster_file.exists(), f"pindb dev did not start: {log_tail}")
            cluster.description = json.loads(cluster_file.read_text())
            cluster.nodes = {node["id"]: node for node in cluster.description["nodes"]}
            yield cluster
        finally:
            cluster.kill_processes()


class WebSocketClient:
    """A WebSocket to `entity` through node-1, for unfragmented frames of at most 125 bytes."""

    TEXT, CLOSE = 1, 8

    def __init__(self, cluster: Cluster, entity: str, extra_headers: str = "") -> None:
        url = urlsplit(cluster.nodes["node-1"]["url"])
        self.socket = socket.create_connection((url.hostname, url.port), timeout=10)
        self.socket.sendall(
            f"GET /v1/entities/{entity}/websocket HTTP/1.1\r\nHost: {url.netloc}\r\n"
            f"Authorization: Bearer {cluster.description['token']}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\n{extra_headers}\r\n".encode()
        )
        self.reader = self.socket.makefile("rb")
        status_line = self.reader.readline()
        require_condition(b" 101 " in status_line, f"expected status 101, got {status_line!r}")
        self.headers = http.client.parse_headers(self.reader)

    def send_frame(self, opcode: int, payload: bytes) -> None:
        self.socket.sendall(bytes([0x80 | opcode, 0x80 | len(payload), 0, 0, 0, 0]) + payload)

    def read_frame(self) -> tuple[int, bytes]:
        """Return (opcode, payload)."""
        first_byte, length = self.reader.read(2)
        return first_byte & 0x0F, self.reader.read(length)


def run_case(check_case: Callable[[], Verdict]) -> NoReturn:
    """Run `check_case`, print its observation, and exit with 0, 1 or 2."""

    def raise_interruption(signal_number: int, _frame: object) -> NoReturn:
        raise PreconditionError(f"interrupted by {signal.Signals(signal_number).name} ({CASE_TIMEOUT_S=})")

    for signal_number in (signal.SIGALRM, signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, raise_interruption)
    signal.alarm(CASE_TIMEOUT_S)
    try:
        max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        is_correct, observation = check_case()
        exit_code = 0 if is_correct else 1
    except Exception as error:  # noqa: BLE001  Any error makes the case BROKEN.
        traceback.print_exc()
        exit_code, observation = 2, f"{type(error).__name__}: {error}"
    print(f"{LABELS[exit_code]}: {' '.join(observation.split())}", flush=True)
    sys.exit(exit_code)

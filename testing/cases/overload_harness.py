"""An open-loop HTTP/2 load generator, a latency probe and CPU pinning for the overload cases."""

import collections
import contextlib
import http.client
import multiprocessing
import os
import random
import re
import select
import signal
import socket
import struct
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import harness

SOURCE = """
export class Flight extends Entity {
  static migrations = ["CREATE TABLE holds (seat INTEGER PRIMARY KEY, hold_count INTEGER)"];
  holdSeat(seat) {
    this.ctx.storage.sql.exec(
      "INSERT INTO holds VALUES (?, 1) ON CONFLICT (seat) DO UPDATE SET hold_count = hold_count + 1", seat % 50);
    return seat;
  }
  priceAndHoldSeat(iterationCount) {
    let fare = 0;
    for (let index = 0; index < iterationCount; index++) fare += index % 7;
    return this.holdSeat(fare);
  }
  countHolds() { return this.ctx.storage.sql.exec("SELECT total(hold_count) AS n FROM holds").one().n; }
  getDocument(byteCount) { return "x".repeat(byteCount); }
}
export class Probe extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
}
"""
DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
MAX_WINDOW_BYTES = 2**31 - 1
ERROR_PATTERN = re.compile(rb'"code":"(\w+)"')


INITIAL_CORES = sorted(os.sched_getaffinity(0))


def list_cores() -> list[int]:
    """Return the cores of $OVERLOAD_CORES (comma-separated), or else those permitted at the process's start."""
    if text := os.environ.get("OVERLOAD_CORES"):
        return [int(core) for core in text.split(",")]
    return INITIAL_CORES


def pin_process(process_id: int, cores: Sequence[int]) -> None:
    for _ in range(2):  # The second pass covers threads that were created during the first.
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


@contextlib.contextmanager
def start_pinned_cluster(
    owner_core_count: int, source: str = SOURCE, node_count: int = 4, options: Sequence[str] = ()
) -> Iterator[harness.Cluster]:
    """Start nodes that are sized for `owner_core_count` cores. node-1 gets that many, and the other servers three."""
    cores = list_cores()
    harness.require_condition(len(cores) >= owner_core_count + 5, f"needs {owner_core_count + 5} cores")
    owner_cores, server_cores = cores[:owner_core_count], cores[owner_core_count : owner_core_count + 3]
    os.sched_setaffinity(0, owner_cores)
    with harness.start_cluster(source, node_count, options) as cluster:
        os.sched_setaffinity(0, cores[owner_core_count + 3 :][:4])
        for node_id, node in cluster.nodes.items():
            pin_process(node["pid"], owner_cores if node_id == "node-1" else server_cores)
        pin_process(cluster.description["object_store"]["pid"], server_cores)
        yield cluster


def create_entities(cluster: harness.Cluster, names: Sequence[str], target: str = "node-1") -> None:
    for start in range(0, len(names), 250):
        calls = [{"class": "Flight", "name": name, "method": "holdSeat", "arguments": [0]} for name in names[start : start + 250]]
        for _ in range(20):
            connection = cluster.start_request("POST", "/v1/batch", {"calls": calls}, target=target)
            with contextlib.closing(connection):
                body = connection.getresponse().read()
            if body.count(b'"result"') == len(calls):
                break
        else:
            raise harness.PreconditionError(f"cannot create entities: {body[:200]!r}")


def read_metrics(cluster: harness.Cluster, node_id: str, timeout_s: float = 5) -> dict[str, float]:
    """A node refuses the request while its request share is nearly full, so it is repeated for `timeout_s`."""
    response = harness.retry_request(lambda: cluster.send_request("GET", "/metrics", target=node_id), timeout_s)
    body = response.body.decode()
    lines = [line.rpartition(" ") for line in body.splitlines() if line.startswith("pindb_")]
    return {name: float(value) for name, _, value in lines}


def encode_frame(kind: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream_id) + payload


def encode_string(text: str) -> bytes:
    data, length = text.encode(), len(text.encode())
    if length < 127:
        return bytes([length]) + data
    prefix, length = [127], length - 127
    while length >= 128:
        prefix, length = [*prefix, length % 128 + 128], length // 128
    return bytes([*prefix, length]) + data


@dataclass
class Load:
    """`phases` has (seconds, calls per second). A `batch_size` of 0 sends each call to its own route.

    In a batch, each "@" of a name is replaced with a number that differs between requests.
    """

    url: str
    token: str
    names: Sequence[str]
    phases: Sequence[tuple[float, float]]
    connection_count: int
    batch_size: int = 0
    method: str = "holdSeat"
    arguments: str = "[1]"
    timeout_ms: int = 30_000
    drain_s: float = 5
    max_in_flight: int = 30_000  # Requests of one connection.
    class_name: str = "Flight"


class Connection:
    def __init__(self, load: Load) -> None:
        address = urlsplit(load.url)
        self.socket = socket.create_connection((address.hostname, address.port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setblocking(False)
        self.output = bytearray(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.output += encode_frame(SETTINGS, 0, 0, struct.pack(">HI", 4, MAX_WINDOW_BYTES))
        self.output += encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", MAX_WINDOW_BYTES - 65535))
        self.input, self.next_stream_id, self.window, self.is_closed = b"", 1, 65535, False
        self.send_times: dict[int, float] = {}
        fields = [(":authority", address.netloc), ("authorization", f"Bearer {load.token}"), ("pindb-timeout-ms", str(load.timeout_ms))]
        self.fields = b"".join(b"\x40" + encode_string(name) + encode_string(value) for name, value in fields)

    def queue_request(self, path: bytes, body: bytes, now: float) -> None:
        stream_id, self.next_stream_id = self.next_stream_id, self.next_stream_id + 2
        self.output += encode_frame(HEADERS, 4, stream_id, b"\x83\x86\x04" + path + self.fields)
        self.fields = b"\xc0\xbf\xbe"  # The three entries of the dynamic table.
        for start in range(0, len(body), 16384):
            self.output += encode_frame(DATA, int(start + 16384 >= len(body)), stream_id, body[start : start + 16384])
        self.window -= len(body)
        self.send_times[stream_id] = now

    def flush_output(self) -> None:
        try:
            del self.output[: self.socket.send(self.output)]
        except BlockingIOError:
            pass
        except OSError:
            self.is_closed = True
            self.output.clear()


def generate_load(load: Load, start_time: float) -> dict[int, collections.Counter]:
    """Return counters by the second since `start_time`. "ms:N" counts successes with a latency of about N ms."""
    counters: dict[int, collections.Counter] = collections.defaultdict(collections.Counter)
    connections, poller = [Connection(load) for _ in range(load.connection_count)], select.epoll()
    by_descriptor = {connection.socket.fileno(): connection for connection in connections}
    for descriptor in by_descriptor:
        poller.register(descriptor, select.EPOLLIN)
    call_count = max(load.batch_size, 1)
    if load.batch_size:
        template = f'{{"class":"{load.class_name}","name":"%s","method":"{load.method}","arguments":{load.arguments}}}'
        bodies = [",".join(template % random.choice(load.names) for _ in range(call_count)) for _ in range(min(2000, 200_000 // call_count))]
        requests = [(encode_string("/v1/batch"), f'{{"calls":[{body}]}}'.encode()) for body in bodies]
    else:
        requests = [(encode_string(f"/v1/entities/{load.class_name}/{name}/call/{load.method}"), load.arguments.encode()) for name in load.names]
    end_time = start_time + sum(seconds for seconds, _ in load.phases)
    unflushed, request_count = set(connections), 0
    while (now := time.monotonic()) < end_time + load.drain_s:
        elapsed, due_count = now - start_time, 0.0
        counter = counters[int(elapsed)]
        for seconds, rate in load.phases:
            due_count += max(0, min(elapsed, seconds)) * rate / call_count
            elapsed -= seconds
        for _ in range(min(int(due_count) - request_count, 2000)):
            request_count += 1
            connection, (path, body) = random.choice(connections), random.choice(requests)
            body = body.replace(b"@", b"%d-%d" % (os.getpid(), request_count))
            if connection.is_closed or connection.window < len(body) or len(connection.send_times) >= load.max_in_flight:
                counter["unsent"] += call_count
                continue
            connection.queue_request(path, body, now)
            counter["sent"] += call_count
            unflushed.add(connection)
        for connection in unflushed:
            connection.flush_output()
        unflushed = {connection for connection in unflushed if connection.output}
        if now > end_time and not any(connection.send_times and not connection.is_closed for connection in connections):
            break
        for descriptor, _ in poller.poll(0.002):
            connection = by_descriptor[descriptor]
            try:
                chunk = connection.socket.recv(1 << 20)
            except BlockingIOError:
                continue
            except OSError:
                chunk = b""
            if not chunk:
                connection.is_closed = True
                counter["closed_connections"] += 1
                poller.unregister(descriptor)
                continue
            data, offset, now = connection.input + chunk, 0, time.monotonic()
            while len(data) - offset >= 9:
                word, flags, stream_id = struct.unpack_from(">IBI", data, offset)
                kind, end = word & 255, offset + 9 + (word >> 8)
                if end > len(data):
                    break
                if kind == DATA:
                    if success_count := data.count(b'"sequence"', offset, end):
                        latency_ms = (now - connection.send_times[stream_id]) * 1000
                        counter["ok"] += success_count
                        counter[f"ms:{float(f'{latency_ms:.2g}'):.0f}"] += success_count
                    if data.find(b'"code"', offset, end) >= 0:
                        counter.update(code.decode() for code in ERROR_PATTERN.findall(data, offset, end))
                elif kind == WINDOW_UPDATE and stream_id == 0:
                    connection.window += struct.unpack_from(">I", data, offset + 9)[0]
                elif kind in (SETTINGS, PING) and not flags & 1:
                    connection.output += encode_frame(kind, 1, 0, data[offset + 9 : end] if kind == PING else b"")
                    unflushed.add(connection)
                elif kind in (RST_STREAM, GOAWAY):
                    counter["reset" if kind == RST_STREAM else "goaway"] += 1
                if kind == RST_STREAM or (kind in (DATA, HEADERS) and flags & 1):
                    connection.send_times.pop(stream_id, None)
                offset = end
            connection.input = data[offset:]
    counters[int(now - start_time)]["unanswered"] += call_count * sum(len(connection.send_times) for connection in connections)
    return dict(counters)


def run_probe(url: str, token: str, path: str, start_time: float, duration_s: float) -> list[tuple[float, float, int]]:
    """Send a request every 50 ms on one HTTP/1.1 connection. Return (start second, latency in ms, status) for each."""
    connection, samples = http.client.HTTPConnection(urlsplit(url).netloc, timeout=35), []
    connection.connect()
    time.sleep(max(0, start_time - time.monotonic()))
    while (send_time := time.monotonic()) < start_time + duration_s:
        try:
            method, body = ("POST", b"[1]") if "/call/" in path else ("GET", None)
            connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            status, _ = response.status, response.read()
        except (OSError, http.client.HTTPException):
            status = 0
            connection.close()
        samples.append((send_time - start_time, (time.monotonic() - send_time) * 1000, status))
        time.sleep(0.05)
    return samples


def merge_counters(results: Sequence[dict[int, collections.Counter]]) -> dict[int, collections.Counter]:
    merged: dict[int, collections.Counter] = collections.defaultdict(collections.Counter)
    for result in results:
        for second, counter in result.items():
            merged[second].update(counter)
    return merged


def sum_counters(counters: dict[int, collections.Counter], first_second: int, end_second: int) -> collections.Counter:
    return sum((counters[second] for second in range(first_second, end_second)), collections.Counter())


def get_latency_ms(counter: collections.Counter, fraction: float) -> int:
    buckets = sorted((int(key[3:]), count) for key, count in counter.items() if key.startswith("ms:"))
    remaining = fraction * sum(count for _, count in buckets)
    for latency_ms, count in buckets:
        if (remaining := remaining - count) <= 0:
            return latency_ms
    return 0


def create_pool(process_count: int) -> "multiprocessing.pool.Pool":
    return multiprocessing.get_context("fork").Pool(process_count, signal.signal, (signal.SIGTERM, signal.SIG_DFL))

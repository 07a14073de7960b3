"""Seconds of heavy load on one host. Each burst runs in processes of its own, since the audit's process is CPU-bound."""

import asyncio
import gc
import random
import re
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from multiprocessing import get_context
from urllib.parse import urlsplit

import ledger_workload as ledger
from blob_workload import exchange_blob
from client import Client, Target
from http2 import Http2Connection
from record import OK, Event, Recorder

BURST_SECONDS = 6
# An overload is detected after about a second, so a fault that begins after this delay meets it in force.
FAULT_DELAY_SECONDS = 2.5
CALL_TIMEOUT_MS = 2000
RESPONSE_TIMEOUT_SECONDS = 8
# An overload ends 1 s after its last late call. Calls of closed connections can remain until CALL_TIMEOUT_MS.
RECOVERY_SECONDS = 2.5
MAX_CONNECTIONS_PER_NODE = 200
HTTP1_CONNECTION_COUNT = 12


@dataclass
class Burst:
    calls_per_second: int
    entity_count: int
    # 10,000 iterations take about 0.3 ms.
    iteration_count: int
    is_forwarded: bool = False


BURSTS = {
    "fast_calls": Burst(1500, 8, 0),
    "entity_overload": Burst(8000, 1, 20_000),
    "forwarded_entity_overload": Burst(6000, 1, 20_000, is_forwarded=True),
    "host_overload": Burst(8000, 80, 100_000),
    "forwarded_host_overload": Burst(6000, 80, 100_000, is_forwarded=True),
}


@dataclass
class BurstPlan:
    burst: Burst
    target: Target
    nodes: list[str]
    names: list[str]
    end: float


async def send_http2_calls(plan: BurstPlan, recorder: Recorder) -> None:
    """Sends at a fixed rate without backoff, and opens another connection whenever all are full or closed."""
    connections: dict[str, list[Http2Connection]] = {node: [] for node in plan.nodes}
    headers = {":method": "POST", ":scheme": "http", ":authority": "audit", ":path": ""}
    headers |= {"authorization": f"Bearer {plan.target.token}", "pindb-timeout-ms": str(CALL_TIMEOUT_MS)}
    send_time = time.monotonic()
    while (now := time.monotonic()) < plan.end:
        send_time = max(send_time, now - 0.1) + 1 / plan.burst.calls_per_second
        await asyncio.sleep(send_time - now)
        node = random.choice(plan.nodes)
        connection = next(filter(Http2Connection.has_capacity, connections[node]), None)
        if connection is None:
            if sum(item.is_open for item in connections[node]) >= MAX_CONNECTIONS_PER_NODE:
                continue
            url = urlsplit(plan.target.urls[node])
            opening = asyncio.get_running_loop().create_connection(Http2Connection, url.hostname or "", url.port or 80)
            try:
                _, connection = await asyncio.wait_for(opening, 1)
            except (OSError, asyncio.TimeoutError):
                continue
            connections[node].append(connection)
        event = Event("appendAfterLoop", f"Ledger/{random.choice(plan.names)}", recorder.create_id(), node)
        event.arguments = [event.id, plan.burst.iteration_count]
        path = f"/v1/entities/{event.entity}/call/{event.kind}"
        connection.send_call(recorder.add_event(event), headers | {":path": path})
    for connection in [item for items in connections.values() for item in items]:
        while connection.unanswered_calls and time.monotonic() < plan.end + RESPONSE_TIMEOUT_SECONDS:
            await asyncio.sleep(0.05)
        connection.fail_calls("unanswered", f"no response {RESPONSE_TIMEOUT_SECONDS} s after the burst")
        connection.transport.abort()


def run_http2_calls(plan: BurstPlan, recorder: Recorder) -> None:
    asyncio.run(send_http2_calls(plan, recorder))


def run_http1_connections(plan: BurstPlan, recorder: Recorder) -> None:
    """Each connection carries small calls with large ones in between, and then becomes a WebSocket."""

    def run_connections(client: Client) -> None:
        while time.monotonic() < plan.end:
            node, name = random.choice(plan.nodes), random.choice(plan.names)
            for kind in random.choices(["read", "append", "blob"], [80, 18, 2], k=random.choice([5, 50, 300])):
                if time.monotonic() > plan.end:
                    break
                if kind == "read":
                    ledger.send_read(client, name, node, {})
                elif kind == "append":
                    ledger.send_write(client, ledger.create_write(client, kind, name), node)
                else:
                    request_id = recorder.create_id()
                    event = Event("blob_exchange", f"Attachment/{request_id}", request_id, node)
                    exchange_blob(client, event, random.randbytes(random.choice([13_000, 300_000])))
            for _ in ledger.write_through_web_socket(client, name, node, write_count=2):
                pass

    with ThreadPoolExecutor(HTTP1_CONNECTION_COUNT) as executor:
        list(executor.map(run_connections, [Client(plan.target, recorder) for _ in range(HTTP1_CONNECTION_COUNT)]))


def collect_events(run: Callable[[BurstPlan, Recorder], None], plan: BurstPlan, id_prefix: str) -> list[Event]:
    gc.disable()
    recorder = Recorder(id_prefix)
    run(plan, recorder)
    return recorder.events


def find_ledgers(target: Target, owner: str, count: int) -> list[str]:
    """Returns up to `count` names that `owner` serves. If it serves none, as during a fault, returns any name."""
    client, deadline = Client(target, Recorder()), time.monotonic() + 3
    names: list[str] = []
    for index in range(2000):
        event = Event("location", f"Ledger/burst-{index}", node=owner)
        if client.send_entity_request(event, "GET", "/location").outcome == OK and event.result["owner"] == owner:
            names.append(f"burst-{index}")
        if len(names) == count or time.monotonic() > deadline:
            break
    return names or ["burst-0"]


def count_lost_logs(client: Client) -> dict[str, int | None]:
    """Returns how many of each node's logs were sealed while it ran, or None for a node that does not answer."""
    counts: dict[str, int | None] = {}
    for node in client.nodes:
        event = client.send_request(Event("metrics", node=node), "GET", "/metrics")
        values = re.findall(rb"^pindb_cluster_lost_logs_total (\d+)", event.result or b"", re.MULTILINE)
        counts[node], event.result = sum(map(int, values)) if event.outcome == OK else None, None
    return counts


@contextmanager
def run_burst(target: Target, recorder: Recorder, name: str, owner: str, has_fault: bool) -> Iterator[None]:
    """Runs the burst `name` against entities of `owner`. The body of the `with` statement begins in the middle of it."""
    burst, client = BURSTS[name], Client(target, recorder)
    nodes = random.sample([node for node in target.urls if node != owner], 2) if burst.is_forwarded else [owner]
    summary = Event("burst", id=recorder.create_id(), arguments={"name": name, "owner": owner, "has_fault": has_fault})
    lost_logs_before = None if has_fault else count_lost_logs(client)
    with ProcessPoolExecutor(2, get_context("spawn")) as executor:
        names = executor.submit(find_ledgers, target, owner, burst.entity_count).result()
        summary.start, summary.end = time.monotonic(), time.monotonic() + BURST_SECONDS
        plan = BurstPlan(burst, target, nodes, names, summary.end)
        futures = [
            executor.submit(collect_events, run, plan, f"{recorder.create_id()}-")
            for run in (run_http2_calls, run_http1_connections)
        ]
        try:
            time.sleep(FAULT_DELAY_SECONDS)
            yield
        finally:
            for future in futures:
                for event in future.result():
                    event.burst_id = summary.id
                recorder.add_events(future.result())
    if not has_fault:
        time.sleep(RECOVERY_SECONDS)
        writes = [ledger.create_write(client, "append", name) for name in names[:8]]
        outcomes = [ledger.send_write(client, write, nodes[0], timeout_ms=10_000).outcome for write in writes]
        summary.result = {"later_outcomes": outcomes, "lost_logs": [lost_logs_before, count_lost_logs(client)]}
    recorder.add_event(summary)

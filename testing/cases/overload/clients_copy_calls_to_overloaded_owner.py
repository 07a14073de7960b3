"""The shipped clients must not send a second copy of most calls, through other nodes, to an owner that is only overloaded.

Trigger: plain use under overload. Batches on 600 connections saturate the event loop of a host with 2 cores, while ten Python clients with
  default settings make ten calls a second each.
Got: the clients' calls cause about one forwarded request each, although no node has failed and no partition moves. The same overload on
  8 connections causes none.
Cause: the event loop polls its connections in FIFO order, each for at least one read and one slice, so a round over hundreds of connections takes
  0.3 to 3 s, and a `PING` waits for a round. After 250 ms the client marks the owner as silent (`Monitor::run` in clients/rust/src/connection.rs).
  `Delivery::bypass_stalled_attempts` in clients/rust/src/delivery.rs then copies every waiting call to the standby without a token of the retry
  budget, and new calls go there too. The standby forwards all of them to the same loop, where a forwarded call needs several rounds. Read in the
  Rust client; the Python client follows the same specification.
"""
# run: serial

import asyncio
import functools
import operator
import time

from pindb import AsyncClient

from harness import Cluster, Verdict, require_condition, run_case
from overload_harness import (
    Load,
    create_entities,
    create_pool,
    generate_load,
    merge_counters,
    read_metrics,
    start_pinned_cluster,
    sum_counters,
)

CLIENT_COUNT, CALL_INTERVAL_S, DURATION_S = 10, 0.1, 10


async def run_clients(cluster: Cluster) -> list[float | None]:
    """Return the latency of each call in seconds, or None for a failure."""

    async def time_call(client: AsyncClient, index: int) -> float | None:
        start_time = time.monotonic()
        try:
            await client.get_entity("Probe", f"site:site-1:{index}").call("appendValue", 1)
        except Exception:  # noqa: BLE001  The load counts every failure.
            return None
        return time.monotonic() - start_time

    async def run_client(index: int) -> list[float | None]:
        async with AsyncClient([node["url"] for node in cluster.nodes.values()], cluster.description["token"]) as client:
            tasks = []
            for _ in range(round(DURATION_S / CALL_INTERVAL_S)):
                tasks.append(asyncio.create_task(time_call(client, index)))
                await asyncio.sleep(CALL_INTERVAL_S)
            return await asyncio.gather(*tasks)

    return functools.reduce(operator.iadd, await asyncio.gather(*map(run_client, range(CLIENT_COUNT))), [])


def count_forwarded_requests(cluster: Cluster) -> int:
    return round(sum(read_metrics(cluster, node_id).get("pindb_forwarded_requests_total", 0) for node_id in cluster.nodes if node_id != "node-1"))


def measure_forwarding(connection_count: int) -> tuple[float, str]:
    """Return the forwarded requests per call of the shipped clients, and a description of the run."""
    with start_pinned_cluster(2) as cluster:
        names = [f"site:site-1:flight-{index}" for index in range(1000)]
        create_entities(cluster, names)
        load = Load(cluster.nodes["node-1"]["url"], cluster.description["token"], names, [(DURATION_S, 60_000)], connection_count // 2, 20, drain_s=0)
        initial_count = count_forwarded_requests(cluster)
        with create_pool(2) as pool:
            start_time = time.monotonic() + 1.5
            results = [pool.apply_async(generate_load, (load, start_time)) for _ in range(2)]
            time.sleep(1)
            latencies = asyncio.run(run_clients(cluster))
            total = sum_counters(merge_counters([result.get() for result in results]), 0, DURATION_S + 2)
        forwarded_count = count_forwarded_requests(cluster) - initial_count
        location = cluster.get_location("Probe/site:site-1:0")
    require_condition(total["ok"] < 0.9 * DURATION_S * 120_000, f"the host was not overloaded: {total['ok']} calls succeeded")
    require_condition((location["owner"], location["epoch"]) == ("node-1", 1), f"the entities moved: {location}")
    successes = sorted(latency for latency in latencies if latency is not None) or [0]
    return forwarded_count / len(latencies), (
        f"beside an overload on {connection_count} connections, {len(latencies)} calls caused {forwarded_count} forwarded requests "
        f"({latencies.count(None)} failed, median {successes[len(successes) // 2]:.2f} s)"
    )


def check_case() -> Verdict:
    control_ratio, control = measure_forwarding(8)
    require_condition(control_ratio < 0.2, f"control: {control}")
    ratio, observation = measure_forwarding(600)
    return Verdict(ratio < 0.3, f"{observation}; control: {control}")


run_case(check_case)

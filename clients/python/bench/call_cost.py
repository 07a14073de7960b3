"""Prints the client's CPU time per seat hold, on a local cluster that runs the example application.

Usage: python bench/call_cost.py CLUSTER_FILE CONCURRENCY CALL_COUNT asyncio|blocking
"""

import asyncio
import json
import random
import secrets
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pindb import AsyncClient, Client

FLIGHT_COUNT = 200
cluster = json.loads(Path(sys.argv[1]).read_text())
concurrency, call_count = map(int, sys.argv[2:4])
urls = [node["url"] for node in cluster["nodes"]]
client, async_client = Client(urls, cluster["token"]), AsyncClient(urls, cluster["token"])


def create_flights() -> list[tuple[str, int]]:
    """Return the flight and the seat of each hold. The first flight gets 7% of them."""
    prefix, seat_counts, holds = secrets.token_hex(4), Counter[str](), []
    for _ in range(call_count):
        name = f"{prefix}-{int(FLIGHT_COUNT * random.random() ** 2)}"
        seat_counts[name] += 1
        holds.append((name, seat_counts[name]))
    with ThreadPoolExecutor(32) as pool:
        list(
            pool.map(
                lambda name: client.get_entity("Flight", name).call("addSeats", seat_counts[name]),
                seat_counts,
            )
        )
    return holds


def run_threads() -> None:
    def hold_seats(thread_index: int) -> None:
        for name, seat in holds[thread_index::concurrency]:
            assert client.get_entity("Flight", name).call("holdSeat", seat, f"hold-{seat}", "Ada")["held"]

    with ThreadPoolExecutor(concurrency) as pool:
        list(pool.map(hold_seats, range(concurrency)))


async def run_tasks() -> None:
    async def hold_seats(task_index: int) -> None:
        for name, seat in holds[task_index::concurrency]:
            flight = async_client.get_entity("Flight", name)
            assert (await flight.call("holdSeat", seat, f"hold-{seat}", "Ada"))["held"]

    async with async_client:
        await asyncio.gather(*map(hold_seats, range(concurrency)))


holds = create_flights()
start_cpu_seconds, start_time = time.process_time(), time.monotonic()
if sys.argv[4] == "blocking":
    run_threads()
else:
    asyncio.run(run_tasks())
cpu_us = 1e6 * (time.process_time() - start_cpu_seconds) / call_count
print(f"{cpu_us:.0f} µs of CPU time per call, {call_count / (time.monotonic() - start_time):.0f} calls/s")

"""Load on Ledger entities by calls that share a turn, and by durable methods."""

import random

from client import Client
from ledger_workload import Worker, choose_name, create_write, send_write
from lifecycle_workload import create_event
from record import OK

SHARED_TURN_NAMES = ["shared-0", "shared-1"]
DURABLE_NAMES = [*SHARED_TURN_NAMES, *(f"durable-{index}" for index in range(12))]


def run_after_upgrade(client: Client, worker: Worker) -> Worker:
    """Starts `worker` once `ctx.emit` exists, which shows that no node runs version 0.2."""
    while not client.call_method(create_event(client, "can_emit", "Attachment/probe"), "canEmit", []).result:
        yield 1
    yield from worker


def run_shared_turns(client: Client) -> Worker:
    """A failed call with a key is sent again."""
    while True:
        kind = "throwInSharedTurn" if random.random() < 0.25 else "appendInSharedTurn"
        write = create_write(client, kind, random.choice(SHARED_TURN_NAMES), has_key=random.random() < 0.5)
        if send_write(client, write, random.choice(client.nodes)).outcome != OK and write.has_key:
            send_write(client, write, random.choice(client.nodes))
        yield 0.02


def run_durable_calls(client: Client, has_key: bool) -> Worker:
    """A call without a key may get an entity of its own, which must resume it without a further request."""
    while True:
        is_alone = not has_key and random.random() < 0.5
        name = f"durable-{client.recorder.create_id()}" if is_alone else random.choice(DURABLE_NAMES)
        write = create_write(client, "appendDurably", name, has_key)
        write.arguments = [write.id, choose_name(), 1200 if is_alone else random.choice([0, 50, 300])]
        for timeout_ms in (random.choice([20, 1500]), 1500, 3000, 3000)[: 4 if has_key else 1]:
            if send_write(client, write, random.choice(client.nodes), timeout_ms=timeout_ms).outcome == OK:
                break
        if has_key:
            send_write(client, write, random.choice(client.nodes))
        yield 0.05 if has_key else 0.3

"""Load through the shipped Python client. One event covers a call with all the attempts that the client makes."""

import random
import time

import pindb

from client import Client
from ledger_workload import Worker, choose_name, create_write
from record import PYTHON_CLIENT, Event
from turn_workload import DURABLE_NAMES

PYTHON_CLIENT_KINDS = ["read", "read", "append", "append", "appendAroundAwait", "appendAroundCall", "throwAfterTimer"]


def create_call(client: Client, kind: str) -> Event:
    if kind == "read":
        return Event(kind, f"Ledger/{choose_name()}", arguments=[])
    if kind != "appendDurably":
        return create_write(client, kind, choose_name())
    event = create_write(client, kind, random.choice(DURABLE_NAMES))
    event.arguments.append(300)
    return event


def run_python_client_calls(client: Client, shipped_client: pindb.Client, kinds: list[str]) -> Worker:
    while True:
        event = create_call(client, random.choice(kinds))
        event.node, event.start = PYTHON_CLIENT, time.monotonic()
        options = pindb.RequestOptions(
            is_read_only=event.kind == "read", timeout_seconds=random.choice([0.1, 1, 10, 10])
        )
        try:
            entity = shipped_client.get_entity(*event.entity.split("/"))
            response = entity.call_with_options(event.kind, event.arguments, options)
            event.sequence, event.rows = response.sequence, response.result["rows"]
        except pindb.PindbError as error:
            event.outcome, event.code, event.message = error.outcome, error.code, error.message[:300]
        event.end = time.monotonic()
        client.recorder.add_event(event)
        yield 0.01

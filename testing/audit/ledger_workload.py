"""Load on the append-only Ledger entities: calls, SQL, Hrana transactions, WebSockets and idempotent retries."""

import json
import random
import sys
import time
from collections.abc import Iterator
from contextlib import closing
from typing import Any

from client import Client
from record import OK, UNKNOWN, Event
from web_socket import WebSocket

LEDGER_NAMES = [f"ledger-{index}" for index in range(48)]
LEDGER_WEIGHTS = [1 / (index + 1) for index in range(len(LEDGER_NAMES))]
SELECT_LAST_ROW = "SELECT position, id, nonce FROM entries ORDER BY position DESC LIMIT 1"
THROWING_METHODS = [
    "throwAtOnce",
    "throwBeforeAwait",
    "throwAfterTimer",
    "throwAfterCall",
    "throwInHelper",
    "throwAfterTimerThroughFinally",
    "throwAfterTimerThroughPromises",
    "throwAfterTimerIndirectly",
]
WRITE_KINDS = [
    "append",
    "append",
    "sql",
    "appendAroundAwait",
    "appendAroundCall",
    "appendAroundSavepoint",
    "appendAroundCatch",
]

# A worker yields the seconds to sleep before its next step.
Worker = Iterator[float]


def choose_name() -> str:
    return random.choices(LEDGER_NAMES, LEDGER_WEIGHTS)[0]


def format_insert(row_id: str) -> str:
    return (
        f"INSERT INTO entries (id, nonce, parent_nonce) VALUES ('{row_id}', random() >> 16, "
        "(SELECT nonce FROM entries ORDER BY position DESC LIMIT 1)) RETURNING position, id, nonce"
    )


def execute_sql(client: Client, event: Event, route: str, statements: list[str], **options: Any) -> Event:
    client.send_entity_request(event, "POST", route, {"statements": [{"sql": sql} for sql in statements]}, **options)
    if event.outcome == OK:
        event.rows, event.result = [row for result in event.result["results"] for row in result["rows"]], None
    return event


def create_write(client: Client, kind: str, name: str, has_key: bool = False) -> Event:
    request_id = client.recorder.create_id()
    arguments: dict[str, list[Any]] = {
        "append": [random.choice([1, 1, 10, 100])],
        "appendAroundAwait": [random.choice([0, 5, 100])],
        "appendAroundCall": [name, choose_name()],
        "appendAroundCalls": [random.choice([LEDGER_NAMES[0], choose_name()]), random.choice([4, 8, 64])],
        "appendAroundCatch": [random.randrange(9)],
        "appendAroundUnawaitedFailure": [choose_name(), random.randrange(5)],
        "throwAfterTimerIndirectly": [choose_name(), random.randrange(8)],
    }
    return Event(
        kind,
        f"Ledger/{name}",
        request_id,
        has_key=has_key,
        arguments=[request_id, *arguments.get(kind, [choose_name()])],
    )


def send_write(client: Client, write: Event, node: str, **options: Any) -> Event:
    """Sends one attempt of `write` to `node`, and returns the attempt's own event."""
    event = Event(write.kind, write.entity, write.id, node, has_key=write.has_key, arguments=write.arguments)
    if write.kind == "sql":
        return execute_sql(client, event, "/sql", [format_insert(f"{write.id}.{part}") for part in (0, 1)], **options)
    if write.kind == "failing_sql":
        statements = [format_insert(f"{write.id}.never"), "INSERT INTO entries (id) VALUES (NULL)"]
        return execute_sql(client, event, "/sql", statements, **options)
    return client.call_method(event, write.kind, write.arguments, **options)


def send_read(client: Client, name: str, node: str, headers: dict[str, str]) -> Event:
    kind = random.choice(["read", "read", "read", "query", "quorum_read"])
    event = Event(kind, f"Ledger/{name}", node=node)
    if kind == "query":
        return execute_sql(client, event, "/query", [SELECT_LAST_ROW], headers=headers, timeout_ms=300)
    read_mode = "quorum" if kind == "quorum_read" else "lease"
    return client.call_method(event, "read", [], headers={**headers, "Pindb-Read": read_mode}, timeout_ms=300)


def run_mixed_requests(client: Client, node: str) -> Worker:
    """Sends everything to one node, even while it is cut off. Short deadlines race with commits."""
    while True:
        send_read(client, choose_name(), node, {})
        kinds = WRITE_KINDS if random.random() < 0.8 else [*THROWING_METHODS, "failing_sql"]
        write = create_write(client, random.choice(kinds), choose_name())
        send_write(client, write, node, timeout_ms=random.choice([2, 10, 300, 300, 300, 300, 300, 3000]))
        if random.random() < 0.2:
            name = choose_name()
            event = client.call_method(Event("readOther", f"Ledger/{choose_name()}", node=node), "readOther", [name])
            event.result, event.entity, event.sequence = {"caller": event.entity}, f"Ledger/{name}", None
        yield 0.01


def run_owner_requests(client: Client, node: str, should_write: bool) -> Worker:
    """Stays with an entity for as long as `node` claims to own it, so that a superseded owner keeps getting requests."""
    headers = {"Pindb-Forward": "false"}
    while True:
        for name in LEDGER_NAMES:
            for _ in range(200):
                if should_write:
                    event = send_write(
                        client, create_write(client, "append", name), node, headers=headers, timeout_ms=500
                    )
                else:
                    event = send_read(client, name, node, headers)
                yield 0.02
                if event.code == "not_owner":
                    break
            else:
                break


def run_idempotent_writes(client: Client) -> Worker:
    """Retries each write with its key on random nodes, and repeats an earlier write."""
    writes = []
    while True:
        writes.append(
            create_write(client, random.choice([*WRITE_KINDS, "throwAfterTimer"]), choose_name(), has_key=True)
        )
        for timeout_ms in (random.choice([5, 20, 1000]), 1000, 1000, 3000):
            event = send_write(client, writes[-1], random.choice(client.nodes), timeout_ms=timeout_ms)
            if event.outcome == OK or event.code in ("application_error", "call_interrupted"):
                break
        send_write(client, random.choice(writes[-random.choice([20, 10000]) :]), random.choice(client.nodes))
        yield 0.01


def run_large_writes(client: Client) -> Worker:
    """Each commit has about 100 KB, so the log sends it in fragments."""
    while True:
        write = create_write(client, "append", random.choice(LEDGER_NAMES[:8]))
        write.arguments[1] = 10000
        send_write(client, write, random.choice(client.nodes))
        yield 0.1


def run_ordered_calls(client: Client) -> Worker:
    while True:
        send_write(client, create_write(client, "appendAroundCalls", choose_name()), random.choice(client.nodes))
        yield 0.1


def run_unawaited_failures(client: Client) -> Worker:
    """These calls can abort the instance, and with it the unfinished calls of other workers."""
    while True:
        write = create_write(client, "appendAroundUnawaitedFailure", choose_name())
        send_write(client, write, random.choice(client.nodes))
        yield 0.05


def run_hrana_transactions(client: Client) -> Worker:
    while True:
        entity, request_id = f"Ledger/{random.choice(LEDGER_NAMES[1:])}", client.recorder.create_id()
        should_commit = random.random() < 0.75
        first_id, second_id = (f"{request_id}.{part}{'' if should_commit else '.never'}" for part in (0, 1))
        begin = Event("hrana_begin", entity, node=random.choice(client.nodes))
        baton, rows = send_pipeline(client, begin, None, ["BEGIN", SELECT_LAST_ROW, format_insert(first_id)])
        if begin.outcome == OK:
            begin.rows = rows[1]
            time.sleep(random.choice([0, 0.02, 0.2]))
            node = random.choice([begin.node, random.choice(client.nodes)])
            end = Event("hrana_commit" if should_commit else "hrana_rollback", entity, request_id, node)
            _, last_rows = send_pipeline(
                client, end, baton, [format_insert(second_id), "COMMIT" if should_commit else "ROLLBACK"]
            )
            end.start = begin.start
            if end.outcome == OK and should_commit:
                end.rows, end.result = rows[2] + last_rows[0], {"read_rows": begin.rows}
        yield 0.02


def send_pipeline(
    client: Client, event: Event, baton: str | None, statements: list[str]
) -> tuple[str | None, list[Any]]:
    """Returns the next baton and each statement's rows. `event` gets the outcome of the last statement that failed."""
    requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
    client.send_entity_request(event, "POST", "/v2/pipeline", {"baton": baton, "requests": requests})
    if event.outcome != OK:
        return None, []
    document, event.result = event.result, None
    if errors := [result["error"] for result in document["results"] if result["type"] == "error"]:
        event.outcome, event.code, event.result = errors[-1].get("outcome", UNKNOWN), errors[-1]["code"], document
        return None, []
    tables = [result["response"]["result"]["rows"] for result in document["results"]]
    return document["baton"], [
        [[int(row[0]["value"]), row[1]["value"], int(row[2]["value"])] for row in rows] for rows in tables
    ]


def write_through_web_socket(client: Client, name: str, node: str, write_count: int = sys.maxsize) -> Worker:
    """Upgrades the client's connection to `node`, writes through it, and records every row that the entity broadcasts."""
    entity, connection_id, start = f"Ledger/{name}", client.recorder.create_id(), time.monotonic()
    try:
        with closing(WebSocket(client.take_socket(node))) as web_socket:
            web_socket.upgrade_connection(f"/v1/entities/{entity}/websocket", client.target.token)
            for _ in range(write_count):
                request_id, now = client.recorder.create_id(), time.monotonic()
                write = client.recorder.add_event(Event("socket_write", entity, request_id, node, now, now, UNKNOWN))
                web_socket.send_text(request_id)
                own_rows: list[list[Any]] = []
                while len(own_rows) < 2:
                    row = json.loads(web_socket.receive_text())
                    client.recorder.add_event(
                        Event("socket_message", entity, connection_id, node, start, time.monotonic(), rows=[row])
                    )
                    if row[1].startswith(request_id):
                        own_rows.append(row)
                    yield 0
                write.outcome, write.rows, write.end = OK, own_rows, time.monotonic()
                yield 0.05
    except OSError as error:
        client.recorder.add_event(
            Event("socket_close", entity, connection_id, node, start, time.monotonic(), UNKNOWN, message=str(error))
        )


def run_web_socket(client: Client, name: str) -> Worker:
    while True:
        yield from write_through_web_socket(client, name, random.choice(client.nodes))
        yield 0.1

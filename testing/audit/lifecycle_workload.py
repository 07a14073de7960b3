"""Load that creates, replaces and lists entities, and sets alarms."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import quote

from client import Client
from database_file import create_database, describe_database
from ledger_workload import LEDGER_NAMES, Worker
from record import OK, Event

DOCUMENTS = [f"Document/document-{index}" for index in range(6)]
# Commits of 1 to 32 MB. The largest exceeds the local audit's log.max_unarchived_mib.
LARGE_PADDING_COUNTS = [125_000, 250_000, 500_000, 1_000_000, 4_000_000]


def create_event(client: Client, kind: str, entity: str = "") -> Event:
    return Event(kind, entity, client.recorder.create_id(), random.choice(client.nodes))


def export_database(client: Client, kind: str, entity: str) -> Event:
    event = client.send_entity_request(create_event(client, kind, entity), "GET", "/database", timeout_ms=10000)
    if event.outcome == OK:
        event.result = describe_database(event.result)
    return event


def read_document(client: Client, entity: str) -> Event:
    return client.call_method(create_event(client, "document_read", entity), "read", [])


def append_to_document(client: Client, entity: str, padding_count: int = 100) -> Event:
    event = create_event(client, "document_append", entity)
    return client.call_method(event, "append", [event.id, padding_count])


def replace_document(
    client: Client, kind: str, entity: str, expected_ids: list[str], body: Any = None, key: str = ""
) -> Event:
    """Sends a request of `kind` after which `entity` must hold exactly `expected_ids`."""
    method, suffix = {
        "delete": ("DELETE", ""),
        "import": ("PUT", "/database?applied_migrations=1"),
        "restore": ("POST", "/restore"),
        "fork": ("POST", "/fork"),
    }[kind]
    event = create_event(client, kind, entity)
    event.arguments, event.id, event.has_key = expected_ids, key or event.id, bool(key)
    return client.send_entity_request(event, method, suffix, body, timeout_ms=random.choice([30, 5000, 5000, 5000]))


def run_document_calls(client: Client) -> Worker:
    while True:
        random.choice([append_to_document, read_document])(client, random.choice(DOCUMENTS))
        yield 0.03


def run_document_replacements(client: Client) -> Worker:
    states: dict[str, list[Event]] = {entity: [] for entity in DOCUMENTS}
    while True:
        yield 0.05
        entity = random.choice(DOCUMENTS)
        if (append := append_to_document(client, entity)).outcome != OK:
            continue
        states[entity].append(append)
        state = random.choice([append, random.choice(states[entity])])
        kind = random.choice(["delete", "import", "export", "restore", "fork"])
        if kind == "delete":
            replace_document(client, kind, entity, [])
        elif kind == "import":
            ids = [client.recorder.create_id() for _ in range(3)]
            # The largest file exceeds 8 MiB, so a new owner pages it in.
            padding_count = random.choices([1, 10000, 400000], [20, 10, 1])[0]
            replace_document(client, kind, entity, ids, create_database(ids, padding_count))
        elif kind == "export":
            export_database(client, kind, entity)
        elif kind == "restore":
            replace_document(client, kind, entity, state.result, {"sequence": state.sequence})
        else:
            source_name, entity = entity.split("/")[1], f"Document/fork-{client.recorder.create_id()}"
            replace_document(client, kind, entity, state.result, {"from": source_name, "sequence": state.sequence})
        read_document(client, entity)


def run_idempotent_replacements(client: Client) -> Worker:
    """Sends a replacement twice at once, and again after each append, which a second application would discard."""
    clients = [client, Client(client.target, client.recorder)]
    while True:
        yield 0.05
        key, kind = client.recorder.create_id(), random.choice(["import", "restore", "fork"])
        entity = f"Document/keyed-{key}"
        if (state := append_to_document(client, entity)).outcome != OK:
            continue
        append_to_document(client, entity)
        ids = [key] if kind == "import" else state.result
        body: Any = {"sequence": state.sequence}
        if kind == "import":
            body = create_database(ids, random.choice([1, 1, 200000]))
        elif kind == "fork":
            body["from"], entity = entity.split("/")[1], f"Document/fork-{key}"
        for attempt_count in (2, 1, 1, 1):
            with ThreadPoolExecutor() as executor:
                attempts = [
                    executor.submit(replace_document, sender, kind, entity, ids, body, key)
                    for sender in clients[:attempt_count]
                ]
            # An append before the fork has succeeded would create its target.
            if OK in [attempt.result().outcome for attempt in attempts]:
                append_to_document(client, entity)
            yield random.choice([0, 0, 1])


def run_large_commits(client: Client) -> Worker:
    """Writes enough to one entity to be throttled and refused."""
    while True:
        entity = f"Document/large-{client.recorder.create_id()}"
        for padding_count in random.choices(LARGE_PADDING_COUNTS, [8, 8, 4, 1, 1], k=6):
            append_to_document(client, entity, padding_count)
            yield 0.3
        export_database(client, "export", entity)
        replace_document(client, "delete", entity, [])
        yield 2


def list_entities(client: Client, query: str) -> list[dict[str, Any]] | None:
    """Returns the items of all pages, or None if a page fails."""
    items, cursor = [], ""
    while (
        page := client.send_request(create_event(client, "listing_page"), "GET", f"/v1/entities?{query}{cursor}")
    ).outcome == OK:
        items += page.result.pop("entities")
        if page.result["next_cursor"] is None:
            return items
        cursor = f"&cursor={quote(page.result['next_cursor'], safe='')}"
    return None


def list_documents(client: Client, prefix: str) -> None:
    start = time.monotonic()
    if (items := list_entities(client, f"class=Document&prefix={prefix}&limit=25")) is not None:
        entities = [[f"Document/{item['name']}", item["sequence"]] for item in items]
        client.recorder.add_event(
            Event("listing", start=start, end=time.monotonic(), arguments=prefix, result=entities)
        )


def run_listings(client: Client) -> Worker:
    nodes = client.send_request(create_event(client, "list_nodes"), "GET", "/v1/nodes").result["nodes"]
    while True:
        group_prefix = random.choice(["", f"site:{random.choice(nodes)['site']}:"])
        prefix = f"{group_prefix}item-{client.recorder.create_id()}-"
        for index in range(60):
            append_to_document(client, f"Document/{prefix}{index}")
            if random.random() < 0.3:
                replace_document(client, "delete", f"Document/{prefix}{random.randint(0, index)}", [])
            list_documents(client, prefix)
            yield 0.05


def run_alarms(client: Client) -> Worker:
    """Each Timer gets one schedule call, sometimes a cancel call, and no other request."""
    while True:
        event = create_event(client, "schedule")
        event.entity = f"Timer/{event.id}"
        arguments = [event.id, random.choice(LEDGER_NAMES), random.randint(0, 8000), random.random() < 0.1]
        client.call_method(event, "schedule", arguments)
        if event.outcome == OK and random.random() < 0.2:
            client.call_method(create_event(client, "cancel", event.entity), "cancel", [])
        yield 0.05

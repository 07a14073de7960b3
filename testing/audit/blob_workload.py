"""Load with blob arguments and results, and reads of the application's secret. The record holds digests of the blobs."""

import base64
import hashlib
import random
from typing import Any

from client import Client
from ledger_workload import Worker
from lifecycle_workload import create_event
from record import OK, Event

BLOB_SIZES = [0, 0, 30, 30, 1000, 12_200, 12_288, 70_000, 70_000, 500_000]
SECRET_VALUE = "audit secret é\n"


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def replace_blobs_with_digests(value: Any) -> Any:
    if isinstance(value, list):
        return [replace_blobs_with_digests(item) for item in value]
    if not isinstance(value, dict):
        return value
    if list(value) == ["$base64"]:
        return compute_digest(base64.b64decode(value["$base64"], validate=True))
    return {key: replace_blobs_with_digests(item) for key, item in value.items()}


def exchange_blob(client: Client, event: Event, content: bytes) -> Event:
    """Stores `content`. The recorded arguments are the expected result, but for the entity's previous blob."""
    blob, digest = {"$base64": base64.b64encode(content).decode()}, compute_digest(content)
    # These only resemble blobs, and must come back unchanged.
    other_values = ['{"$base64":"AP8="}', {"$base64": "AP8=", "id": event.id}, {"id": event.id, "$base64": "AP8="}]
    client.call_method(event, "exchange", [{"items": [*other_values, {"$base64": "AP8="}]}, blob])
    event.arguments = {
        "digest": digest,
        "stored": digest,
        "view": compute_digest(content[1:-1]),
        "nested": {"items": [*other_values, compute_digest(b"\0\xff")]},
    }
    event.result = replace_blobs_with_digests(event.result)
    return event


def run_blob_exchanges(client: Client) -> Worker:
    """Retries each call with its key until it succeeds, and sometimes after that, to get the stored result."""
    while True:
        entity = f"Attachment/{client.recorder.create_id()}"
        for _ in range(50):
            request_id = client.recorder.create_id()
            content = random.randbytes(random.choice(BLOB_SIZES) + random.randrange(4))
            while True:
                event = Event("blob_exchange", entity, request_id, random.choice(client.nodes), has_key=True)
                exchange_blob(client, event, content)
                yield 0.1
                if event.outcome == OK and random.random() < 0.8:
                    break


def run_secret_reads(client: Client) -> Worker:
    while True:
        client.call_method(create_event(client, "secret_read", f"Attachment/{random.randrange(100)}"), "readSecret", [])
        yield 0.02

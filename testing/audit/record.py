"""The record of an audit: one event for each request, received message, fault and final state."""

import itertools
import json
import re
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

OK = "ok"
NOT_APPLIED = "not_applied"
UNKNOWN = "unknown"
# The `node` of a call that the shipped Python client routed.
PYTHON_CLIENT = "python-client"


@dataclass
class Event:
    """`start` and `end` are seconds on the client's monotonic clock. Each of `rows` is [position, id, nonce]."""

    kind: str
    entity: str = ""
    id: str = ""
    node: str = ""
    start: float = 0.0
    end: float = 0.0
    outcome: str = OK
    code: str = ""
    message: str = ""
    sequence: int | None = None
    version: int | None = None
    has_key: bool = False
    # Set only for an HTTP/1.1 response with status 429.
    has_retry_after: bool | None = None
    burst_id: str = ""
    arguments: Any = None
    result: Any = None
    rows: list[list[Any]] = field(default_factory=list)


def parse_merged_commit(event: Event) -> tuple[str, int] | None:
    """Returns the entity and the sequence if a restore or fork was refused because that commit shares a record."""
    match = re.search(r"sequence (\d+) of (\S+) was committed together with later ones", event.message)
    is_refusal = event.kind in ("restore", "fork") and (event.code, event.outcome) == ("bad_request", NOT_APPLIED)
    return (match[2], int(match[1])) if match and is_refusal else None


class Recorder:
    """Collects events from many threads and issues unique request ids."""

    def __init__(self, id_prefix: str = "r") -> None:
        self._id_prefix = id_prefix
        self.events: list[Event] = []
        self._counter = itertools.count(1)
        self._lock = threading.Lock()

    def create_id(self) -> str:
        with self._lock:
            return f"{self._id_prefix}{next(self._counter):07}"

    def add_event(self, event: Event) -> Event:
        with self._lock:
            self.events.append(event)
        return event

    def add_events(self, events: list[Event]) -> None:
        with self._lock:
            self.events += events


def save_events(events: list[Event], path: Path) -> None:
    with path.open("w") as file:
        file.writelines(json.dumps(vars(event)) + "\n" for event in events)


def load_events(path: Path) -> list[Event]:
    with path.open() as file:
        return [Event(**json.loads(line)) for line in file]

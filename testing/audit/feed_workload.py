"""One consumer of the whole change feed, which sends each request to a random node."""

import time

from client import Client
from ledger_workload import Worker
from lifecycle_workload import create_event
from record import OK

# A host uploads a segment after 10 s.
ARCHIVE_WAIT_SECONDS = 13
# A node that was cut off can delay changes by two minutes.
DRAIN_TIMEOUT_SECONDS = 135


class FeedConsumer:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._query = {"start": "earliest"}
        self._sequences: dict[str, int] = {}

    def read_page(self) -> bool:
        """Records each change as [entity, sequence, type, events]. Returns whether the feed has more."""
        event = create_event(self._client, "changes")
        self._client.send_request(event, "POST", "/v1/changes", self._query, timeout_ms=10_000)
        if event.outcome != OK:
            return False
        page, self._query = event.result, {"cursor": event.result["cursor"]}
        event.result = [
            [f"{change['class']}/{change['name']}", change["sequence"], change["type"], change["events"]]
            for change in page["changes"]
        ]
        self._sequences.update(change[:2] for change in event.result)
        return bool(page["has_more"])

    def follow_changes(self) -> Worker:
        while True:
            yield 0 if self.read_page() else 0.5

    def drain_changes(self) -> None:
        """Reads until the feed has reached each Ledger's final export. The checker reports what is missing."""
        exports = [event for event in self._client.recorder.events if event.kind == "final_export"]
        start = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start) < DRAIN_TIMEOUT_SECONDS:
            if self.read_page():
                continue
            is_complete = all(self._sequences.get(event.entity, 0) >= (event.sequence or 0) for event in exports)
            if is_complete and elapsed_seconds > ARCHIVE_WAIT_SECONDS:
                return
            time.sleep(0.5)

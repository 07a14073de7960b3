"""An HTTP client that never retries and records every request with its outcome."""

import http.client
import json
import socket
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from record import NOT_APPLIED, OK, UNKNOWN, Event, Recorder


@dataclass
class Target:
    """The cluster under audit. `urls` maps node ids to plain HTTP URLs."""

    urls: dict[str, str]
    token: str
    binary: Path
    # False for a run that starts on a release without `ctx.getCall`.


class Client:
    """Belongs to one thread, and keeps one connection for each node."""

    def __init__(self, target: Target, recorder: Recorder) -> None:
        self.target = target
        self.recorder = recorder
        self.nodes = list(target.urls)
        self._connections: dict[str, http.client.HTTPConnection] = {}

    def send_request(
        self,
        event: Event,
        method: str,
        path: str,
        body: Any = None,
        headers: dict[str, str] | None = None,
        timeout_ms: int = 1500,
    ) -> Event:
        """Sends one request to `event.node`, and records `event` with the response."""
        headers = {
            "Authorization": f"Bearer {self.target.token}",
            "Pindb-Timeout-Ms": str(timeout_ms),
            **(headers or {}),
        }
        if event.has_key:
            headers["Idempotency-Key"] = event.id
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        connection = self._connections.pop(event.node, None)
        event.start, event.outcome = time.monotonic(), NOT_APPLIED
        try:
            if connection is None or connection.sock is None:
                connection = http.client.HTTPConnection(urlsplit(self.target.urls[event.node]).netloc, timeout=1)
                connection.connect()
            # The margin outlasts a pause, so that the answers of a resumed node are recorded too.
            connection.sock.settimeout(timeout_ms / 1000 + 6)
            event.outcome = UNKNOWN
            connection.request(method, path, payload, headers)
            response = connection.getresponse()
            parse_response(event, response, response.read())
            self._connections[event.node] = connection
        except (OSError, http.client.HTTPException) as error:
            event.code, event.message = "connection", repr(error)
            if connection is not None:
                connection.close()
        event.end = time.monotonic()
        if event.code in ("connection", "unavailable", "archive_backlog", "no_quorum"):
            time.sleep(0.1)
        return self.recorder.add_event(event)

    def take_socket(self, node: str) -> socket.socket:
        """Gives up the connection to `node`, or opens one if there is none."""
        connection, url = self._connections.pop(node, None), urlsplit(self.target.urls[node])
        open_socket: socket.socket | None = connection.sock if connection else None
        return open_socket or socket.create_connection((url.hostname, url.port or 80), timeout=6)

    def send_entity_request(self, event: Event, method: str, suffix: str, body: Any = None, **options: Any) -> Event:
        return self.send_request(event, method, f"/v1/entities/{event.entity}{suffix}", body, **options)

    def call_method(self, event: Event, method: str, arguments: list[Any], **options: Any) -> Event:
        event.arguments = arguments
        self.send_entity_request(event, "POST", f"/call/{method}", arguments, **options)
        if event.outcome == OK and event.entity.startswith("Ledger/"):
            event.rows, event.version = event.result["rows"], event.result["version"]
            event.result = event.result.get("outcomes")
        return event


def parse_response(event: Event, response: http.client.HTTPResponse, content: bytes) -> None:
    is_json = "json" in response.getheader("Content-Type", "")
    document = json.loads(content) if is_json else {}
    if response.status != 200:
        error = document.get("error", document)
        event.outcome = error.get("outcome", UNKNOWN)
        event.code = error.get("code", str(response.status))
        event.message = error.get("message", "")[:300]
        if response.status == 429:
            event.has_retry_after = response.getheader("Retry-After", "").isdigit()
    elif is_json:
        event.outcome, event.sequence, event.result = OK, document.get("sequence"), document.get("result", document)
    else:
        sequence = response.getheader("Pindb-Sequence")
        event.outcome, event.sequence, event.result = OK, None if sequence is None else int(sequence), content

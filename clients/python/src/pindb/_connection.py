"""The interface between a node and its HTTP/2 or HTTP/1.1 connection."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, Protocol

from ._errors import PindbError
from ._requests import Request

CONNECT_TIMEOUT_SECONDS = 3
# The system's resolver has its own timeouts, and needs 5 s if its first nameserver is down.
LOOKUP_TIMEOUT_SECONDS = 30
# A node is silent while a round trip of its handshake takes longer.
MAX_HANDSHAKE_STEP_SECONDS = 0.25

Header = tuple[str, str]


@dataclass(slots=True)
class Response:
    status: int
    headers: Mapping[str, str]
    body: bytes


ResultHandler = Callable[[Response | PindbError], None]


class Connection(Protocol):
    stream_limit: int
    default_max_concurrent_attempts: float
    # When ``send_upload_ping`` was called. It is infinite if anything has arrived since, or without pings.
    upload_ping_time: float
    # It stays 0 if responses cannot queue behind each other.
    received_bytes: int
    # The latest send time of an attempt whose response has ended. The attempts maintain it.
    answered_send_time: float

    def send_request(
        self,
        request: Request[Any],
        headers: list[Header],
        handle_result: ResultHandler,
        record_progress: Callable[[int], None],
    ) -> Callable[[], object]:
        """Return a function that cancels the request.

        ``handle_result`` is never called synchronously. ``record_progress`` gets the size of each part of
        the response's body.
        """

    def send_upload_ping(self) -> None:
        """Send a ping ahead of an upload. Pings inside it stall it while the server's output is full."""

    def has_delayed_ping(self) -> bool:
        """Return whether data has recently arrived after the timeout of a ping from ``probe_backlog``."""

    def probe_backlog(self) -> bool:
        """Return whether the server's output may be queued, and send a ping if no recent one has told."""

    def record_timeout(self) -> None:
        """Report that an attempt has had no response for ``attempt_timeout_seconds``."""

    def drain(self) -> None:
        """Let the open requests finish, and send further ones on a new connection."""


class ConnectionListener(Protocol):
    def handle_ready(self, connection: Connection) -> None:
        """The connection has opened, has a new ``stream_limit``, or is no longer silent."""

    def handle_silence(self) -> None: ...

    def handle_close(self, cause: Exception | None) -> None:
        """The connection accepts no more requests. ``cause`` is None after a graceful shutdown."""


def build_headers(request: Request[Any], authorization: str, remaining_seconds: float) -> list[Header]:
    """Return the headers whose values repeat between requests, which excludes the idempotency key."""
    # The server's deadline is earlier, so that its error, with an exact outcome, arrives in time.
    timeout_ms = max(int(1000 * (remaining_seconds - min(remaining_seconds / 10, 0.25))), 1)
    # Only the six highest bits are kept, so that HPACK can index the value.
    shift = max(timeout_ms.bit_length() - 6, 0)
    headers = [
        ("authorization", authorization),
        ("content-type", "application/json"),
        ("pindb-timeout-ms", str(timeout_ms >> shift << shift)),
    ]
    if request.options.is_read_only:
        headers.append(("pindb-read-only", "true"))
    elif request.options.idempotency_key is None:
        headers.append(("pindb-outcome", "request"))
    if request.options.is_quorum_read:
        headers.append(("pindb-read", "quorum"))
    if "%2F" in request.path:
        headers.append(("pindb-encoded-slash", "true"))
    return headers

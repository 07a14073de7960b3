"""The interface between a node and its HTTP/2 or HTTP/1.1 connections."""

from collections.abc import Callable, Mapping
from typing import NamedTuple, Protocol

CONNECT_TIMEOUT_SECONDS = 3
# The system's resolver has its own timeouts, and needs 5 s if its first nameserver is down.
LOOKUP_TIMEOUT_SECONDS = 30
# A node is silent while a round trip of its handshake takes longer.
MAX_HANDSHAKE_STEP_SECONDS = 0.25

Header = tuple[str, str]


class HandshakeTimeoutError(TimeoutError):
    """The node's machine has accepted the connection, but the handshake has not ended in time."""

    def __init__(self) -> None:
        super().__init__(f"the handshake took over {CONNECT_TIMEOUT_SECONDS} s")


class HttpRequest(NamedTuple):
    """A POST with ``body``, or a GET without one."""

    path: str
    headers: list[Header]
    body: bytes | None


class ResponseHandler(Protocol):
    def handle_upload_end(self) -> None:
        """The request's body no longer waits for the connection. Only this can be called synchronously."""

    def handle_head(self, status: int, headers: Mapping[str, str]) -> None: ...

    def handle_data(self, chunk: bytes) -> None: ...

    def handle_end(self) -> None: ...

    def handle_failure(self, cause: Exception, *, is_sent: bool) -> None: ...


class Connection(Protocol):
    stream_limit: int
    default_max_concurrent_attempts: float
    # Whether requests share one socket. Otherwise there are no pings, and a further connection adds nothing.
    is_multiplexed: bool

    def send_request(self, request: HttpRequest, handler: ResponseHandler) -> Callable[[], object]:
        """Return a function that cancels the request."""

    def drain(self) -> None:
        """Close the socket once the open requests have ended. No further ones follow."""


class ConnectionListener(Protocol):
    def handle_ready(self, connection: Connection) -> None:
        """The connection has opened, has a new ``stream_limit``, or is no longer silent."""

    def handle_silence(self) -> None: ...

    def handle_close(self, cause: Exception | None) -> None:
        """The connection accepts no more requests. ``cause`` is None after a graceful shutdown."""

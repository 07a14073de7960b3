"""A node or a load balancer as the client sees it: its connection, and whether calls should go to it."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import closing
from typing import Any

import httpx

from ._connection import (
    CONNECT_TIMEOUT_SECONDS,
    MAX_HANDSHAKE_STEP_SECONDS,
    Connection,
    Response,
    build_headers,
)
from ._errors import PindbError, create_connection_error
from ._http1 import Http1Connection
from ._http2 import Http2Connection
from ._network import Network
from ._requests import Request
from ._sockets import Address, connect_socket, resolve_host
from ._stream_queue import StreamQueue, compute_window_growth
from ._uploads import MAX_SMALL_BODY_BYTES, MIN_UPLOAD_BYTES_PER_SECOND

_MIN_RECONNECT_INTERVAL_SECONDS = 0.1
_MAX_RECONNECT_INTERVAL_SECONDS = 5
# The interval between connections to nodes from the routes while none of them is reachable.
_PROBE_INTERVAL_SECONDS = 0.1
# Failed attempts replace a connection at most this often.
_MIN_CONNECTION_AGE_SECONDS = 1
# Copies of a larger request or response would take a slow link from the attempt that is transferring it.
_MAX_SMALL_TRANSFER_BYTES = 64 * 1024
_MAX_DOWNLOAD_PAUSE_SECONDS = 2
# A connection that has received more than this carries responses, and not only answers to pings.
_MIN_BACKLOG_BYTES = 4 * 1024


class Attempt:
    """One transmission of a request to one node. ``handle_result`` runs at most once, never synchronously."""

    def __init__(
        self,
        node: "Node",
        request: Request[Any],
        start_time: float,
        deadline: float,
        handle_result: Callable[["Attempt", Response | PindbError], None],
        handle_download: Callable[["Attempt"], None] = lambda _: None,
    ) -> None:
        """``handle_download`` follows each further part of a large response."""
        self.node = node
        # None while the attempt waits for a connection or a stream, and so can be cancelled without effect.
        self.send_time: float | None = None
        # When a part of the response's body last arrived.
        self.receive_time = -math.inf
        self.received_bytes = 0
        # Whether the route named the node as the owner when the attempt started.
        self.is_direct = False
        # Whether attempt_timeout_seconds has passed, after which the request no longer relies on a response.
        self.is_overdue = False
        self.late_time = (start_time + deadline) / 2
        self._request = request
        self._deadline = deadline
        # The size of the body once it is sent, unless it is small.
        self._upload_bytes = 0
        self._connection: Connection | None = None
        # What the connection had received when the attempt was sent.
        self._initial_connection_bytes = 0
        # The same at the latest call of confirm_backlog.
        self._checked_connection_bytes = 0
        # Whether a request that was sent after this one became overdue was answered first, despite a backlog.
        self.is_overtaken = False
        self._handle_result = handle_result
        self._handle_download = handle_download
        self._cancel_stream: Callable[[], object] | None = None
        self._has_ended = False
        node.start_connection()
        node.queue.add_item(request.target.path, self)

    @property
    def is_sent(self) -> bool:
        return self.send_time is not None

    @property
    def transfer_deadline(self) -> float:
        """Until this time, an upload or a large response counts as being transferred."""
        if self.received_bytes > _MAX_SMALL_TRANSFER_BYTES:
            return self.receive_time + _MAX_DOWNLOAD_PAUSE_SECONDS
        if self.send_time is None or self._connection is None or not self._upload_bytes:
            return -math.inf
        upload_seconds = self.node.uploads.estimate_seconds()
        if self._upload_bytes > _MAX_SMALL_TRANSFER_BYTES:
            upload_seconds = max(upload_seconds, self._upload_bytes / MIN_UPLOAD_BYTES_PER_SECOND)
        ping_time = max(self.send_time, self._connection.upload_ping_time)
        return min(
            self.send_time + min(upload_seconds, (self._deadline - self.send_time) * 2 / 3),
            ping_time + self.node.uploads.estimate_silence_seconds(),
        )

    @property
    def is_silence_expected(self) -> bool:
        """Whether a large transfer may delay the pings. An upload does not explain a failed connection."""
        is_uploading = self._upload_bytes > _MAX_SMALL_TRANSFER_BYTES and not self.node.has_connection_failed
        is_downloading = self.received_bytes > _MAX_SMALL_TRANSFER_BYTES
        return (is_uploading or is_downloading) and time.monotonic() < self.transfer_deadline

    def probe_backlog(self, overdue_time: float) -> bool:
        """Return whether the response may be queued behind others that its connection is receiving."""
        if not self._connection:
            return False
        self.is_overtaken = (
            not self.received_bytes
            and self._connection.answered_send_time > overdue_time
            and self._connection.has_delayed_ping()
        )
        return (
            not self.is_overtaken
            and self._connection.received_bytes - self._initial_connection_bytes > _MIN_BACKLOG_BYTES
            and self._connection.probe_backlog()
        )

    def confirm_backlog(self) -> bool:
        """Return whether responses have arrived since the previous call, and have delayed a ping."""
        if not (connection := self._connection) or (self.is_overtaken and not self.received_bytes):
            return False
        byte_count = connection.received_bytes - self._checked_connection_bytes
        self._checked_connection_bytes = connection.received_bytes
        return (
            byte_count > _MIN_BACKLOG_BYTES and connection.probe_backlog() and connection.has_delayed_ping()
        )

    def send(self, connection: Connection, authorization: str) -> None:
        self._connection, self._initial_connection_bytes = connection, connection.received_bytes
        self._checked_connection_bytes = connection.received_bytes
        self.send_time = time.monotonic()
        remaining_seconds = self._deadline - self.send_time
        if (body_bytes := len(self._request.body or b"")) > MAX_SMALL_BODY_BYTES:
            self._upload_bytes = body_bytes
            self.node.uploads.add_upload(connection, body_bytes)
        headers = build_headers(self._request, authorization, remaining_seconds)
        self._cancel_stream = connection.send_request(
            self._request, headers, self.complete, self._record_progress
        )

    def _record_progress(self, byte_count: int) -> None:
        self.receive_time = time.monotonic()
        self.received_bytes += byte_count
        if self.received_bytes > _MAX_SMALL_TRANSFER_BYTES and not self._has_ended:
            self._handle_download(self)

    def complete(self, result: Response | PindbError) -> None:
        if not self._has_ended:
            if self._connection and self.send_time and isinstance(result, Response):
                self._connection.answered_send_time = max(self._connection.answered_send_time, self.send_time)
            if self._upload_bytes and self.send_time and isinstance(result, Response) and result.status < 300:
                self.node.uploads.record_success(self._upload_bytes, time.monotonic() - self.send_time)
            self._leave_queue(is_refused=isinstance(result, Response) and result.status in (429, 504))
            self._handle_result(self, result)

    def cancel(self) -> None:
        if self._cancel_stream:
            self._cancel_stream()
        if not self._has_ended:
            self._leave_queue(is_refused=False)

    def _leave_queue(self, *, is_refused: bool) -> None:
        self._has_ended = True
        self._cancel_stream = None
        if self._connection and self._upload_bytes:
            self.node.uploads.remove_upload(self._connection, self._upload_bytes)
        now = time.monotonic()
        self.node.queue.remove_item(
            self._request.target.path,
            self,
            is_refused=is_refused or now >= self._deadline,
            window_growth=compute_window_growth(now - (self.send_time or now), self._deadline - now),
        )


class Node:
    def __init__(self, url: str, network: Network) -> None:
        self.url = url
        self.is_configured = url in network.config.urls
        # Whether a route has named the URL. Any other URL may be a load balancer that repeats requests.
        self.is_advertised = False
        self.queue: StreamQueue[Attempt] = StreamQueue(self._send_attempt, lambda attempt: attempt.late_time)
        self.link: _Link | None = None
        # Why the node last failed or became silent, unless it has responded since.
        self.failure: Exception | None = None
        self.failure_time = -math.inf
        self.uploads = network.uploads
        self._network = network
        self._reconnect_interval_seconds = 0.0

    @property
    def is_connected(self) -> bool:
        return self.failure is None and self.link is not None and self.link.connection is not None

    @property
    def is_usable(self) -> bool:
        return self.failure is None and (self.is_configured or self._network.direct_access != "failing")

    @property
    def has_connection_failed(self) -> bool:
        """Whether a connection has failed since the node last responded."""
        return self._reconnect_interval_seconds > 0

    def start_connection(self) -> None:
        """Connect unless a connection is opening or open."""
        if not self.link:
            self.link = _Link(self, self._network)
            self._network.start_task(self.link.run_connection())

    def reconnect_if_due(self) -> None:
        """Start a connection to an unusable node, unless the last one failed too recently."""
        now = time.monotonic()
        if self.link or now < self.failure_time + self._reconnect_interval_seconds:
            return
        if not self.is_configured and self._network.direct_access == "failing":
            if now < self._network.next_probe_time:
                return
            self._network.next_probe_time = now + _PROBE_INTERVAL_SECONDS
        self.start_connection()

    def replace_connection(self, attempt: Attempt) -> None:
        """Leave the connection of a failed ``attempt``, if a TCP load balancer may have chosen its node."""
        if not self.is_configured or attempt.is_direct or attempt.send_time is None:
            return
        max_start_time = min(attempt.send_time, time.monotonic() - _MIN_CONNECTION_AGE_SECONDS)
        if self.link and self.link.connection and self.link.start_time <= max_start_time:
            self.link.connection.drain()

    def probe_for_silence(self) -> None:
        if self.link and self.link.connection:
            self.link.connection.record_timeout()

    def create_connection_error(self) -> PindbError:
        """Return the error of a request that was not sent because of this node's failure."""
        cause = self.failure or TimeoutError("the handshake has not ended")
        return create_connection_error(self.url, cause, is_sent=False)

    def record_ready(self, connection: Connection) -> None:
        if not self.is_usable:
            self._network.notify_change()
        if not self.is_configured:
            self._network.direct_access = "available"
        self.failure = None
        self._reconnect_interval_seconds = 0
        recent_limit = self._network.config.max_concurrent_attempts
        self.queue.set_limits(
            connection.stream_limit, recent_limit or connection.default_max_concurrent_attempts
        )

    def mark_unusable(self, cause: Exception) -> None:
        if self.is_usable:
            self._network.notify_change()
        self.failure, self.failure_time = cause, time.monotonic()
        self.queue.set_limits(0)
        if not self.is_configured and self._network.direct_access == "untried":
            self._network.direct_access = "failing"

    def record_close(self, cause: Exception | None, *, has_sent: bool) -> None:
        self.link = None
        self.queue.set_limits(0)
        waiting_attempts = self.queue.list_waiting_items()
        if cause or (waiting_attempts and not has_sent):
            self.mark_unusable(
                cause or ConnectionError("the server closed the connection before any request")
            )
            interval_seconds = max(2 * self._reconnect_interval_seconds, _MIN_RECONNECT_INTERVAL_SECONDS)
            self._reconnect_interval_seconds = min(interval_seconds, _MAX_RECONNECT_INTERVAL_SECONDS)
            for attempt in waiting_attempts:
                attempt.complete(self.create_connection_error())
        elif waiting_attempts:
            self.start_connection()

    def _send_attempt(self, attempt: Attempt) -> None:
        if not (self.link and self.link.connection):
            raise AssertionError(f"the stream limit of {self.url} is not 0 without a connection")
        self.link.has_sent = True
        attempt.send(self.link.connection, self._network.config.authorization)


class _Link:
    """Opens one connection, and passes its events to the node until it closes."""

    def __init__(self, node: Node, network: Network) -> None:
        self.connection: Connection | None = None
        self.has_sent = False
        self.start_time = time.monotonic()
        self._node = node
        self._network = network
        self._url = httpx.URL(node.url)
        # One timer covers the name lookup and the TCP and TLS handshakes.
        self._start_handshake_timer(round_trip_count=2 if self._url.scheme == "https" else 1)

    async def run_connection(self) -> None:
        # An eager task factory must not report a failure before the first attempt is queued.
        await asyncio.sleep(0)
        host, uses_tls = self._url.raw_host.decode(), self._url.scheme == "https"

        async def open_connection(addresses: list[Address]) -> Http2Connection:
            _, connection = await self._network.loop.create_connection(
                lambda: Http2Connection(self._node.url, self),
                sock=await connect_socket(addresses),
                ssl=self._network.config.tls_context if uses_tls else None,
                server_hostname=host if uses_tls else None,
            )
            return connection

        try:
            addresses = await resolve_host(host, self._url.port or (443 if uses_tls else 80))
            connection = await asyncio.wait_for(open_connection(addresses), CONNECT_TIMEOUT_SECONDS)
            self._handshake_timer.cancel()
            if not self.connection:
                self._start_handshake_timer(round_trip_count=1)
            with closing(connection):
                is_rejected = await connection.closed
            if is_rejected:
                await Http1Connection(self._node.url, self, self._network).probe_server(self.start_time)
        except Exception as cause:
            self.handle_close(cause)

    def handle_ready(self, connection: Connection) -> None:
        self._handshake_timer.cancel()
        if self._node.link is self:
            self.connection = connection
            self._node.record_ready(connection)

    def handle_silence(self) -> None:
        if self._node.link is self:
            self._node.mark_unusable(TimeoutError("the server does not respond"))

    def handle_close(self, cause: Exception | None) -> None:
        if self._node.link is self:
            self._node.record_close(cause, has_sent=self.has_sent)

    def _start_handshake_timer(self, round_trip_count: int) -> None:
        delay_seconds = round_trip_count * MAX_HANDSHAKE_STEP_SECONDS
        self._handshake_timer = self._network.loop.call_later(delay_seconds, self.handle_silence)

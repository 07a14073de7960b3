"""Opens one connection to a node, and passes its events on."""

import asyncio
import time
from contextlib import closing
from typing import TYPE_CHECKING

import httpx

from ._connection import (
    CONNECT_TIMEOUT_SECONDS,
    MAX_HANDSHAKE_STEP_SECONDS,
    Connection,
    HandshakeTimeoutError,
)
from ._http1 import Http1Connection
from ._http2 import Http2Connection
from ._network import Network
from ._sockets import Address, connect_socket, resolve_host

if TYPE_CHECKING:
    from ._node import Node


class Link:
    def __init__(self, node: "Node", network: Network) -> None:
        # None during the handshake.
        self.connection: Connection | None = None
        self.open_count = 0
        # It is false after the server has refused a batch. An upgraded node gets a new link.
        self.allows_batch = True
        self.has_sent = False
        self.start_time = time.monotonic()
        self._node = node
        self._network = network
        self._url = httpx.URL(node.url)
        # One timer covers the name lookup and the TCP and TLS handshakes.
        self._start_handshake_timer(round_trip_count=2 if self._url.scheme == "https" else 1)

    @property
    def has_free_stream(self) -> bool:
        return self.connection is not None and self.open_count < self.connection.stream_limit

    @property
    def is_multiplexed(self) -> bool:
        return self.connection is not None and self.connection.is_multiplexed

    async def run_connection(self) -> None:
        # An eager task factory must not report a failure synchronously.
        await asyncio.sleep(0)
        host, uses_tls = self._url.raw_host.decode(), self._url.scheme == "https"
        is_accepted = False

        async def open_connection(addresses: list[Address]) -> Http2Connection:
            nonlocal is_accepted
            sock, is_accepted = await connect_socket(addresses), True
            _, connection = await self._network.loop.create_connection(
                lambda: Http2Connection(self._node.url, self),
                sock=sock,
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
                try:
                    is_rejected = await connection.closed
                except asyncio.CancelledError:
                    connection.connection_lost(None)
                    raise
            if is_rejected:
                await Http1Connection(self._node.url, self, self._network).probe_server(self.start_time)
        except asyncio.CancelledError:
            # An application that cancels all tasks may still call the client in its cleanup code.
            self._handshake_timer.cancel()
            self.handle_close(None)
            raise
        except Exception as cause:
            is_late = is_accepted and isinstance(cause, asyncio.TimeoutError)
            self.handle_close(HandshakeTimeoutError() if is_late else cause)

    def handle_ready(self, connection: Connection) -> None:
        self._handshake_timer.cancel()
        self._node.record_ready(self, connection)

    def handle_silence(self) -> None:
        self._node.record_silence(self)

    def handle_close(self, cause: Exception | None) -> None:
        self._node.close_link(self, cause)

    def _start_handshake_timer(self, round_trip_count: int) -> None:
        delay_seconds = round_trip_count * MAX_HANDSHAKE_STEP_SECONDS
        self._handshake_timer = self._network.loop.call_later(delay_seconds, self.handle_silence)

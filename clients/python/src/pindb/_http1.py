"""Requests to a server without HTTP/2, such as some proxies."""

import math
import time
from collections.abc import Callable
from typing import Any

import httpx

from ._connection import (
    CONNECT_TIMEOUT_SECONDS,
    LOOKUP_TIMEOUT_SECONDS,
    ConnectionListener,
    Header,
    Response,
    ResultHandler,
)
from ._errors import create_connection_error
from ._network import Network
from ._requests import Request


class Http1Connection:
    def __init__(self, url: str, listener: ConnectionListener, network: Network) -> None:
        self.stream_limit = 4096
        self.upload_ping_time = math.inf
        self.received_bytes = 0
        self.answered_send_time = -math.inf
        # Each attempt needs a socket, and the cost of httpx's pool is quadratic in their number.
        self.default_max_concurrent_attempts: float = 16
        self._url = url
        self._listener = listener
        self._network = network
        self._pool = network.get_http1_pool()
        self._connect_timeout_seconds: float = CONNECT_TIMEOUT_SECONDS

    async def probe_server(self, handshake_start_time: float) -> None:
        """A server that is exiting or full also rejects HTTP/2, so HTTP/1.1 must prove to work."""
        # The connect timeout of httpx includes a name lookup, for which requests get the handshake's time.
        timeout = httpx.Timeout(CONNECT_TIMEOUT_SECONDS, connect=LOOKUP_TIMEOUT_SECONDS)
        await self._pool.get(f"{self._url}/healthz", timeout=timeout)
        self._connect_timeout_seconds += time.monotonic() - handshake_start_time
        self._listener.handle_ready(self)

    def send_request(
        self,
        request: Request[Any],
        headers: list[Header],
        handle_result: ResultHandler,
        record_progress: Callable[[int], None],
    ) -> Callable[[], object]:
        return self._network.start_task(
            self._fetch_response(request, headers, handle_result, record_progress)
        ).cancel

    def send_upload_ping(self) -> None:
        """Do nothing, because HTTP/1.1 has no pings."""

    def has_delayed_ping(self) -> bool:
        return False

    def probe_backlog(self) -> bool:
        return False

    def record_timeout(self) -> None:
        """There are no pings, so only the next handshake shows whether the server is silent."""
        self._listener.handle_close(None)

    def drain(self) -> None:
        """Do nothing, because a waiting request shares no socket, and a node closes one after a 503."""

    async def _fetch_response(
        self,
        request: Request[Any],
        headers: list[Header],
        handle_result: ResultHandler,
        record_progress: Callable[[int], None],
    ) -> None:
        if request.idempotency_key:
            headers = [*headers, ("idempotency-key", request.idempotency_key)]
        try:
            chunks = []
            async with self._pool.stream(
                "POST" if request.body else "GET",
                self._url + request.path,
                headers=headers,
                content=request.body,
                timeout=httpx.Timeout(None, connect=self._connect_timeout_seconds),
            ) as response:
                async for chunk in response.aiter_bytes():
                    chunks.append(chunk)
                    record_progress(len(chunk))
        except (httpx.RequestError, OSError) as cause:
            self._listener.handle_close(cause)
            # Only a connection that never opened is known to have sent nothing.
            is_sent = not isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout)
            handle_result(create_connection_error(self._url, cause, is_sent=is_sent))
        else:
            handle_result(Response(response.status_code, response.headers, b"".join(chunks)))

"""Requests to a server without HTTP/2, such as some proxies."""

import asyncio
import time
from collections.abc import Callable

import httpx

from ._connection import (
    CONNECT_TIMEOUT_SECONDS,
    LOOKUP_TIMEOUT_SECONDS,
    ConnectionListener,
    HttpRequest,
    ResponseHandler,
)
from ._network import Network


class Http1Connection:
    def __init__(self, url: str, listener: ConnectionListener, network: Network) -> None:
        self.stream_limit = 4096
        self.is_multiplexed = False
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

    def send_request(self, request: HttpRequest, handler: ResponseHandler) -> Callable[[], object]:
        handler.handle_upload_end()
        return self._network.start_task(self._fetch_response(request, handler)).cancel

    def drain(self) -> None:
        """Do nothing, because the sockets belong to the pool."""

    async def _fetch_response(self, request: HttpRequest, handler: ResponseHandler) -> None:
        # An eager task factory must not report a failure synchronously.
        await asyncio.sleep(0)
        try:
            async with self._pool.stream(
                "POST" if request.body else "GET",
                self._url + request.path,
                headers=request.headers,
                content=request.body,
                timeout=httpx.Timeout(None, connect=self._connect_timeout_seconds),
            ) as response:
                handler.handle_head(response.status_code, response.headers)
                async for chunk in response.aiter_bytes():
                    handler.handle_data(chunk)
        except (httpx.RequestError, OSError) as cause:
            self._listener.handle_close(cause)
            # Only a connection that never opened is known to have sent nothing.
            is_sent = not isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout)
            handler.handle_failure(cause, is_sent=is_sent)
        else:
            handler.handle_end()

"""A client's configuration, and the state that its nodes share."""

import asyncio
import ssl
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Literal

import httpx


@dataclass(frozen=True, kw_only=True)
class Config:
    urls: list[str]
    authorization: str = field(repr=False)
    timeout_seconds: float
    attempt_timeout_seconds: float
    tls_context: ssl.SSLContext
    # httpx overwrites the ALPN protocols of its context, so it cannot share ``tls_context``.
    create_tls_context: Callable[[], ssl.SSLContext]
    use_direct_routing: bool
    urls_never_repeat: bool
    max_concurrent_attempts: int | None


class Network:
    def __init__(self, config: Config, notify_change: Callable[[], None]) -> None:
        self.config = config
        self.loop = asyncio.get_running_loop()
        # Signals that a node has become usable or unusable, or that a route has changed.
        self.notify_change = notify_change
        # Whether the nodes that only routes name are reachable. From behind a load balancer they are not.
        self.direct_access: Literal["untried", "available", "failing"] = "untried"
        self.next_probe_time = 0.0
        self._tasks: set[asyncio.Task[None]] = set()
        self._http1_pool: httpx.AsyncClient | None = None

    def get_http1_pool(self) -> httpx.AsyncClient:
        self._http1_pool = self._http1_pool or httpx.AsyncClient(
            verify=self.config.create_tls_context(),
            limits=httpx.Limits(max_connections=None),
            trust_env=False,
        )
        return self._http1_pool

    def start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        """Run ``coroutine`` until it ends or the client closes."""
        task = self.loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def aclose(self) -> None:
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            # Before Python 3.12, wait_for can swallow a cancellation, so it is repeated.
            await asyncio.wait(self._tasks, timeout=0.05)
        if self._http1_pool:
            await self._http1_pool.aclose()

"""Tells whether the path to an owner has failed: the owner answers another node, but not the client."""

import asyncio
import math
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from ._exchange import Attempt
from ._network import Network
from ._requests import Request

if TYPE_CHECKING:
    from ._node import Node

# The wait for a response before a probe is sent, and again before another node is asked. A dead owner has
# been replaced by then.
_RESPONSE_TIMEOUT_SECONDS = 0.5
_PROBE_INTERVAL_SECONDS = 1
# An overloaded owner answers late, and that answer must still end a failure.
_PROBE_TIMEOUT_SECONDS = 5


class PathMonitor:
    def __init__(self, node: "Node", network: Network) -> None:
        # The probe that found the path's failure, until the node responds.
        self.failed_probe: Request[Any] | None = None
        # When the first request since the node's latest response was made.
        self._wait_start_time = math.inf
        self._next_probe_time = -math.inf
        self._node = node
        self._network = network

    def is_overdue(self, now: float) -> bool:
        """Whether a request has been unanswered for so long that a dead owner has been replaced."""
        return now - self._wait_start_time >= 2 * _RESPONSE_TIMEOUT_SECONDS

    def record_request(self) -> None:
        if self._wait_start_time == math.inf:
            self._wait_start_time = time.monotonic()

    def record_response(self) -> None:
        if self.failed_probe:
            self._network.notify_change()
        self._wait_start_time, self.failed_probe = math.inf, None

    def is_test_due(self, now: float, *, is_call_slow: bool) -> bool:
        """``is_call_slow`` says that the caller itself has waited for long."""
        is_unanswered = is_call_slow or now - self._wait_start_time >= _RESPONSE_TIMEOUT_SECONDS
        return is_unanswered and now >= self._next_probe_time

    def start_test(self, probe: Request[Any], ask_other_node: Callable[[Callable[[], None]], None]) -> None:
        """Without a response to ``probe``, ``ask_other_node`` gets the callback for the owner's answer."""
        attempt = self._send_probe(probe)
        wait_start_time = self._wait_start_time

        def confirm_owner() -> None:
            if self._wait_start_time == wait_start_time and not self.failed_probe:
                self.failed_probe = probe
                self._network.notify_change()

        async def wait_for_response() -> None:
            remaining_seconds = wait_start_time + 2 * _RESPONSE_TIMEOUT_SECONDS - time.monotonic()
            await asyncio.sleep(max(_RESPONSE_TIMEOUT_SECONDS, remaining_seconds))
            # A probe that waits behind the client's own backlog shows nothing.
            if self._wait_start_time == wait_start_time and (attempt.exchange or self._node.is_silent):
                ask_other_node(confirm_owner)

        # Unlike a timer, a task ends with the client, and so opens no connection afterwards.
        self._network.start_task(wait_for_response())

    def repeat_probe_if_due(self, now: float) -> None:
        if self.failed_probe and now >= self._next_probe_time:
            self._send_probe(self.failed_probe)

    def _send_probe(self, probe: Request[Any]) -> Attempt:
        now = time.monotonic()
        self._next_probe_time = now + _PROBE_INTERVAL_SECONDS
        attempt = Attempt(self._node, probe, now + _PROBE_TIMEOUT_SECONDS, lambda *_: timer.cancel())
        timer = self._network.loop.call_later(_PROBE_TIMEOUT_SECONDS, attempt.cancel)
        return attempt

"""A node or a load balancer as the client sees it: its connections, and whether calls should go to it."""

import asyncio
import math
import time

from ._connection import Connection, HandshakeTimeoutError
from ._errors import PindbError, create_connection_error
from ._exchange import Attempt, Exchange
from ._link import Link
from ._network import Network
from ._outbox import Outbox
from ._path_monitor import PathMonitor
from ._retry_budget import RetryBudget

_MIN_RECONNECT_INTERVAL_SECONDS = 0.1
_MAX_RECONNECT_INTERVAL_SECONDS = 5
# The interval between connections to nodes from the routes while none of them is reachable.
_PROBE_INTERVAL_SECONDS = 0.1
# Failed attempts replace a connection at most this often.
_MIN_CONNECTION_AGE_SECONDS = 1
# An older request does not count against max_concurrent_attempts, so that slow calls cannot block all others.
_MAX_RECENT_AGE_SECONDS = 1


class Node:
    def __init__(self, url: str, network: Network) -> None:
        self.url = url
        self.is_configured = url in network.config.urls
        # Whether a route has named the URL. Any other URL may be a load balancer that repeats requests.
        self.is_advertised = False
        # Why the node last failed or became silent, unless it has responded since.
        self.failure: Exception | None = None
        self.failure_time = -math.inf
        # For the requests whose owner is this node, whichever node they are sent to.
        self.retry_budget = RetryBudget()
        self.path = PathMonitor(self, network)
        # Whether the failure is only silence, so that the node may just be slow.
        self._is_silent = False
        self._network = network
        self._outbox = Outbox()
        # The links that are opening, or accept requests. There are several only if streams have run out.
        self._links: list[Link] = []
        # The send times of the requests that count against max_concurrent_attempts, oldest first.
        self._recent_send_times: dict[Exchange, float] = {}
        self._recent_age_timer: asyncio.TimerHandle | None = None
        self._is_flush_scheduled = False
        self._reconnect_interval_seconds = 0.0

    @property
    def is_connected(self) -> bool:
        return self.failure is None and any(link.connection for link in self._links)

    @property
    def is_usable(self) -> bool:
        return self.failure is None and self._has_path

    @property
    def is_silent(self) -> bool:
        """Whether the node is unusable only because it has not answered, as may be due to overload."""
        return self._is_silent and self._has_path

    @property
    def _has_path(self) -> bool:
        return not self.path.failed_probe and (self.is_configured or self._network.direct_access != "failing")

    def is_monitored(self, link: Link) -> bool:
        """Whether pings on ``link`` would detect the node's silence."""
        return link in self._links and link.is_multiplexed

    def reconnect_if_due(self) -> None:
        """Connect to an unusable node, or probe its failed path, unless the last try is too recent."""
        now = time.monotonic()
        if self.failure is None:
            self.path.repeat_probe_if_due(now)
        if self._links or now < self.failure_time + self._reconnect_interval_seconds:
            return
        if not self.is_configured and self._network.direct_access == "failing":
            if now < self._network.next_probe_time:
                return
            self._network.next_probe_time = now + _PROBE_INTERVAL_SECONDS
        self._open_link()

    def replace_connection(self, attempt: Attempt) -> None:
        """Leave the connection of a failed ``attempt``, if a TCP load balancer may have chosen its node."""
        if self.is_configured and not attempt.is_direct and attempt.exchange:
            link = attempt.exchange.link
            if link.is_multiplexed and time.monotonic() - link.start_time >= _MIN_CONNECTION_AGE_SECONDS:
                self.close_link(link, None)

    def probe_for_silence(self, attempt: Attempt) -> None:
        """HTTP/1.1 has no pings, so only a new handshake shows whether the node is silent."""
        if attempt.exchange and not attempt.exchange.link.is_multiplexed:
            self.close_link(attempt.exchange.link, None)

    def create_connection_error(self) -> PindbError:
        """Return the error of a request that was not sent because of this node's failure."""
        cause = self.failure or TimeoutError("the handshake has not ended")
        return create_connection_error(self.url, cause, is_sent=False)

    def send_attempt(self, attempt: Attempt) -> None:
        """Send ``attempt`` with the others of this event loop iteration, once the node is connected."""
        self.path.record_request()
        self._outbox.add_attempt(attempt)
        self._schedule_flush()

    def finish_upload(self, attempt: Attempt) -> None:
        self._outbox.finish_upload(attempt)
        self._schedule_flush()

    def finish_exchange(self, exchange: Exchange) -> None:
        exchange.link.open_count -= 1
        self._recent_send_times.pop(exchange, None)
        self._schedule_flush()

    def record_ready(self, link: Link, connection: Connection) -> None:
        if link not in self._links:
            connection.drain()
            return
        if not self.is_usable:
            self._network.notify_change()
        if not self.is_configured:
            self._network.direct_access = "available"
        # A proxy is never silent, so only the end of a failure shows that the node itself is there.
        if self.failure:
            self.path.record_response()
        link.connection, self.failure, self._reconnect_interval_seconds = connection, None, 0
        self._is_silent = False
        self._schedule_flush()

    def record_silence(self, link: Link) -> None:
        if link not in self._links:
            return
        self._is_silent |= self.failure is None
        self._record_failure(TimeoutError("the server does not respond"))

    def _record_failure(self, cause: Exception) -> None:
        if self.is_usable:
            self._network.notify_change()
        self.failure, self.failure_time = cause, time.monotonic()
        if not self.is_configured and self._network.direct_access == "untried":
            self._network.direct_access = "failing"

    def close_link(self, link: Link, cause: Exception | None) -> None:
        """Without ``cause``, the link has not failed. Its open requests can still be answered."""
        if link not in self._links:
            return
        if not link.has_sent and self._outbox.can_send():
            cause = cause or ConnectionError("the connection closed before its first request")
        if cause:
            self._record_failure(cause)
            if self._is_silent and not isinstance(cause, HandshakeTimeoutError):
                self._is_silent = False
                self._network.notify_change()
        # After a failure no link sends, so only a new handshake could end it.
        for closed_link in list(self._links) if self.failure else [link]:
            self._links.remove(closed_link)
            if closed_link.connection:
                closed_link.connection.drain()
        if cause:
            interval_seconds = max(2 * self._reconnect_interval_seconds, _MIN_RECONNECT_INTERVAL_SECONDS)
            self._reconnect_interval_seconds = min(interval_seconds, _MAX_RECONNECT_INTERVAL_SECONDS)
            for attempt in self._outbox.take_all_attempts():
                attempt.complete(self.create_connection_error())
        self._schedule_flush()

    def _open_link(self) -> None:
        self._links.append(link := Link(self, self._network))
        self._network.start_task(link.run_connection())

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled and self._outbox.can_send():
            self._is_flush_scheduled = True
            self._network.loop.call_soon(self._flush_outbox)

    def _flush_outbox(self) -> None:
        """Assign the waiting attempts to free streams, and open a further connection if those run out."""
        self._is_flush_scheduled, config = False, self._network.config
        while self._outbox.can_send():
            link = next((link for link in self._links if link.has_free_stream), None)
            if self.failure or not (link and link.connection):
                if not self._links or (not self.failure and all(link.is_multiplexed for link in self._links)):
                    self._open_link()
                return
            recent_limit = config.max_concurrent_attempts or link.connection.default_max_concurrent_attempts
            if not self._check_recent_limit(recent_limit):
                return
            link.open_count += 1
            link.has_sent = True
            attempts = self._outbox.take_attempts(allows_batch=link.allows_batch)
            exchange = Exchange(link, link.connection, attempts, config.authorization)
            if recent_limit < math.inf:
                self._recent_send_times[exchange] = exchange.activity_time

    def _check_recent_limit(self, limit: float) -> bool:
        """Return whether a request may start. If not, a flush follows when the oldest is no longer recent."""
        if len(self._recent_send_times) < limit:
            return True
        exchange, send_time = next(iter(self._recent_send_times.items()))
        if (remaining_seconds := send_time + _MAX_RECENT_AGE_SECONDS - time.monotonic()) <= 0:
            del self._recent_send_times[exchange]
            return True
        if self._recent_age_timer:
            self._recent_age_timer.cancel()
        self._recent_age_timer = self._network.loop.call_later(remaining_seconds, self._schedule_flush)
        return False

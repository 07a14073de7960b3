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
from ._retry_budget import RetryBudget

_MIN_RECONNECT_INTERVAL_SECONDS = 0.1
_MAX_RECONNECT_INTERVAL_SECONDS = 5
# The interval between connections to nodes from the routes while none of them is reachable.
_PROBE_INTERVAL_SECONDS = 0.1
# Failed attempts replace a connection at most this often.
_MIN_CONNECTION_AGE_SECONDS = 1
# An older request does not count against max_concurrent_attempts, so that slow calls cannot block all others.
_MAX_RECENT_AGE_SECONDS = 1
# How long after an owner has become silent one request tries another path. A dead owner is replaced by then.
_FIRST_PATH_TEST_DELAY_SECONDS = 0.75
_PATH_TEST_INTERVAL_SECONDS = 1
# The timeout of a liveness check, and the minimum interval between two.
LIVENESS_TIMEOUT_SECONDS = 1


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
        # When the first path test is due. It is present while the failure is only silence.
        self._path_test_time: float | None = None
        # When each method's next path test is due. A long call must not delay other methods' tests.
        self._method_test_times: dict[str, float] = {}
        self._next_liveness_check_time = -math.inf
        # Whether pings were answered, as by a proxy, while the latest liveness check timed out.
        self._answers_only_pings = False
        # When the latest period of silence began.
        self._silence_start_time = -math.inf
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
        return self.failure is None and (self.is_configured or self._network.direct_access != "failing")

    @property
    def is_silent(self) -> bool:
        """Whether the node is unusable only because it has not answered, as may be due to overload."""
        return self._path_test_time is not None and (
            self.is_configured or self._network.direct_access != "failing"
        )

    def is_monitored(self, link: Link) -> bool:
        """Whether pings on ``link`` would detect the node's silence."""
        return link in self._links and link.is_multiplexed and not self._answers_only_pings

    def try_start_liveness_check(self, now: float) -> bool:
        """Return whether a request may now check that the node, and not only a proxy, answers the pings."""
        has_pings = any(link.is_multiplexed for link in self._links)
        if self.failure or not has_pings or now < self._next_liveness_check_time:
            return False
        self._next_liveness_check_time = now + LIVENESS_TIMEOUT_SECONDS
        return True

    def finish_liveness_check(self, start_time: float, *, has_timed_out: bool) -> None:
        """A timeout does not count if the node has become silent since ``start_time``, as under overload."""
        self._answers_only_pings = has_timed_out and self._silence_start_time < start_time

    def try_start_path_test(self, path: str) -> bool:
        """Return whether one request for ``path`` may now go to this silent node through another one."""
        now, method = time.monotonic(), path.rpartition("/")[2]
        if self._path_test_time is None or now < self._method_test_times.get(method, self._path_test_time):
            return False
        self._method_test_times[method] = now + _PATH_TEST_INTERVAL_SECONDS
        return True

    def finish_path_test(self, start_time: float) -> None:
        """Record an answer. If the node has been silent since ``start_time``, the direct path has failed."""
        if self._silence_start_time <= start_time:
            self._record_path_failure()

    def _record_path_failure(self) -> None:
        if self._path_test_time is not None:
            self._network.notify_change()
        self._path_test_time = None

    def reconnect_if_due(self) -> None:
        """Start a connection to an unusable node, unless the last one failed too recently."""
        now = time.monotonic()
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
        link.connection, self.failure, self._reconnect_interval_seconds = connection, None, 0
        self._path_test_time = None
        self._schedule_flush()

    def record_silence(self, link: Link) -> None:
        if link not in self._links:
            return
        if self.failure is None:
            self._silence_start_time = time.monotonic()
            self._method_test_times.clear()
            self._path_test_time = self._silence_start_time + _FIRST_PATH_TEST_DELAY_SECONDS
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
            if not isinstance(cause, HandshakeTimeoutError):
                self._record_path_failure()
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

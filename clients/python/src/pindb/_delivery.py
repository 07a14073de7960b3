"""Delivers requests: first attempts, copies for when a node is silent, and retries after failures.

docs/internals/client-algorithm.md specifies the algorithm. All of it runs in the callbacks of one event loop.
"""

import asyncio
import math
import random
import time
from collections.abc import Container, Iterable
from functools import partial
from typing import Any, Literal

from ._changes import CHANGES_PATH
from ._errors import PindbError
from ._exchange import Attempt, Reply
from ._network import Config, Network
from ._node import Node
from ._requests import CLUSTER_TARGET, Request, decode_error
from ._retry_budget import RetryBudget
from ._route_discovery import CompletionHandler, RouteDiscovery
from ._routes import NO_ROUTE, Route, Routes, RouteTable

_INITIAL_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 0.5
_MAX_TIMEOUT_SECONDS = 365 * 86_400
# How long a request waits for its group's first table, before it is sent without a route.
_MAX_TABLE_WAIT_SECONDS = 1
# The age at which a request first asks whether its owner has been replaced. No failover ends sooner.
_FIRST_LOOKUP_AGE_SECONDS = 0.5
_MIN_LOOKUP_INTERVAL_SECONDS = 0.25
# The standby learns of a failover first. After this age it may be isolated together with the owner.
_MAX_STANDBY_LOOKUP_AGE_SECONDS = 2
# Each this many bytes of a request's body add a second to its attempt_timeout_seconds.
_BODY_BYTES_PER_SECOND = 2**20
# On a slow link a larger body delays the pings behind it, so silence does not show a failed connection.
_MAX_SMALL_BODY_BYTES = 64 * 1024
# An attempt that has not failed within this time counts as accepted, so a long call does not keep its token.
_REFUND_DELAY_SECONDS = 0.25


class Transport:
    """The state that a client's requests share. It belongs to the event loop that creates it."""

    def __init__(self, config: Config) -> None:
        self.network = Network(config, self._notify_change)
        self.routes = Routes(self.network)
        self.discovery = RouteDiscovery(self.network, self.routes, self.start_delivery)
        # For the requests whose owner is not known.
        self.retry_budget = RetryBudget()
        # The requests that have not ended, in their order of arrival.
        self.deliveries: dict[Request[Any], _Delivery] = {}
        # How far cluster time is ahead of this machine's clock, as of the latest refusal of a key's time.
        self.clock_offset_ms = 0
        self._is_change_pending = False

    def start_delivery(self, request: Request[Any], handle_completion: CompletionHandler) -> None:
        request.generate_key(self.clock_offset_ms)
        delivery = self.deliveries[request] = _Delivery(self, request, handle_completion)
        delivery.start()

    def cancel_delivery(self, request: Request[Any]) -> None:
        if delivery := self.deliveries.get(request):
            message = "the request was cancelled, or its client was closed"
            delivery.finish(PindbError("connection", "connection_failed", message, "not_applied"))

    async def aclose(self) -> None:
        for request in list(self.deliveries):
            self.cancel_delivery(request)
        await self.network.aclose()

    def _notify_change(self) -> None:
        if not self._is_change_pending:
            self._is_change_pending = True
            self.network.loop.call_soon(self._broadcast_change)

    def _broadcast_change(self) -> None:
        self._is_change_pending = False
        for delivery in list(self.deliveries.values()):
            delivery.handle_change()


def _is_replaced(attempt: Attempt, route: Route) -> bool:
    return attempt.is_direct and route.owner not in (None, attempt.node)


def _may_delay_pings(attempt: Attempt) -> bool:
    return attempt.exchange is not None and len(attempt.request.body or b"") > _MAX_SMALL_BODY_BYTES


def _find_silent_owner(request: Request[Any], route: Route) -> Node | None:
    """Return the owner if it is silent. It may only be slow, and any other node would forward to it."""
    return route.owner if route.owner and route.owner.is_silent and not request.max_staleness_ms else None


def _is_on_silent_owner(attempt: Attempt, route: Route) -> bool:
    return attempt.node is _find_silent_owner(attempt.request, route) and not _may_delay_pings(attempt)


def _is_stalled(attempt: Attempt, route: Route) -> bool:
    """Whether the attempt's node is unusable, unless as a silent owner, or has been replaced as the owner."""
    is_usable = attempt.node.is_usable or _may_delay_pings(attempt) or _is_on_silent_owner(attempt, route)
    return not is_usable or _is_replaced(attempt, route)


def _refund_token_if_due(attempt: Attempt, now: float) -> None:
    if (refund_token := attempt.refund_token) and now >= attempt.refund_time:
        activity_time = attempt.exchange.activity_time if attempt.exchange and attempt.node.is_usable else now
        attempt.refund_time = activity_time + _REFUND_DELAY_SECONDS
        if now >= attempt.refund_time:
            attempt.refund_token, attempt.refund_time = None, math.inf
            refund_token(is_answered=False)


# Attempts start only in the state "sending". In "draining", only those that were sent can still succeed.
_State = Literal["awaiting_table", "sending", "backing_off", "awaiting_token", "draining", "ended"]


class _Delivery:
    def __init__(
        self, transport: Transport, request: Request[Any], handle_completion: CompletionHandler
    ) -> None:
        config, timeout = transport.network.config, request.options.timeout_seconds
        self._transport = transport
        self._request = request
        self._handle_completion = handle_completion
        self._state: _State = "sending"
        # Present if the request follows its entity's route.
        self._table: RouteTable | None = None
        self._timeout_seconds = min(
            _MAX_TIMEOUT_SECONDS, config.timeout_seconds if timeout is None else float(timeout)
        )
        self._start_time = now = time.monotonic()
        self._deadline = now + self._timeout_seconds
        # No attempt is sent after this, since it would have too little time to be answered.
        self._send_deadline = now + 0.9 * self._timeout_seconds
        self._lookup_time = now + _FIRST_LOOKUP_AGE_SECONDS
        # When "awaiting_table" or "backing_off" ends.
        self._resume_time = math.inf
        # When the latest attempt becomes overdue, if it was sent at once.
        self._copy_time = math.inf
        self._timer: asyncio.TimerHandle | None = None
        # The attempts that still run, oldest first. Only the last can be unsent.
        self._attempts: list[Attempt] = []
        self._attempt_timeout_seconds = config.attempt_timeout_seconds
        if request.max_staleness_ms:
            self._attempt_timeout_seconds = min(config.attempt_timeout_seconds, self._timeout_seconds / 3)
        self._backoff_seconds = _INITIAL_BACKOFF_SECONDS
        # The budget at which the request waits in the state "awaiting_token".
        self._awaited_budget = transport.retry_budget
        self._last_error: PindbError | None = None
        self._avoided_node: Node | None = None
        # Whether an attempt that has ended or was cancelled may have had an effect.
        self._is_outcome_unknown = False
        self._is_key_replaced = False

    def start(self) -> None:
        target = self._request.target
        if target is not CLUSTER_TARGET and self._transport.network.config.use_direct_routing:
            self._table = self._transport.discovery.refresh_table(target.site, self._start_time)
        route = self._find_route()
        self._get_budget(route).record_request()
        if self._table and not self._table.is_initialized:
            self._state = "awaiting_table"
            self._resume_time = self._start_time + min(_MAX_TABLE_WAIT_SECONDS, self._timeout_seconds / 4)
        else:
            self._start_next_attempt()
            self._look_for_successor(route, is_scheduled=False)
            # With a short timeout, the request ends before its first timer.
            self._test_path_if_due(route, self._start_time, is_call_slow=False)
        self._schedule_timer()

    def handle_change(self) -> None:
        """React to a change of a route, or of whether a node is usable."""
        if self._state == "awaiting_table" and self._table and self._table.is_initialized:
            self._start_next_attempt()
        elif not self._follow_route():
            return
        self._schedule_timer()

    def finish(self, result: bytes | PindbError) -> None:
        self._cancel_retry("ended")
        self._cancel_attempts(self._attempts)
        if self._timer:
            self._timer.cancel()
        del self._transport.deliveries[self._request]
        options = self._request.options
        has_caller_key = options.idempotency_key is not None and not options.is_read_only
        # An earlier request with the caller's key may still be in transit, whatever this one has found.
        if isinstance(result, PindbError) and (self._is_outcome_unknown or has_caller_key):
            result.outcome = "unknown"
        if isinstance(result, PindbError) and result.cluster_time_ms is not None:
            self._transport.clock_offset_ms = result.cluster_time_ms - time.time_ns() // 1_000_000
            # A new key is safe only if no attempt with the old one has run.
            if result.outcome == "not_applied" and not self._is_key_replaced:
                self._restart()
                return
        if isinstance(result, PindbError) and self._request.drop_refused_sequence(result):
            self._restart()
            return
        self._handle_completion(result)

    def _restart(self) -> None:
        """Deliver the request again, with a new key if it has a generated one."""
        self._request.generate_key(self._transport.clock_offset_ms)
        delivery = _Delivery(self._transport, self._request, self._handle_completion)
        delivery._deadline, delivery._send_deadline = self._deadline, self._send_deadline
        delivery._is_key_replaced = True
        self._transport.deliveries[self._request] = delivery
        delivery.start()

    def _find_route(self) -> Route:
        if self._table and self._request.max_staleness_ms:
            return self._table.get_site_route(self._request.target.hash)
        return self._table.get_route(self._request.target.hash) if self._table else NO_ROUTE

    def _get_budget(self, route: Route) -> RetryBudget:
        return route.owner.retry_budget if route.owner else self._transport.retry_budget

    def _has_live_attempt(self, route: Route) -> bool:
        """Whether an attempt is running on whose response the request still counts."""
        return any(not attempt.is_overdue and not _is_stalled(attempt, route) for attempt in self._attempts)

    def _find_node(self, route: Route, excluded_nodes: Container[Node | None] = ()) -> Node | None:
        """Return the first usable node that is not excluded. A silent owner counts as usable."""
        if (owner := _find_silent_owner(self._request, route)) and owner not in excluded_nodes:
            return owner
        return self._transport.routes.find_usable_node(route, excluded_nodes)

    def _look_for_successor(self, route: Route, *, is_scheduled: bool) -> None:
        """Start a lookup if ``is_scheduled``, or if the owner is silent."""
        silent_owner = _find_silent_owner(self._request, route)
        if self._table and (is_scheduled or silent_owner):
            now = time.monotonic()
            is_overdue = silent_owner is not None and silent_owner.path.is_overdue(now)
            prefers_standby = now - self._start_time < _MAX_STANDBY_LOOKUP_AGE_SECONDS and not is_overdue
            self._transport.discovery.look_for_successor(
                self._table, self._request.target, silent_owner, prefers_standby=prefers_standby
            )

    def _schedule_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._state == "ended":
            return
        wake_time = min(self._send_deadline, self._resume_time, self._lookup_time, self._copy_time)
        if self._attempts:
            wake_time = min(wake_time, self._attempts[-1].refund_time)
        delay_seconds = (self._deadline if self._state == "draining" else wake_time) - time.monotonic()
        self._timer = self._transport.network.loop.call_later(delay_seconds, self._handle_timer)

    def _start_next_attempt(self) -> Attempt:
        """Start an attempt on the best node, preferably not one that has the request or has failed it."""
        route = self._find_route()
        node = (
            self._find_node(route, [self._avoided_node, *[attempt.node for attempt in self._attempts]])
            or self._find_node(route)
            or self._transport.routes.select_fallback_node()
        )
        self._state, self._resume_time = "sending", math.inf
        return self._start_attempt(node, route)

    def _follow_route(self) -> bool:
        """Apply the present route, and the state of its nodes. Return whether the timer must be set again."""
        route = self._find_route()
        self._look_for_successor(route, is_scheduled=False)
        are_all_stalled = all(_is_stalled(attempt, route) for attempt in self._attempts)
        if self._state == "awaiting_token" and self._awaited_budget is not self._get_budget(route):
            self._cancel_retry("sending")
            if not (are_all_stalled and any(_is_replaced(attempt, route) for attempt in self._attempts)):
                self._wait_for_token()
                return True
        if self._state != "sending" or time.monotonic() >= self._send_deadline:
            return False
        return are_all_stalled and self._bypass_stalled_attempts(route)

    def _bypass_stalled_attempts(self, route: Route) -> bool:
        """Move an unsent request to a usable node, or send a copy there. Return whether there is one."""
        if not (node := self._find_node(route, [attempt.node for attempt in self._attempts])):
            return False
        # A new owner gets each request once without a token, like any owner.
        if self._attempts and self._attempts[-1].exchange and not _is_replaced(self._attempts[-1], route):
            self._wait_for_token()
        else:
            self._start_attempt(node, route)
        return True

    def _test_path_if_due(self, route: Route, now: float, *, is_call_slow: bool) -> None:
        if (
            (owner := None if self._request.max_staleness_ms else route.owner)
            and owner.path.is_test_due(now, is_call_slow=is_call_slow)
            and (owner.is_usable or owner.is_silent)
        ):
            self._transport.discovery.test_path(owner, route.standby, self._request.target)

    def _start_attempt(self, node: Node, route: Route) -> Attempt:
        # A copy is cancelled if an earlier attempt is answered, which it could not be in a batch.
        # A stalled node's writes are too many for that, and their keys keep them from running twice.
        is_abandoned = _is_replaced if self._request.options.is_read_only else _is_stalled
        allows_batch = all(not other.exchange or is_abandoned(other, route) for other in self._attempts)
        # Any other attempt may be about to finish a long call.
        self._cancel_attempts(
            attempt
            for index, attempt in enumerate(self._attempts)
            if not attempt.exchange or (index > 0 and _is_stalled(attempt, route))
        )
        if self._request.path == CHANGES_PATH:
            # Each attempt downloads the page from the object store, so only two run.
            self._cancel_attempts([other for other in self._attempts if not _is_stalled(other, route)][1:])
        attempt = Attempt(node, self._request, self._deadline, self._handle_result)
        attempt.is_direct, attempt.allows_batch = route.owner is node, allows_batch
        self._attempts.append(attempt)
        self._schedule_copy(time.monotonic())
        return attempt

    def _schedule_copy(self, activity_time: float) -> None:
        transfer_seconds = len(self._request.body or b"") / _BODY_BYTES_PER_SECOND
        self._copy_time = activity_time + self._attempt_timeout_seconds + transfer_seconds

    def _cancel_attempts(self, attempts: Iterable[Attempt]) -> None:
        """An attempt that was sent may still take effect."""
        for attempt in list(attempts):
            self._attempts.remove(attempt)
            self._is_outcome_unknown |= attempt.exchange is not None
            attempt.cancel()

    def _handle_result(self, attempt: Attempt, reply: Reply | PindbError) -> None:
        self._attempts.remove(attempt)
        result = reply if isinstance(reply, PindbError) else self._read_reply(attempt.node, reply)
        if isinstance(reply, Reply) and reply.is_batch_refusal:
            self._start_attempt(attempt.node, self._find_route())
            return
        if isinstance(result, PindbError) and result.is_transient:
            if result.kind in ("unavailable", "timeout"):
                attempt.node.replace_connection(attempt)
            self._handle_failure(attempt.node, result)
            self._follow_route()
            self._schedule_timer()
            return
        self.finish(result)
        if attempt.refund_token:
            attempt.refund_token(is_answered=True)

    def _read_reply(self, node: Node, reply: Reply) -> bytes | PindbError:
        # Any node may answer a stale read, so its reply says nothing about the owner.
        if self._table and not reply.is_batch_refusal and not self._request.max_staleness_ms:
            self._transport.discovery.check_route(self._table, self._request.target, node, reply.owner_url)
        if reply.status < 300:
            return reply.body
        # The response may describe only one of a proxy's copies of the attempt.
        is_single_copy = node.is_advertised or self._transport.network.config.urls_never_repeat
        self._is_outcome_unknown |= not is_single_copy and not self._request.options.is_read_only
        return decode_error(reply.status, reply.retry_after, reply.body)

    def _handle_failure(self, node: Node, error: PindbError) -> None:
        now, route = time.monotonic(), self._find_route()
        self._get_budget(route).record_failure(is_overload=error.kind == "overloaded")
        is_unreachable = error.outcome == "not_applied" and not node.is_usable
        can_retry_at_once = error.kind == "connection" and (self._last_error is None or is_unreachable)
        # A later refusal says nothing about an earlier attempt that may still be in transit.
        self._is_outcome_unknown |= error.outcome == "unknown"
        self._last_error = error
        # An overloaded owner is not avoided, since forwarding would spread its overload.
        self._avoided_node = node if error.kind in ("unavailable", "timeout") else None
        retry_time = now + (error.retry_after_seconds or 0) + self._backoff_seconds * random.uniform(0.5, 1)
        self._backoff_seconds = min(2 * self._backoff_seconds, _MAX_BACKOFF_SECONDS)
        if self._state == "draining" or retry_time >= self._send_deadline:
            self._stop_sending(now)
        elif self._state == "sending" and not self._has_live_attempt(route):
            if can_retry_at_once and self._transport.routes.find_usable_node(route):
                self._start_next_attempt()
            else:
                self._state, self._resume_time = "backing_off", retry_time

    def _handle_timer(self) -> None:
        now = time.monotonic()
        if self._state == "draining" or now >= self._send_deadline:
            self._stop_sending(now)
        else:
            for attempt in self._attempts:
                _refund_token_if_due(attempt, now)
            if now >= self._resume_time:
                self._resume_sending()
            if now >= self._lookup_time:
                self._lookup_time = now + max(_MIN_LOOKUP_INTERVAL_SECONDS, (now - self._start_time) / 4)
                route = self._find_route()
                self._look_for_successor(route, is_scheduled=True)
                self._test_path_if_due(route, now, is_call_slow=True)
            if now >= self._copy_time:
                self._copy_overdue_attempt(now)
            self._follow_route()
        self._schedule_timer()

    def _resume_sending(self) -> None:
        if self._state == "awaiting_table":
            self._start_next_attempt()
        else:
            self._wait_for_token()

    def _wait_for_token(self) -> None:
        self._state, self._resume_time = "awaiting_token", math.inf
        self._awaited_budget = self._get_budget(self._find_route())
        self._awaited_budget.add_waiter(self._request.target.path, self._start_retry)

    def _start_retry(self) -> None:
        now, self._state = time.monotonic(), "sending"
        refund_token = partial(self._awaited_budget.refund_token, now)
        # A stalled node may have been heard during the wait. A synchronous refund would recurse.
        if self._has_live_attempt(self._find_route()):
            self._transport.network.loop.call_soon(partial(refund_token, is_answered=False))
            return
        attempt = self._start_next_attempt()
        attempt.refund_token, attempt.refund_time = refund_token, now + _REFUND_DELAY_SECONDS
        self._schedule_timer()

    def _cancel_retry(self, next_state: _State) -> None:
        if self._state == "awaiting_token":
            self._awaited_budget.remove_waiter(self._request.target.path, self._start_retry)
        self._state = next_state

    def _copy_overdue_attempt(self, now: float) -> None:
        # An attempt that has not been sent counts as active.
        times = [attempt.exchange.activity_time if attempt.exchange else now for attempt in self._attempts]
        self._schedule_copy(max(times, default=now))
        if now < self._copy_time:
            return
        self._schedule_copy(now)
        attempt, route = self._attempts[-1], self._find_route()
        if not attempt.exchange or _is_on_silent_owner(attempt, route):
            return
        # The owner has the request, so a copy would only add to its load. A stale read's host is no owner.
        if (
            attempt.node is route.owner
            and not self._request.max_staleness_ms
            and attempt.node.is_usable
            and attempt.node.is_monitored(attempt.exchange.link)
        ):
            return
        # The probe would hold back every call to the only usable URL, although that may be a load balancer.
        if self._transport.routes.find_usable_node(NO_ROUTE, [attempt.node]):
            attempt.node.probe_for_silence(attempt)
        attempt.is_overdue = True
        attempt.node.replace_connection(attempt)
        if self._state == "sending" and self._get_budget(route).try_take_free_token():
            self._attempt_timeout_seconds *= 2
            self._start_next_attempt()

    def _stop_sending(self, now: float) -> None:
        """Cancel whatever has not been sent, and fail unless a sent attempt can still be answered in time."""
        self._cancel_retry("draining")
        unsent_attempt = self._attempts.pop() if self._attempts and not self._attempts[-1].exchange else None
        if unsent_attempt:
            unsent_attempt.cancel()
        if self._attempts:
            if now >= self._deadline:
                message = f"no response within {self._timeout_seconds} s"
                self.finish(PindbError("timeout", "timeout", message, "unknown"))
        elif self._last_error:
            self.finish(self._last_error)
        elif unsent_attempt and not unsent_attempt.node.is_connected:
            self.finish(unsent_attempt.node.create_connection_error())
        else:
            message = f"the request was queued in the client for most of its {self._timeout_seconds} s"
            self.finish(PindbError("overloaded", "client_overloaded", message, "not_applied"))

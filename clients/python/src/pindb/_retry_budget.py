"""Bounds the retries and copies that one owner gets from a client."""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable

_MAX_TOKENS = 100.0
_REFILL_INTERVAL_SECONDS = 0.1
_TOKENS_PER_REQUEST = 0.05
# The retries in flight therefore double with each round trip once an outage has ended.
_FULL_REFUND = 2
# With _TOKENS_PER_REQUEST, retries therefore add at most a tenth to the load of an owner that refuses calls.
_PARTIAL_REFUND = 0.5
# For this long after a 429, an attempt without an answer is more likely queued than accepted.
_OVERLOAD_DURATION_SECONDS = 1


class RetryBudget:
    """Each retry takes a token, and waits while there is none."""

    def __init__(self) -> None:
        # The waiting retries by entity, in round-robin order. No queue is empty.
        self._waiters: OrderedDict[str, OrderedDict[Callable[[], None], None]] = OrderedDict()
        self._token_count = _MAX_TOKENS
        self._refill_time = time.monotonic()
        self._is_refill_scheduled = False
        self._last_failure_time = self._last_overload_time = -math.inf

    def record_request(self) -> None:
        self._token_count += _TOKENS_PER_REQUEST
        self._start_waiters()

    def record_failure(self, *, is_overload: bool) -> None:
        """Record the transient failure of any attempt, with or without a token."""
        self._last_failure_time = time.monotonic()
        if is_overload:
            self._last_overload_time = self._last_failure_time

    def refund_token(self, take_time: float, *, is_answered: bool) -> None:
        """``is_answered`` is false for an attempt that is still running, and so may yet fail."""
        failure_time = self._last_overload_time
        if not is_answered:
            failure_time = max(self._last_failure_time, failure_time + _OVERLOAD_DURATION_SECONDS)
        self._token_count += _PARTIAL_REFUND if failure_time >= take_time else _FULL_REFUND
        self._start_waiters()

    def try_take_free_token(self) -> bool:
        """Take a token only if no retry waits for one."""
        return not self._waiters and self._try_take_token()

    def _try_take_token(self) -> bool:
        now = time.monotonic()
        refill_count = (now - self._refill_time) / _REFILL_INTERVAL_SECONDS
        self._token_count = min(self._token_count + refill_count, _MAX_TOKENS)
        self._refill_time = now
        if self._token_count < 1:
            return False
        self._token_count -= 1
        return True

    def add_waiter(self, key: str, start_retry: Callable[[], None]) -> None:
        """Call ``start_retry``, possibly synchronously, once a token is taken in the turn of ``key``."""
        self._waiters.setdefault(key, OrderedDict())[start_retry] = None
        self._start_waiters()

    def remove_waiter(self, key: str, start_retry: Callable[[], None]) -> None:
        if queue := self._waiters.get(key):
            queue.pop(start_retry, None)
            if not queue:
                del self._waiters[key]

    def _start_waiters(self) -> None:
        while self._waiters and self._try_take_token():
            key, queue = self._waiters.popitem(last=False)
            start_retry, _ = queue.popitem(last=False)
            if queue:
                self._waiters[key] = queue
            start_retry()
        if self._waiters and not self._is_refill_scheduled:
            self._is_refill_scheduled = True
            asyncio.get_running_loop().call_later(_REFILL_INTERVAL_SECONDS, self._handle_refill)

    def _handle_refill(self) -> None:
        self._is_refill_scheduled = False
        self._start_waiters()

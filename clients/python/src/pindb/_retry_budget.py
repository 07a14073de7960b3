"""Bounds the retries of all of a client's requests."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable

_MAX_TOKENS = 100.0
_REFILL_INTERVAL_SECONDS = 0.1


class RetryBudget:
    """Each retry takes a token, and waits while there is none."""

    def __init__(self) -> None:
        # The waiting retries by entity, in round-robin order. No queue is empty.
        self._waiters: OrderedDict[str, OrderedDict[Callable[[], None], None]] = OrderedDict()
        self._token_count = _MAX_TOKENS
        self._refill_time = time.monotonic()
        self._is_refill_scheduled = False

    def record_request(self) -> None:
        """Retries that fail therefore add at most a tenth to the load."""
        self._token_count += 0.1
        self._start_waiters()

    def record_successful_retry(self) -> None:
        """The retries in flight therefore double with each round trip once an outage has ended."""
        self._token_count += 2
        self._start_waiters()

    def try_take_token(self) -> bool:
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
        while self._waiters and self.try_take_token():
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

"""Shares a node's streams among entities, so that one entity's backlog does not delay calls to others."""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import Generic, TypeVar

# A slower response suggests that the server's queue is at least half full.
_MAX_FAST_LATENCY_SECONDS = 0.1
# A window that has not changed for this long grows by one, so that long calls cannot block their entity.
_WINDOW_STALL_TIMEOUT_SECONDS = 0.5
# An older stream does not count against max_concurrent_attempts, so that slow calls cannot block all others.
_MAX_RECENT_AGE_SECONDS = 1
_POLL_INTERVAL_SECONDS = 0.1

Item = TypeVar("Item")


def compute_window_growth(latency_seconds: float, remaining_seconds: float) -> float:
    """A window shrinks by one per refusal, so it settles where the server refuses about one call in 33."""
    if latency_seconds > remaining_seconds / 3:
        return 0
    return 1 / 32 if latency_seconds > _MAX_FAST_LATENCY_SECONDS else 1 / 8


class FairQueue(Generic[Item]):
    """One FIFO queue per key. ``queues`` is in round-robin order, and none of its values is empty."""

    def __init__(self) -> None:
        self.queues: OrderedDict[str, OrderedDict[Item, None]] = OrderedDict()

    def add_item(self, key: str, item: Item) -> None:
        self.queues.setdefault(key, OrderedDict())[item] = None

    def remove_item(self, key: str, item: Item) -> bool:
        """Return whether ``item`` was queued."""
        queue = self.queues.get(key)
        if not queue or item not in queue:
            return False
        del queue[item]
        if not queue:
            del self.queues[key]
        return True

    def pop_item(self, key: str, *, is_newest: bool = False) -> Item:
        """Remove the oldest or the newest item of ``key``, and give the other keys the next turns."""
        self.queues.move_to_end(key)
        item = next(reversed(self.queues[key]) if is_newest else iter(self.queues[key]))
        self.remove_item(key, item)
        return item


class _EntityState:
    open_count = 0
    # The limit on open_count since the server refused a call to the entity.
    window = math.inf
    window_change_time = math.inf

    def set_window(self, window: float) -> None:
        self.window = window
        self.window_change_time = time.monotonic()


class StreamQueue(Generic[Item]):
    def __init__(self, start_item: Callable[[Item], None], get_late_time: Callable[[Item], float]) -> None:
        """``get_late_time`` returns when half of an item's timeout has passed."""
        self._get_late_time = get_late_time
        self._loop = asyncio.get_running_loop()
        self._start_item = start_item
        self._entities: dict[str, _EntityState] = {}
        self._waiters: FairQueue[Item] = FairQueue()
        self._recent_start_times: dict[Item, float] = {}
        self._stream_limit = self._open_count = 0
        self._recent_limit = math.inf
        self._is_dispatch_scheduled = self._is_poll_scheduled = False

    def set_limits(self, stream_limit: int, recent_limit: float = math.inf) -> None:
        """``recent_limit`` applies to the streams that are under a second old."""
        self._stream_limit = stream_limit
        self._recent_limit = recent_limit
        self._schedule_dispatch()

    def add_item(self, key: str, item: Item) -> None:
        """Start ``item`` now, or in the turn of the entity ``key``."""
        if (entity := self._entities.get(key)) is None:
            entity = self._entities[key] = _EntityState()
        if key in self._waiters.queues:
            self._waiters.add_item(key, item)
        elif not self._is_dispatch_scheduled and self._can_start(entity):
            self._open_stream(entity, item)
        else:
            self._waiters.add_item(key, item)
            self._schedule_dispatch()

    def remove_item(self, key: str, item: Item, *, is_refused: bool, window_growth: float) -> None:
        """Remove a waiting or started item. ``is_refused`` means a 429 or a timeout."""
        entity = self._entities[key]
        if not self._waiters.remove_item(key, item):
            entity.open_count -= 1
            self._open_count -= 1
            self._recent_start_times.pop(item, None)
            if is_refused:
                entity.set_window(max(entity.open_count, 1))
            elif entity.window < math.inf and window_growth > 0:
                entity.set_window(entity.window + window_growth)
            self._schedule_dispatch()
        if entity.open_count == 0 and key not in self._waiters.queues:
            del self._entities[key]

    def list_waiting_items(self) -> list[Item]:
        return [item for queue in self._waiters.queues.values() for item in queue]

    def _count_free_streams(self) -> int:
        is_limited = len(self._recent_start_times) >= self._recent_limit
        return 0 if is_limited else self._stream_limit - self._open_count

    def _can_start(self, entity: _EntityState) -> bool:
        return entity.open_count + 1 <= entity.window and entity.open_count < self._count_free_streams()

    def _open_stream(self, entity: _EntityState, item: Item) -> None:
        entity.open_count += 1
        self._open_count += 1
        if self._recent_limit < math.inf:
            self._recent_start_times[item] = time.monotonic()
        self._start_item(item)

    def _schedule_dispatch(self) -> None:
        if self._waiters.queues and not self._is_dispatch_scheduled:
            self._is_dispatch_scheduled = True
            self._loop.call_soon(self._dispatch_items)

    def _poll_waiters(self) -> None:
        self._is_poll_scheduled = False
        min_time = time.monotonic() - _MAX_RECENT_AGE_SECONDS
        start_times = self._recent_start_times.items()
        self._recent_start_times = {item: start for item, start in start_times if start > min_time}
        self._schedule_dispatch()

    def _dispatch_items(self) -> None:
        self._is_dispatch_scheduled = False
        now, queues = time.monotonic(), self._waiters.queues
        # Free streams only decrease here, so an entity that cannot start is skipped until the next dispatch.
        skipped_queues = []
        while queues and self._count_free_streams() > 0:
            key = next(iter(queues))
            entity = self._entities[key]
            if now - entity.window_change_time >= _WINDOW_STALL_TIMEOUT_SECONDS:
                entity.set_window(entity.window + 1)
            if self._can_start(entity):
                # In a lasting overload, FIFO order would send every request just before its deadline.
                is_oldest_late = self._get_late_time(next(iter(queues[key]))) <= now
                self._open_stream(entity, self._waiters.pop_item(key, is_newest=is_oldest_late))
            else:
                skipped_queues.append(queues.popitem(last=False))
        queues.update(skipped_queues)
        if queues and not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._loop.call_later(_POLL_INTERVAL_SECONDS, self._poll_waiters)

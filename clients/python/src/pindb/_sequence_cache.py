"""The highest sequence that a client has seen of each entity, which its stale reads must include (L2)."""

import os
import threading

# A cache has at least this many of the most recently seen entities, and at most twice as many.
_GENERATION_SIZE = 32_768
# It is reentrant because a finalizer can run at any time.
_lock = threading.RLock()


def _replace_lock() -> None:
    """A forked child can inherit the lock from a thread that it lacks."""
    global _lock
    _lock = threading.RLock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_replace_lock)


class SequenceCache:
    def __init__(self) -> None:
        self._current: dict[int, int] = {}
        self._previous: dict[int, int] = {}

    def get_sequence(self, entity_hash: int) -> int:
        """Return 0 for an unknown entity."""
        with _lock:
            return self._current.get(entity_hash) or self._previous.get(entity_hash, 0)

    def record_sequence(self, entity_hash: int, sequence: int) -> None:
        with _lock:
            self._current[entity_hash] = max(sequence, self.get_sequence(entity_hash))
            if len(self._current) >= _GENERATION_SIZE:
                self._previous, self._current = self._current, {}

    def remove_sequence(self, entity_hash: int) -> None:
        with _lock:
            self._current.pop(entity_hash, None)
            self._previous.pop(entity_hash, None)

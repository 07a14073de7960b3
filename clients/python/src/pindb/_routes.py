"""Chooses the node for each attempt. Any node forwards to the owner, so a stale route costs one hop."""

import math
import random
import threading
import time

from cachetools import LRUCache, TTLCache

# How long a node is avoided after it failed to answer.
_FAILURE_COOLDOWN_SECONDS = 30
# A node that answered another request this recently is only slow. Avoiding it would spread its overload.
_RECENT_SUCCESS_SECONDS = 0.5


class Routes:
    def __init__(self, seed_urls: list[str]) -> None:
        self._seed_urls = seed_urls
        self._lock = threading.Lock()
        self._owner_urls: LRUCache[str, str] = LRUCache(65_536)
        self._failure_times: TTLCache[str, float] = TTLCache(4096, _FAILURE_COOLDOWN_SECONDS)
        self._recent_successes: TTLCache[str, bool] = TTLCache(4096, _RECENT_SUCCESS_SECONDS)

    def select_url(self, entity_path: str) -> str:
        """Return the entity's owner, else a random healthy seed, else the seed that failed longest ago."""
        with self._lock:
            owner_url = self._owner_urls.get(entity_path)
            if owner_url is not None and owner_url not in self._failure_times:
                return owner_url
            return min(
                self._seed_urls, key=lambda url: (self._failure_times.get(url, -math.inf), random.random())
            )

    def record_owner(self, entity_path: str, owner_url: str, source_url: str) -> None:
        """Record the owner that the node at ``source_url`` named, unless that would downgrade from TLS."""
        if owner_url.startswith(("https://", source_url.split("//")[0] + "//")):
            with self._lock:
                self._owner_urls[entity_path] = owner_url.rstrip("/")

    def remove_owner(self, entity_path: str) -> None:
        with self._lock:
            self._owner_urls.pop(entity_path, None)

    def record_success(self, url: str) -> None:
        with self._lock:
            self._recent_successes[url] = True

    def record_failure(self, url: str, *, is_timeout: bool) -> None:
        with self._lock:
            if not (is_timeout and url in self._recent_successes):
                self._failure_times[url] = time.monotonic()

"""The attempts that wait to be sent to one node, and how they are divided into HTTP requests."""

import math
from collections import deque

from ._exchange import Attempt
from ._http_requests import MAX_BATCH_BYTES, count_batch_bytes, is_upload

# Larger bodies share the connection's flow control window, so other entities wait for these.
_MAX_UPLOADS_PER_ENTITY = 4


class _EntityQueue:
    __slots__ = ("attempts", "has_turn", "path", "upload_count")

    def __init__(self, path: str) -> None:
        self.path = path
        self.attempts: deque[Attempt] = deque()
        self.upload_count = 0
        # Whether the entity is in Outbox._turns.
        self.has_turn = False


class Outbox:
    """Each entity's attempts leave in order, and the entities take turns."""

    def __init__(self) -> None:
        # The entities that have attempts or uploads, by path.
        self._entities: dict[str, _EntityQueue] = {}
        self._turns: deque[_EntityQueue] = deque()

    def add_attempt(self, attempt: Attempt) -> None:
        self._grant_turn(attempt.request.target.path).attempts.append(attempt)

    def finish_upload(self, attempt: Attempt) -> None:
        self._grant_turn(attempt.request.target.path).upload_count -= 1

    def can_send(self) -> bool:
        return self._find_next_queue() is not None

    def take_attempts(self, *, allows_batch: bool) -> list[Attempt]:
        """Take the attempts of the next HTTP request. After an upload, ``finish_upload`` must follow."""
        attempts: list[Attempt] = []
        free_bytes: float = MAX_BATCH_BYTES if allows_batch else 0
        while entity := self._find_next_queue():
            request = entity.attempts[0].request
            free_bytes -= count_batch_bytes(request) if entity.attempts[0].allows_batch else math.inf
            if free_bytes < 0 and attempts:
                break
            attempts.append(entity.attempts.popleft())
            entity.upload_count += is_upload(request)
            self._turns.rotate(-1)
        return attempts

    def take_all_attempts(self) -> list[Attempt]:
        attempts: list[Attempt] = []
        for entity in self._entities.values():
            attempts += entity.attempts
            entity.attempts.clear()
        return attempts

    def _grant_turn(self, path: str) -> _EntityQueue:
        if (entity := self._entities.get(path)) is None:
            entity = self._entities[path] = _EntityQueue(path)
        if not entity.has_turn:
            entity.has_turn = True
            self._turns.append(entity)
        return entity

    def _find_next_queue(self) -> _EntityQueue | None:
        """Return the queue whose first attempt is the next to leave."""
        while self._turns:
            entity = self._turns[0]
            attempts = entity.attempts
            while attempts and attempts[0].has_ended:
                attempts.popleft()
            if attempts and (
                entity.upload_count < _MAX_UPLOADS_PER_ENTITY or not is_upload(attempts[0].request)
            ):
                return entity
            entity.has_turn = False
            if entity.upload_count == 0:
                del self._entities[entity.path]
            self._turns.popleft()
        return None

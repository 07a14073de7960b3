"""The requests and responses of the change feed."""

import json
from dataclasses import asdict, dataclass, replace
from operator import itemgetter
from typing import Any, Literal, NamedTuple

from ._errors import PindbError
from ._requests import CLUSTER_TARGET, READ_ONLY, Request

CHANGES_PATH = "/v1/changes"
POLL_INTERVAL_SECONDS = 1
_MAX_LIMIT = 100_000


@dataclass(frozen=True, kw_only=True)
class ChangeQuery:
    """Selects a part of the change feed.

    Attributes:
        cursor: The ``cursor`` of the last page that was processed.
        start: Where to start without a cursor.
        shard: One consumer's part of the entities, such as ``0/4``.
        class_name: Only the entities of this class.
        prefix: Only the entities whose names start with this text.
        limit: The most changes in one page.
    """

    cursor: str | None = None
    start: Literal["earliest", "latest"] = "earliest"
    shard: str | None = None
    class_name: str | None = None
    prefix: str | None = None
    limit: int | None = None


class Change(NamedTuple):
    """One commit of one entity, with the values that its transaction passed to ``ctx.emit()``."""

    type: Literal["commit", "deletion"]
    class_name: str
    name: str
    sequence: int
    commit_time_ms: int
    events: list[Any]


@dataclass(frozen=True)
class ChangePage:
    """``cursor`` is the position after ``changes``. ``has_more`` is false at the end of the archive."""

    changes: list[Change]
    cursor: str
    has_more: bool


class FollowerState:
    """Holds the ``query`` of a follower's next page, whose limit is 1 after a timeout and then doubles."""

    def __init__(self, query: ChangeQuery) -> None:
        self.query = query
        self._max_limit = query.limit or _MAX_LIMIT

    def record_page(self, page: ChangePage) -> None:
        limit = self.query.limit and min(2 * self.query.limit, self._max_limit)
        self.query = replace(self.query, cursor=page.cursor, limit=limit)

    def record_error(self, error: PindbError) -> None:
        """Raise ``error`` unless a smaller page may succeed."""
        if error.kind != "timeout" or self.query.limit == 1:
            raise error
        self.query = replace(self.query, limit=1)


def build_changes_request(query: ChangeQuery) -> Request[ChangePage]:
    def convert_response(body: Any) -> ChangePage:
        get_fields = itemgetter("type", "class", "name", "sequence", "commit_time_ms", "events")
        changes = [Change._make(get_fields(change)) for change in body["changes"]]
        return ChangePage(changes, body["cursor"], body["has_more"])

    parameters = asdict(query)
    parameters["class"] = parameters.pop("class_name")
    return Request(CLUSTER_TARGET, "changes", json.dumps(parameters).encode(), READ_ONLY, convert_response)

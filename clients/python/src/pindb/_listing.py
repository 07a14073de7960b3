"""The requests and responses of a listing."""

from operator import itemgetter
from typing import Any, NamedTuple
from urllib.parse import urlencode

from ._requests import CLUSTER_TARGET, READ_ONLY, Request


class ListedEntity(NamedTuple):
    """An entity with its latest commit."""

    class_name: str
    name: str
    sequence: int
    commit_time_ms: int
    alarm_time_ms: int | None


def build_list_request(
    class_name: str | None, prefix: str | None, cursor: str | None
) -> Request[tuple[list[ListedEntity], str | None]]:
    """The result is one page, and the cursor of the next if there is one."""

    def convert_response(body: Any) -> tuple[list[ListedEntity], str | None]:
        get_fields = itemgetter("class", "name", "sequence", "commit_time_ms", "alarm_time_ms")
        return [ListedEntity._make(get_fields(entity)) for entity in body["entities"]], body["next_cursor"]

    parameters = {"limit": 10_000, "class": class_name, "prefix": prefix, "cursor": cursor}
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return Request(CLUSTER_TARGET, f"entities?{query}", None, READ_ONLY, convert_response)

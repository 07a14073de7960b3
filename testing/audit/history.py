"""Indexes over a record, which the checks share."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from typing import Any

from record import OK, Event

# A check yields one item for each assertion: whether it holds, the event that it is about, and what a failure means.
Assertions = Iterator[tuple[bool, Event, str]]


def group_events(events: Iterable[Event], get_key: Callable[[Event], Any]) -> dict[Any, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return groups


def pair_with_earlier_maximum(events: list[Event], get_value: Callable[[Event], int]) -> Iterator[tuple[Event, int]]:
    """Yields each event with the largest value among the events that ended before it started, or 0."""
    ordered = sorted(events, key=lambda event: event.end)
    ends = [event.end for event in ordered]
    maxima = list(itertools.accumulate(map(get_value, ordered), max, initial=0))
    for event in events:
        yield event, maxima[bisect.bisect_left(ends, event.start)]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self._events_by_kind = group_events(events, lambda event: event.kind)

    def select_events(self, *kinds: str) -> list[Event]:
        return [event for kind in kinds for event in self._events_by_kind.get(kind, [])]

    def select_successes(self, *kinds: str) -> list[Event]:
        return [event for event in self.select_events(*kinds) if event.outcome == OK]

    @cached_property
    def settled_time(self) -> float:
        """The time from which no fault is in force and every node has reconnected."""
        return min((event.start for event in self.select_events("settled")), default=float("inf"))

    @cached_property
    def events_by_burst(self) -> dict[str, list[Event]]:
        return group_events(self.events, lambda event: event.burst_id)

    @cached_property
    def upgrade_time(self) -> float:
        """The time from which every node runs the binary under audit."""
        return max((event.end for event in self.select_events("upgrade")), default=0.0)

    @cached_property
    def final_entries(self) -> dict[str, list[list[Any]]]:
        return {event.entity: event.result["entries"] for event in self.select_successes("final_export")}

    @cached_property
    def _final_positions(self) -> dict[tuple[str, str], list[int]]:
        positions = defaultdict(list)
        for entity, entries in self.final_entries.items():
            for entry in entries:
                positions[entity, entry[1]].append(entry[0])
        return positions

    def get_positions(self, entity: str, row_id: str) -> list[int]:
        return self._final_positions.get((entity, row_id), [])

    def has_final_row(self, entity: str, row: list[Any]) -> bool:
        entries = self.final_entries.get(entity, [])
        return bool(0 < row[0] <= len(entries) and entries[row[0] - 1][:3] == row)

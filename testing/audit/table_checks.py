"""Checks each Table against a dictionary to which the same writes are applied."""

from typing import Any

from history import Assertions, History, group_events
from record import NOT_APPLIED, OK


def check_tables(history: History) -> Assertions:
    kinds = ("table_write", "table_read", "table_export", "table_archive_export")
    for events in group_events(history.select_events(*kinds), lambda event: event.entity).values():
        confirmed: dict[int, list[Any]] = {}
        # The state if the write that is being retried has been applied.
        pending = confirmed
        for event in sorted(events, key=lambda event: event.start):
            if event.kind == "table_write" and event.outcome != NOT_APPLIED:
                pending = confirmed | {position: [position, event.id, count] for position, count in event.arguments}
                if event.outcome == OK:
                    confirmed = pending
            if event.outcome != OK:
                continue
            rows = event.rows
            if event.kind.endswith("export"):
                rows = [entry[:3] for entry in event.result["entries"]]
                yield not event.result["damage"], event, f"the export is damaged: {event.result['damage'][:3]}"
            expected = [sorted(row for row in state.values() if row[2]) for state in (confirmed, pending)]
            yield rows in expected, event, f"expected the rows {expected[0]}"


def check_erasure(history: History) -> Assertions:
    for event in history.select_successes("table_export", "table_archive_export", "export"):
        erased_ids = set(event.result.get("padding_ids", [])) - {entry[1] for entry in event.result["entries"]}
        yield not erased_ids, event, f"the file has padding of the erased rows {sorted(erased_ids)}"

"""Checks the change feed against the responses and the final state."""

from collections import defaultdict
from typing import Any

from history import Assertions, History
from record import OK

# Nodes enable `ctx.emit` a few seconds after the last one is upgraded.
EMIT_DELAY_SECONDS = 30
EMITTING_WRITES = ("append", "appendAfterLoop", "appendAroundSavepoint", "appendInSharedTurn", "document_append")


def check_change_feed(history: History) -> Assertions:
    changes: dict[tuple[str, int], list[Any]] = {}
    last_sequences: dict[str, int] = defaultdict(int)
    last_positions: dict[str, int] = defaultdict(int)
    for page in history.select_successes("changes"):
        for change in page.result:
            entity, sequence, _, rows = change
            if sequence <= last_sequences[entity]:
                yield (
                    changes.get((entity, sequence)) == change,
                    page,
                    f"{change} is late, or differs from its first copy",
                )
                continue
            yield sequence == last_sequences[entity] + 1, page, f"{change} follows sequence {last_sequences[entity]}"
            changes[entity, sequence], last_sequences[entity] = change, sequence
            # A Document has no final table with all its rows. Its events are compared with the responses below.
            for row in rows if entity.startswith("Ledger/") else []:
                is_valid = history.has_final_row(entity, row) and row[0] > last_positions[entity]
                yield is_valid, page, f"the event {row} of {entity} is out of order, or its row is not final"
                last_positions[entity] = row[0]
    for event in history.events:
        if event.outcome == OK and event.sequence:
            yield (event.entity, event.sequence) in changes, event, "the feed lacks the sequence of this response"
    for event in history.select_successes(*EMITTING_WRITES):
        if event.start > history.upgrade_time + EMIT_DELAY_SECONDS and not (event.has_key and history.upgrade_time):
            rows = changes.get((event.entity, event.sequence or 0), [[]])[-1]
            has_id = any(row[1].split(".")[0] == event.id for row in rows)
            yield has_id and all(row in rows for row in event.rows), event, f"the commit's events are {rows}"
    for event in history.select_events("changes"):
        yield event.code != "cursor_expired", event, "the cursor expired within the retention period"

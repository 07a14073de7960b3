"""Checks of the Ledger entities. A final table gives the order of all commits, so no search for one is needed."""

import itertools
import json

from history import Assertions, History, group_events, pair_with_earlier_maximum
from ledger_workload import THROWING_METHODS
from record import NOT_APPLIED, OK, UNKNOWN, Event

SINGLE_TURN_WRITES = ("append", "appendAfterLoop", "appendAroundSavepoint", "appendInSharedTurn", "sql", "socket_write")
WRITES = (
    *SINGLE_TURN_WRITES,
    "hrana_commit",
    "appendAroundAwait",
    "appendAroundCall",
    "appendAroundCalls",
    "appendAroundCatch",
    "appendAroundUnawaitedFailure",
    "appendDurably",
)
# The version that an upgrade starts from does not promise to roll these back.
INDIRECT_FAILURES = ("throwAfterTimerIndirectly", "appendAroundUnawaitedFailure")
FAILING_WRITES = (*THROWING_METHODS, "throwInSharedTurn", "failing_sql", "hrana_rollback")
READS = ("read", "quorum_read", "query", "readOther", "hrana_begin")


def get_last_position(event: Event) -> int:
    return int(event.rows[-1][0]) if event.rows else 0


def check_durability(history: History) -> Assertions:
    for event in history.select_successes(*WRITES):
        is_stored = all(history.has_final_row(event.entity, row) for row in event.rows)
        yield (
            is_stored and [row[1] for row in event.rows] == [f"{event.id}.0", f"{event.id}.1"],
            event,
            "the write is not in the final state",
        )


def check_linearizability(history: History) -> Assertions:
    # A retry may return the result of an earlier attempt, so only a request's first attempt has a lower bound.
    attempts = group_events(history.select_events(*WRITES), lambda event: event.id)
    for events in group_events(
        history.select_successes(*WRITES, *READS, "socket_message"), lambda event: event.entity
    ).values():
        for event, position in pair_with_earlier_maximum(events, get_last_position):
            if event.kind in READS:
                yield get_last_position(event) >= position, event, f"stale read: position {position} was visible before"
            elif event.kind in WRITES and attempts[event.id][0] is event:
                yield (
                    event.rows[0][0] > position,
                    event,
                    f"the write precedes position {position}, which was visible before",
                )
        for event, sequence in pair_with_earlier_maximum(events, lambda event: event.sequence or 0):
            if event.sequence is not None and not event.has_key:
                yield (
                    event.sequence >= sequence + (event.kind in WRITES),
                    event,
                    f"sequence {sequence} was visible before",
                )
    # This also orders the writes that were applied without an acknowledgement.
    first_seen = group_events(
        history.select_successes(*WRITES, *READS), lambda event: (event.entity, get_last_position(event))
    )
    for entity, entries in history.final_entries.items():
        visible_time = float("inf")
        for position, row_id, *_ in reversed(entries):
            visible_time = min([visible_time, *(event.end for event in first_seen.get((entity, position), []))])
            for event in attempts.get(row_id.split(".")[0], [])[:1]:
                yield (
                    event.start <= visible_time,
                    event,
                    f"position {position} of {entity} was visible before this request",
                )


def check_single_owner(history: History) -> Assertions:
    writes = history.select_successes(*WRITES)
    for events in group_events(writes, lambda event: (event.entity, get_last_position(event))).values():
        yield (
            all(event.rows == events[0].rows for event in events),
            events[-1],
            "two acknowledged writes have one position",
        )
    for events in group_events(
        history.select_successes("location"), lambda event: (event.entity, event.result["epoch"])
    ).values():
        owners = {event.result["owner"] for event in events}
        yield len(owners) == 1, events[-1], f"one epoch has the owners {owners}"


def check_prefix(history: History) -> Assertions:
    for event in history.select_successes(*READS):
        yield (
            all(history.has_final_row(event.entity, row) for row in event.rows),
            event,
            "the row that was read is lost",
        )
    sent_ids = {event.id for event in history.select_events(*WRITES, *FAILING_WRITES, "schedule")}
    for event in history.select_successes("final_export"):
        yield not event.result["damage"], event, f"the database is damaged: {event.result['damage'][:3]}"
        previous_nonce = None
        for index, (position, row_id, nonce, parent_nonce, _) in enumerate(event.result["entries"]):
            is_valid = position == index + 1 and parent_nonce == previous_nonce and row_id.split(".")[0] in sent_ids
            yield is_valid, event, f"row {row_id} follows a gap, or was never sent"
            previous_nonce = nonce


def check_not_applied(history: History) -> Assertions:
    for request_id, attempts in group_events(
        history.select_events(*WRITES, *FAILING_WRITES), lambda event: event.id
    ).items():
        if all(event.outcome == NOT_APPLIED for event in attempts):
            is_applied = any(history.get_positions(attempts[0].entity, f"{request_id}.{part}") for part in (0, 1))
            yield not is_applied, attempts[0], "the request was applied"


def check_idempotency(history: History) -> Assertions:
    for request_id, attempts in group_events(
        history.select_events(*WRITES, *FAILING_WRITES), lambda event: event.id
    ).items():
        counts = [len(history.get_positions(attempts[0].entity, f"{request_id}.{part}")) for part in (0, 1)]
        yield max(counts) <= 1, attempts[0], f"the request was applied {max(counts)} times"
        first_success = None
        for event in attempts:
            is_final_error = event.code in ("application_error", "call_interrupted", "result_erased")
            if first_success and (event.outcome == OK or is_final_error):
                is_same = (event.rows, event.sequence, event.version) == (
                    first_success.rows,
                    first_success.sequence,
                    first_success.version,
                )
                yield is_same, event, f"the first result was {first_success.rows} at sequence {first_success.sequence}"
            elif event.outcome == OK:
                first_success = event
            elif event.has_key:
                yield event.code != "idempotency_key_reused", event, "an identical retry was refused"


def check_atomicity(history: History, kinds: tuple[str, ...]) -> Assertions:
    for event in history.select_events(*kinds):
        first, second = (history.get_positions(event.entity, f"{event.id}.{part}") for part in (0, 1))
        yield (
            [position + 1 for position in first] == second,
            event,
            f"the transaction's rows are at {first} and {second}",
        )


def check_transactions(history: History) -> Assertions:
    return check_atomicity(history, SINGLE_TURN_WRITES)


def check_hrana(history: History) -> Assertions:
    yield from check_atomicity(history, ("hrana_commit",))
    for event in history.select_successes("hrana_commit"):
        read_position = sum(row[0] for row in event.result["read_rows"])
        yield (
            event.rows[0][0] == read_position + 1,
            event,
            "another commit lies between the transaction's read and write",
        )


def check_rollback(history: History) -> Assertions:
    row_ids = [entry[1] for entries in history.final_entries.values() for entry in entries]
    leaked_ids = {row_id.split(".")[0] for row_id in row_ids if row_id.endswith(".never")}
    for event in history.select_events(*FAILING_WRITES, "appendAroundSavepoint", "appendAroundUnawaitedFailure"):
        if event.kind in INDIRECT_FAILURES and event.start < history.upgrade_time:
            continue
        yield event.id not in leaked_ids, event, "a write or entity call of a rolled back transaction took effect"
        if event.outcome == UNKNOWN and "deliberate failure" in event.message and event.kind.startswith("throwAfter"):
            yield (
                bool(history.get_positions(event.entity, f"{event.id}.0")),
                event,
                "the commit before the await is lost",
            )


def check_entity_calls(history: History) -> Assertions:
    for event in history.select_events("appendAroundCall"):
        target = f"Ledger/{event.arguments[2]}"
        positions = history.get_positions(target, f"{event.id}.note")
        yield (
            int(event.outcome == OK) <= len(positions) <= 1,
            event,
            f"the callee stored the note {len(positions)} times",
        )
    for event in history.select_successes("final_export"):
        for note in [json.loads(entry[4]) for entry in event.result["entries"] if entry[4]]:
            yield (
                history.has_final_row(f"Ledger/{note['source']}", note["row"]),
                event,
                f"a call revealed the lost write {note}",
            )


def check_call_order(history: History) -> Assertions:
    for event in history.select_events("appendAroundCalls"):
        _, target, call_count = event.arguments
        previous_position = 0
        for index, outcome in enumerate(event.result or [UNKNOWN] * call_count):
            if isinstance(outcome, list):
                read_position = sum(row[0] for row in outcome)
                yield read_position >= previous_position, event, f"read {index} arrived before an earlier call"
                previous_position = read_position
                continue
            positions = history.get_positions(f"Ledger/{target}", f"{event.id}.call{index}")
            expected_counts = {OK: [1], NOT_APPLIED: [0], UNKNOWN: [0, 1]}.get(outcome, [])
            yield len(positions) in expected_counts, event, f"call {index} with outcome {outcome} is at {positions}"
            if outcome == OK and positions:
                yield positions[0] > previous_position, event, f"call {index} arrived before an earlier call"
                previous_position = positions[0]


def check_web_sockets(history: History) -> Assertions:
    broadcast_ids = {event.id for event in history.select_events("append", "socket_write")}
    for messages in group_events(history.select_events("socket_message"), lambda event: event.id).values():
        for event in messages:
            yield history.has_final_row(event.entity, event.rows[0]), event, "the message revealed a write that is lost"
        for previous, event in itertools.pairwise(messages):
            skipped = history.final_entries.get(event.entity, [])[
                get_last_position(previous) : get_last_position(event) - 1
            ]
            has_gap = any(entry[1].split(".")[0] in broadcast_ids for entry in skipped)
            yield (
                get_last_position(previous) < get_last_position(event) and not has_gap,
                event,
                f"the previous message was {previous.rows}",
            )

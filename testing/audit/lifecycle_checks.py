"""Checks of deletion, import, export, restore, fork, listing and alarms."""

from dataclasses import replace

from history import Assertions, History, group_events, pair_with_earlier_maximum
from record import NOT_APPLIED, OK, UNKNOWN, Event, parse_merged_commit

REPLACEMENTS = ("delete", "import", "restore", "fork")
DOCUMENT_READS = ("document_read", "export")


def get_state(event: Event) -> list[str]:
    """Returns the ids that a Document holds after the successful `event`."""
    if event.kind == "export":
        return [entry[1] for entry in event.result["entries"]]
    return list(event.arguments if event.kind in REPLACEMENTS else event.result)


def is_read_only(event: Event) -> bool:
    return event.kind in DOCUMENT_READS or (event.kind == "delete" and not event.result["deleted"])


def explain_change(before: list[str], after: list[str], candidates: list[Event]) -> list[Event] | None:
    """Returns the fewest of `candidates` that turn `before` into `after`: at most one replacement, then appends."""
    appends = {event.id: event for event in candidates if event.kind == "document_append"}
    bases = [(before, list[Event]())] + [
        (event.arguments, [event]) for event in candidates if event.kind in REPLACEMENTS
    ]
    explanations = [
        events + [appends[row_id] for row_id in after[len(base) :]]
        for base, events in bases
        if after[: len(base)] == base and all(row_id in appends for row_id in after[len(base) :])
    ]
    return min(explanations, key=len) if explanations and len(set(after)) == len(after) else None


def check_document(events: list[Event]) -> Assertions:
    """Replays one Document's responses in the order of their sequences, which must also agree with real time."""
    successes = sorted(
        (event for event in events if event.outcome == OK), key=lambda event: (event.sequence, is_read_only(event))
    )
    for event, earlier_sequence in pair_with_earlier_maximum(successes, lambda event: event.sequence or 0):
        yield (event.sequence or 0) >= earlier_sequence, event, f"sequence {earlier_sequence} was visible before"
    unresolved = {
        event.id: event for event in sorted(events, key=lambda event: event.start) if event.outcome == UNKNOWN
    }
    state: list[str] = []
    sequence = 0
    for event in successes:
        new_state, new_sequence = get_state(event), event.sequence or 0
        if event.kind == "document_append" or is_read_only(event):
            own_ids = [] if is_read_only(event) else [event.id]
            observed = new_state[: len(new_state) - len(own_ids)]
            causes = explain_change(
                state, observed, [other for other in unresolved.values() if other.start < event.end]
            )
            is_valid = (
                causes is not None
                and observed + own_ids == new_state
                and len(causes) + len(own_ids) <= new_sequence - sequence
            )
            yield (
                is_valid,
                event,
                f"no request explains the change from {len(state)} ids, ending {state[-3:]}, at sequence {sequence}",
            )
            for cause in causes or []:
                del unresolved[cause.id]
        else:
            yield new_sequence > sequence or new_state == state, event, "the replacement reused a sequence"
        state, sequence = new_state, new_sequence


def merge_attempts(events: list[Event]) -> list[Event]:
    """Replaces the attempts of each keyed request with one event, since together they may take effect only once."""
    merged = [event for event in events if not event.has_key]
    for attempts in group_events((event for event in events if event.has_key), lambda event: event.id).values():
        decisive = min(attempts, key=lambda event: ([OK, UNKNOWN, NOT_APPLIED].index(event.outcome), event.end))
        merged.append(replace(decisive, start=min(event.start for event in attempts)))
    return merged


def check_replacement_retries(history: History) -> Assertions:
    keyed = [event for event in history.select_events(*REPLACEMENTS) if event.has_key]
    for event in keyed:
        yield event.code != "idempotency_key_reused", event, "an identical retry was refused"
    successes = (event for event in keyed if event.outcome == OK)
    for first, *retries in group_events(successes, lambda event: event.id).values():
        for event in retries:
            yield event.result == first.result, event, f"the first result was {first.result}"


def has_concurrent_append(history: History, entity: str, sequence: int) -> bool:
    """Whether another append can have committed before the one with `sequence` was confirmed."""
    appends = [event for event in history.select_events("document_append") if event.entity == entity]
    return any(
        other is not append and other.start < append.end and (other.outcome == UNKNOWN or other.end > append.start)
        for append in appends
        if append.outcome == OK and append.sequence == sequence
        for other in appends
        if other.outcome == UNKNOWN or (other.outcome == OK and (other.sequence or 0) > sequence)
    )


def check_data_tools(history: History) -> Assertions:
    for events in group_events(
        history.select_events(*REPLACEMENTS, *DOCUMENT_READS, "document_append"), lambda event: event.entity
    ).values():
        yield from check_document(merge_attempts(events))
    yield from check_replacement_retries(history)
    for event in history.select_successes("export"):
        yield not event.result["damage"], event, f"the export is damaged: {event.result['damage'][:3]}"
    for event in history.select_events("restore", "fork"):
        if commit := parse_merged_commit(event):
            yield has_concurrent_append(history, *commit), event, "a commit shares a record with no concurrent one"
            continue
        yield (
            event.code not in ("not_found", "bad_request", "already_exists"),
            event,
            "a valid request was refused for good",
        )


def check_listings(history: History) -> Assertions:
    changes = group_events(
        history.select_events("document_append", "delete"), lambda event: event.entity.rstrip("0123456789")
    )
    for listing in history.select_events("listing"):
        names = [name for name, _ in listing.result]
        yield names == sorted(set(names)), listing, "the names are repeated or out of order"
        events_by_entity = group_events(changes[f"Document/{listing.arguments}"], lambda event: event.entity)
        # Each listed Document is written once, before any of its deletions is sent.
        for entity in {*events_by_entity, *names}:
            possible = {
                event.kind
                for event in events_by_entity[entity]
                if event.outcome != NOT_APPLIED and event.start < listing.end
            }
            certain = {
                event.kind for event in events_by_entity[entity] if event.outcome == OK and event.end < listing.start
            }
            if "document_append" in certain and "delete" not in possible:
                yield entity in names, listing, f"{entity} is omitted"
            elif "document_append" not in possible or certain == {"document_append", "delete"}:
                yield entity not in names, listing, f"{entity} is listed but does not exist"


def check_alarms(history: History) -> Assertions:
    cancellations = {event.entity: event for event in history.select_events("cancel") if event.outcome != NOT_APPLIED}
    for event in history.select_events("schedule"):
        _, target, _, should_throw = event.arguments
        has_fired = bool(history.get_positions(f"Ledger/{target}", f"{event.id}.alarm"))
        cancellation = cancellations.get(event.entity)
        if should_throw or event.outcome == NOT_APPLIED:
            yield not has_fired, event, "an alarm that was never set fired"
        elif cancellation is None and event.outcome == OK:
            yield has_fired, event, "the alarm never fired"
        elif cancellation and cancellation.outcome == OK and not cancellation.result["hasFired"]:
            yield not has_fired, event, "the alarm fired after its deletion"

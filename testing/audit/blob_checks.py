"""Checks each Attachment against the blobs that its only writer sent."""

from history import Assertions, History, group_events


def check_blobs(history: History) -> Assertions:
    for events in group_events(history.select_successes("blob_exchange"), lambda event: event.entity).values():
        previous_digest = None
        for attempts in group_events(events, lambda event: event.id).values():
            expected = attempts[0].arguments | {"previous": previous_digest}
            for event in attempts:
                yield event.result == expected, event, f"expected the result {expected}, got {event.result}"
            previous_digest = expected["digest"]

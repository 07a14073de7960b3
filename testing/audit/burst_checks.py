"""Checks of overload, and of connections under a high call rate. The Ledger checks cover the data of these calls."""

from history import Assertions, History
from record import NOT_APPLIED, OK, Event


def select_bursts_without_fault(history: History, is_overload: bool) -> list[Event]:
    return [
        burst
        for burst in history.select_events("burst")
        if not burst.arguments["has_fault"] and burst.arguments["name"].endswith("overload") == is_overload
    ]


def check_overload(history: History) -> Assertions:
    for event in history.events:
        if event.code == "overloaded":
            yield event.outcome == NOT_APPLIED, event, "a refusal must have the outcome not_applied"
        if event.has_retry_after is not None:
            yield event.has_retry_after, event, "a 429 has no Retry-After"
    for burst in select_bursts_without_fault(history, is_overload=True):
        events = history.events_by_burst[burst.id]
        before, after = burst.result["lost_logs"]
        yield before == after, burst, f"the overload caused a failover: lost logs went from {before} to {after}"
        yield set(burst.result["later_outcomes"]) == {OK}, burst, "calls failed after the overload had ended"
        has_goodput = any(
            event.outcome == OK and event.kind in ("append", "appendAfterLoop") and event.start > burst.end - 3
            for event in events
            if event.end < burst.end
        )
        yield has_goodput, burst, "no write succeeded within the last 3 s of the overload"
        for event in events:
            yield event.code != "unanswered", event, "the call was not answered, and its connection was not closed"


def check_connections(history: History) -> Assertions:
    for burst in select_bursts_without_fault(history, is_overload=False):
        for event in history.events_by_burst[burst.id]:
            # A small host may refuse an upgrade at this rate, as it may refuse any other request.
            is_refused = "was answered with b'HTTP/1.1 429 " in event.message
            is_broken = event.code in ("connection", "unanswered") or (event.kind == "socket_close" and not is_refused)
            yield not is_broken, event, "a connection failed without a fault"

"""Changes a real record in ways that each break one promise, to show that its check can fail."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from burst_checks import select_bursts_without_fault
from history import History
from record import NOT_APPLIED, OK, UNKNOWN, Event

# The promise, the forged fault, and a function that returns the doctored events.
Forgery = tuple[str, str, Callable[[], list[Event]]]


class Forger:
    """Its methods raise LookupError if the record has no suitable event."""

    def __init__(self, history: History) -> None:
        self.history = history

    def find_event(self, kind: str, is_suitable: Callable[[Event], Any] = lambda event: event.outcome == OK) -> Event:
        events = list(filter(is_suitable, self.history.select_events(kind)))
        return events[len(events) // 2]

    def find_fork(self) -> Event:
        """Returns a fork that was sent only once."""
        return self.find_event("fork", lambda event: event.outcome == OK and not event.has_key)

    def change_event(self, original: Event, **changes: Any) -> list[Event]:
        return [replace(event, **changes) if event is original else event for event in self.history.events]

    def add_copy(self, original: Event, **changes: Any) -> list[Event]:
        return [*self.history.events, replace(original, **changes)]

    def repeat_at_end(self, original: Event) -> list[Event]:
        return self.add_copy(original, start=self.history.settled_time + 1000, end=self.history.settled_time + 1001)

    def change_export(self, entity: str, **changes: Any) -> list[Event]:
        export = self.find_event("final_export", lambda event: event.entity == entity and event.outcome == OK)
        return self.change_event(export, result=export.result | changes)

    def add_row(self, event: Event, suffix: str) -> list[Event]:
        entries = self.history.final_entries[event.entity]
        return self.change_export(
            event.entity, entries=[*entries, [len(entries) + 1, event.id + suffix, 0, entries[-1][2], None]]
        )

    def lose_row(self, entity: str, row_id: str) -> list[Event]:
        """Keeps all other rows at their positions, so that only a check of this very row can notice."""
        entries = [
            [entry[0], "lost", *entry[2:]] if entry[1] == row_id else entry
            for entry in self.history.final_entries[entity]
        ]
        return self.change_export(entity, entries=entries)

    def lose_returned_row(self, kind: str) -> list[Event]:
        event = self.find_event(kind, lambda event: event.rows)
        return self.lose_row(event.entity, event.rows[0][1])

    def lose_alarm(self) -> list[Event]:
        cancelled = {event.entity for event in self.history.select_events("cancel")}
        event = self.find_event("schedule", lambda event: event.outcome == OK and event.entity not in cancelled)
        return self.lose_row(f"Ledger/{event.arguments[1]}", f"{event.id}.alarm")

    def acknowledge_twice(self) -> list[Event]:
        event = self.find_event("append")
        return self.add_copy(event, rows=[[position, row_id, nonce + 1] for position, row_id, nonce in event.rows])

    def acknowledge_without_quorum(self) -> list[Event]:
        fault = self.find_event("fault", lambda event: event.result)
        return self.add_copy(
            self.find_event("quorum_read"), node=fault.result[0], start=fault.start + 1, end=fault.start + 2
        )

    def accept_revoked_token(self) -> list[Event]:
        return self.repeat_at_end(replace(self.find_event("token_revoke"), kind="token_use"))

    def swap_calls(self) -> list[Event]:
        event = self.find_event("appendAroundCalls", lambda event: event.result and event.result[:2] == [OK, OK])
        entity, first, second = f"Ledger/{event.arguments[1]}", f"{event.id}.call0", f"{event.id}.call1"
        new_ids = {first: second, second: first}
        entries = [[row[0], new_ids.get(row[1], row[1]), *row[2:]] for row in self.history.final_entries[entity]]
        return self.change_export(entity, entries=entries)

    def import_twice(self) -> list[Event]:
        """The final read returns the imported ids, without the later appends."""
        imports = {event.entity: event for event in self.history.select_successes("import") if event.has_key}
        read = self.find_event("document_read", lambda event: event.entity in imports and (event.result or [])[1:])
        return self.change_event(read, result=imports[read.entity].arguments, sequence=(read.sequence or 0) + 9)

    def keep_failed_write(self, kind: str) -> list[Event]:
        return self.add_row(self.find_event(kind, lambda event: event.start > self.history.upgrade_time), ".never")

    def change_overload(self, **changes: Any) -> list[Event]:
        burst = select_bursts_without_fault(self.history, is_overload=True)[0]
        return self.change_event(burst, result=burst.result | changes)

    def change_burst_call(self, is_overload: bool, **changes: Any) -> list[Event]:
        burst = select_bursts_without_fault(self.history, is_overload)[0]
        return self.change_event(self.history.events_by_burst[burst.id][0], **changes)

    def remove_goodput(self) -> list[Event]:
        burst = select_bursts_without_fault(self.history, is_overload=True)[0]
        return [event for event in self.history.events if event.burst_id != burst.id or event.outcome != OK]

    def list_burst_forgeries(self) -> Iterator[Forgery]:
        def find_refusal() -> Event:
            return self.find_event("appendAfterLoop", lambda event: event.code == "overloaded")

        yield "not_applied", "applied 429", lambda: self.add_row(find_refusal(), ".0")
        yield "P1", "write lost in a burst", lambda: self.lose_returned_row("appendAfterLoop")
        yield "overload", "429 of unknown outcome", lambda: self.change_event(find_refusal(), outcome=UNKNOWN)
        yield "overload", "no Retry-After", lambda: self.change_event(find_refusal(), has_retry_after=False)
        yield "overload", "failover", lambda: self.change_overload(lost_logs=[{"node-1": 0}, {"node-1": 1}])
        yield "overload", "lasting refusals", lambda: self.change_overload(later_outcomes=[OK, NOT_APPLIED])
        yield "overload", "no goodput", self.remove_goodput
        yield "overload", "connection paused for ever", lambda: self.change_burst_call(True, code="unanswered")
        yield "connections", "broken connection", lambda: self.change_burst_call(False, code="connection")
        yield "connections", "broken WebSocket", lambda: self.change_burst_call(False, kind="socket_close")

    def succeed_in_failed_turn(self) -> list[Event]:
        turn = self.find_event("appendInSharedTurn").result
        return self.add_copy(self.find_event("throwInSharedTurn", bool), message=f"deliberate failure in {turn}")

    def change_feed_page(self, change_page: Callable[[list[Any]], list[Any]]) -> list[Event]:
        page = self.find_event("changes", lambda event: any(change[3] for change in event.result or []))
        return self.change_event(page, result=change_page(page.result))

    def list_feed_forgeries(self) -> Iterator[Forgery]:
        def add_events(changes: list[Any]) -> list[Any]:
            return [[*change[:3], [*change[3], [1, "other.never", 0]]] for change in changes]

        yield "change_feed", "omitted page", lambda: self.change_feed_page(lambda _: [])
        yield "change_feed", "reversed page", lambda: self.change_feed_page(lambda changes: changes[::-1])
        yield "change_feed", "rolled back event", lambda: self.change_feed_page(add_events)

    def change_result(self, kind: str, **changes: Any) -> list[Event]:
        event = self.find_event(kind)
        return self.change_event(event, result=event.result | changes)

    def list_copy_forgeries(self) -> Iterator[Forgery]:
        yield "C1", "sealed log", lambda: self.change_result("coexistence", lost_logs=[{"node-1": 0}, {"node-1": 1}])
        yield "C1", "forwarded write", lambda: self.add_row(self.find_event("clone_write", bool), ".clone")
        yield "C2", "superseded node", lambda: self.change_result("coexistence", exited_nodes=["node-1"])
        yield "C2", "accepted start", lambda: self.change_event(self.find_event("copy_start"), result=None)
        yield "C2", "dropped file", lambda: self.change_event(self.find_event("copy_start"), arguments=[{"a": ""}, {}])

    def list_forgeries(self) -> Iterator[Forgery]:
        find = self.find_event
        yield from self.list_burst_forgeries()
        yield from self.list_feed_forgeries()
        yield from self.list_copy_forgeries()
        yield "erasure", "kept bytes", lambda: self.change_result("table_export", padding_ids=["r0000000"])
        yield "token_expiry", "accepted expired token", lambda: self.repeat_at_end(find("expiring_token_use"))
        yield "shared_turns", "success in a rolled back turn", self.succeed_in_failed_turn
        yield "durable", "lost step", lambda: self.lose_returned_row("appendDurably")
        yield "durable", "second step key", lambda: self.add_row(find("appendDurably"), ".step.other")
        yield "rollback", "kept indirect write", lambda: self.keep_failed_write("throwAfterTimerIndirectly")
        yield "rollback", "kept unawaited write", lambda: self.keep_failed_write("appendAroundUnawaitedFailure")
        yield "blobs", "changed argument", lambda: self.change_result("blob_exchange", digest="other")
        yield "blobs", "lost blob", lambda: self.change_result("blob_exchange", previous="other")
        yield "secrets", "lost secret", lambda: self.change_event(find("secret_read"), result=None)
        yield "secrets", "accepted old secret", lambda: self.change_event(find("retired_secret_start"), result=None)
        yield "P1", "lost write", lambda: self.lose_returned_row("append")
        yield "P2", "stale read", lambda: self.repeat_at_end(find("read"))
        yield "P3", "two writes at one position", self.acknowledge_twice
        yield "P4", "read of a lost write", lambda: self.lose_returned_row("query")
        yield "P5", "answer without a quorum", self.acknowledge_without_quorum
        yield "P5", "unbounded backlog", lambda: self.change_event(find("backlog"), result=1e12)
        yield (
            "archive",
            "missing commits",
            lambda: self.change_event(find("archive_export"), result={"entries": [], "damage": []}),
        )
        yield "availability", "unserved entity", lambda: self.change_event(find("availability"), outcome=UNKNOWN)
        yield "not_applied", "applied refusal", lambda: self.change_event(find("socket_write"), outcome=NOT_APPLIED)
        yield "idempotency", "second application", lambda: self.add_row(find("sql"), ".0")
        yield "idempotency", "different result", self.acknowledge_twice
        yield "transactions", "half of a batch", lambda: self.lose_returned_row("sql")
        yield "hrana", "half of a transaction", lambda: self.lose_returned_row("hrana_commit")
        yield (
            "rollback",
            "kept write",
            lambda: self.add_row(find("throwAfterTimer", lambda event: event.code), ".never"),
        )
        yield "entity_calls", "revealed lost write", lambda: self.lose_returned_row("appendAroundCall")
        yield "web_sockets", "revealed lost write", lambda: self.lose_returned_row("socket_message")
        yield "web_sockets", "repeated message", lambda: self.repeat_at_end(find("socket_message"))
        yield "call_order", "swapped calls", self.swap_calls
        yield (
            "tables",
            "stale read",
            lambda: self.repeat_at_end(replace(find("table_write"), kind="table_read", rows=[])),
        )
        yield (
            "tables",
            "missing commits",
            lambda: self.change_event(find("table_archive_export"), result={"entries": [], "damage": []}),
        )
        yield "P1", "rollback of a caught exception", lambda: self.lose_returned_row("appendAroundCatch")
        yield "data_tools", "second application", self.import_twice
        yield (
            "data_tools",
            "different result",
            lambda: self.add_copy(find("restore", lambda event: event.has_key and event.result), result={}),
        )
        yield "alarms", "lost alarm", self.lose_alarm
        yield "data_tools", "fork of another state", lambda: self.change_event(self.find_fork(), arguments=["other"])
        yield "data_tools", "applied refusal", lambda: self.change_event(self.find_fork(), outcome=NOT_APPLIED)
        yield "data_tools", "stale export", lambda: self.repeat_at_end(find("export"))
        yield (
            "listing",
            "omitted entities",
            lambda: self.change_event(find("listing", lambda event: event.result[9:]), result=[]),
        )
        yield "tokens", "accepted revoked token", self.accept_revoked_token
        yield "deployments", "old code", lambda: self.repeat_at_end(find("read", lambda event: event.version == 0))
        yield (
            "deployments",
            "old callee",
            lambda: self.repeat_at_end(find("readOther", lambda event: event.version == 0)),
        )
        yield "deployments", "repeated migration", lambda: self.change_export(find("read").entity, migrations=[1, 1])

"""Checks a record against each promise and prints the result."""

import itertools
import sys
from collections import Counter
from collections.abc import Callable
from multiprocessing import get_context

import blob_checks
import burst_checks
import cluster_checks
import copy_checks
import feed_checks
import ledger_checks
import lifecycle_checks
import table_checks
import turn_checks
from doctoring import Forger, Forgery
from history import Assertions, History, group_events
from record import NOT_APPLIED, OK, PYTHON_CLIENT, UNKNOWN, Event

MAX_PRINTED_VIOLATIONS = 4
FORGERY_PROCESS_COUNT = 7
NOT_APPLICABLE_EXIT_CODE = 2
VERDICTS: dict[int | None, str] = {0: "detected", NOT_APPLICABLE_EXIT_CODE: "not applicable"}
PROMISES: dict[str, tuple[Callable[[History], Assertions], str]] = {
    "P1": (ledger_checks.check_durability, "Every acknowledged write survives"),
    "P2": (ledger_checks.check_linearizability, "Each entity is linearizable"),
    "P3": (ledger_checks.check_single_owner, "An entity has one acknowledging owner"),
    "P4": (ledger_checks.check_prefix, "Every state that was read is a prefix of the final one"),
    "P5": (cluster_checks.check_quorum, "No acknowledgement without a quorum; the backlog is bounded"),
    "C1": (copy_checks.check_acceptance, "Nodes on a copy of the bucket seal no log and forward no call"),
    "C2": (copy_checks.check_supersession, "They supersede no node, and drop nothing from a data directory"),
    "archive": (cluster_checks.check_archive, "The bucket alone holds every write in the end"),
    "availability": (cluster_checks.check_availability, "Faults cause only transient errors"),
    "not_applied": (ledger_checks.check_not_applied, "A request with this outcome never has an effect"),
    "idempotency": (ledger_checks.check_idempotency, "A request applies at most once; a retry gets the first result"),
    "transactions": (ledger_checks.check_transactions, "A turn or SQL batch is atomic and isolated"),
    "hrana": (ledger_checks.check_hrana, "An interactive transaction is atomic and isolated"),
    "rollback": (ledger_checks.check_rollback, "An exception discards the writes and calls of its turn"),
    "shared_turns": (turn_checks.check_shared_turns, "The rollback of a turn fails every call that ran in it"),
    "durable": (turn_checks.check_durable_methods, "A durable call finishes, and repeats a step only with its key"),
    "change_feed": (feed_checks.check_change_feed, "The feed has every commit in order, and only final events"),
    "entity_calls": (ledger_checks.check_entity_calls, "A call between entities reveals only durable writes"),
    "call_order": (ledger_checks.check_call_order, "Calls from one instance to one entity arrive once, in order"),
    "tables": (table_checks.check_tables, "Overwrites and deletions survive eviction, failover and archiving"),
    "erasure": (table_checks.check_erasure, "An export has no bytes of overwritten or deleted rows"),
    "web_sockets": (ledger_checks.check_web_sockets, "Messages reveal only durable writes, in order and without gaps"),
    "alarms": (lifecycle_checks.check_alarms, "An alarm fires without a request, unless it was deleted"),
    "data_tools": (
        lifecycle_checks.check_data_tools,
        "Delete, import, export, restore and fork are atomic and durable",
    ),
    "listing": (lifecycle_checks.check_listings, "A listing is complete and ordered, or fails"),
    "tokens": (cluster_checks.check_tokens, "A token change holds on every node that is not reported as pending"),
    "token_expiry": (cluster_checks.check_token_expiry, "A token is valid until its expiry time, and never after it"),
    "deployments": (cluster_checks.check_deployments, "A deploy switches every host; each migration runs once"),
    "secrets": (cluster_checks.check_secrets, "A rotation keeps the application's secrets, and retires the old secret"),
    "blobs": (blob_checks.check_blobs, "Blobs in arguments, storage and results keep their bytes"),
    "overload": (burst_checks.check_overload, "An overload causes refusals and no failover, and ends with its load"),
    "connections": (burst_checks.check_connections, "Connections survive a high call rate, large bodies and upgrades"),
}


def format_event(event: Event) -> str:
    return " ".join(f"{name}={str(value)[:200]}" for name, value in vars(event).items() if value)


def print_traffic(history: History) -> None:
    calls = [event for event in history.events if event.node and event.kind not in ("socket_message", "socket_close")]
    print(f"\n{'call':<32}{OK:>9}{NOT_APPLIED:>13}{UNKNOWN:>9}")
    for kind, events in [*sorted(group_events(calls, lambda event: event.kind).items()), ("all calls", calls)]:
        counts = Counter(event.outcome for event in events)
        print(f"{kind:<32}{counts[OK]:>9}{counts[NOT_APPLIED]:>13}{counts[UNKNOWN]:>9}")
    print(f"\nWebSocket messages received: {len(history.select_events('socket_message'))}")
    outcomes = Counter(event.outcome for event in calls if event.node == PYTHON_CLIENT)
    print(f"Calls through the Python client: {dict(outcomes)}")
    print(f"Changes received: {sum(len(page.result) for page in history.select_successes('changes'))}")
    print(f"Errors: {dict(Counter(event.code for event in calls if event.code).most_common())}")
    # A restart resets a node's counters.
    maxima: dict[str, Counter[str]] = {}
    for event in history.select_events("counters"):
        maxima[event.id] = maxima.get(event.id, Counter[str]()) | Counter[str](event.result)
    print(f"Lower bounds of counters: {dict(sum(maxima.values(), Counter[str]()))}")
    for burst in history.select_events("burst"):
        results = Counter(event.code or event.outcome for event in calls if event.burst_id == burst.id)
        print(f"Burst {burst.arguments}: {dict(results.most_common())}")
    faults = Counter(event.id for event in history.select_events("fault"))
    print(f"Faults injected: {faults.total()} {dict(faults)}")


def check_promises(history: History) -> bool:
    violations = []
    print(f"\n{'promise':<14}{'assertions':>11}{'violations':>12}")
    for name, (check, description) in PROMISES.items():
        assertions = list(check(history))
        failures = [(event, message) for holds, event, message in assertions if not holds]
        print(f"{name:<14}{len(assertions):>11}{len(failures) if assertions else 'unchecked':>12}  {description}")
        violations += [
            f"VIOLATION of {name}: {message}\n  {format_event(event)}"
            for event, message in failures[:MAX_PRINTED_VIOLATIONS]
        ]
    print("", *violations, sep="\n")
    return not violations


def count_violations(name: str, history: History) -> int:
    return sum(not holds for holds, _, _ in PROMISES[name][0](history))


def judge_forgery(history: History, forgery: Forgery) -> None:
    """Runs in a child process, whose exit code is the verdict."""
    name, _, forge = forgery
    try:
        events = forge()
    except LookupError:
        sys.exit(NOT_APPLICABLE_EXIT_CODE)
    sys.exit(0 if count_violations(name, History(events)) > count_violations(name, history) else 1)


def check_forgeries(history: History) -> bool:
    counts: Counter[str] = Counter()
    forgeries = Forger(history).list_forgeries()
    while batch := list(itertools.islice(forgeries, FORGERY_PROCESS_COUNT)):
        processes = [get_context("fork").Process(target=judge_forgery, args=(history, forgery)) for forgery in batch]
        for process in processes:
            process.start()
        for (name, description, _), process in zip(batch, processes, strict=True):
            process.join()
            verdict = VERDICTS.get(process.exitcode, "missed")
            counts[verdict] += 1
            if verdict != "detected":
                print(f"Doctored record for {name} ({description}): {verdict}")
    print(f"Doctored records: {dict(counts)}")
    return counts["detected"] > 0 and not counts["missed"]


def print_report(events: list[Event]) -> bool:
    """Returns whether every promise held and every doctored record was detected."""
    history = History(events)
    print_traffic(history)
    return all([check_promises(history), check_forgeries(history)])

"""Checks of quorums, the archive, availability, tokens, secrets and deployments."""

from blob_workload import SECRET_VALUE
from history import Assertions, History
from ledger_checks import WRITES
from lifecycle_workload import LARGE_PADDING_COUNTS
from record import NOT_APPLIED, OK, UNKNOWN, Event, parse_merged_commit

DEPLOY_DRAIN_TIMEOUT_SECONDS = 20
# The permitted difference between cluster time and the client's clock.
CLOCK_TOLERANCE_SECONDS = 0.5
PERMANENT_ERRORS = (
    "internal",
    "damaged_data",
    "sql_error",
    "migration_failed",
    "schema_too_new",
    "unknown_class",
    "unknown_method",
    "bad_request",
    "malformed_response",
)


def check_quorum(history: History) -> Assertions:
    requests = [event for event in history.select_events(*WRITES, "quorum_read") if not event.has_key]
    for fault in history.select_events("fault"):
        for event in requests if fault.result else []:
            if event.kind == "socket_write" and (event.entity, event.node) != (fault.entity, fault.arguments["owner"]):
                # Any other node passes a WebSocket to the owner's client port, which is not cut.
                continue
            if event.node in fault.result and fault.start < event.start and event.end < fault.end:
                yield event.outcome != OK, event, f"a node without a quorum answered during {fault.id}"
    for event in history.select_successes("backlog"):
        if event.result is not None:
            yield event.result <= event.arguments, event, "the unarchived bytes exceed their bound"
    for event in history.select_events("append", "sql", "document_append"):
        if event.code in ("archive_backlog", "too_large") and not event.has_key:
            yield event.outcome == NOT_APPLIED, event, "a refused commit must have the outcome not_applied"
        if event.code == "too_large":
            is_large = event.kind == "document_append" and event.arguments[1] in LARGE_PADDING_COUNTS
            yield is_large, event, "a small commit was refused for good"


def check_archive(history: History) -> Assertions:
    for event in history.select_events("archive_verify"):
        yield event.outcome == OK, event, "pindb archive verify failed"
    for event in history.select_events("archive_export"):
        is_equal = event.outcome == OK and event.result["entries"] == history.final_entries.get(event.entity)
        yield is_equal and not event.result["damage"], event, "the bucket alone does not hold the final state"


def check_availability(history: History) -> Assertions:
    for event in history.select_events("availability"):
        yield event.outcome == OK, event, "not served after the faults ended"
    for event in history.events:
        if event.code:
            is_expected = event.code == "sql_error" and event.kind == "failing_sql"
            is_expected |= parse_merged_commit(event) is not None
            if event.kind == "expiring_token_create" and event.end > event.arguments - CLOCK_TOLERANCE_SECONDS:
                is_expected = event.message.startswith("expiry_time_ms must be")
            yield (
                is_expected or event.code.lower() not in PERMANENT_ERRORS,
                event,
                "a fault caused an error that is not transient",
            )


def is_in_force(history: History, change: Event, use: Event) -> bool:
    """Returns whether the node of `use` must have applied `change` by then."""
    if change.outcome != OK or change.end > use.start:
        return False
    return use.node not in change.result["pending_nodes"] or use.start > history.settled_time


def check_tokens(history: History) -> Assertions:
    creations = {event.id: event for event in history.select_events("token_create")}
    revocations = {event.id: event for event in history.select_events("token_revoke") if event.outcome != NOT_APPLIED}
    for event in history.select_events("token_use"):
        revocation = revocations.get(event.id)
        if revocation and is_in_force(history, revocation, event):
            yield (
                event.outcome != OK,
                event,
                f"accepted after the revocation that returned {revocation.result} at {revocation.end:.3f}",
            )
        elif (revocation is None or revocation.start > event.end) and is_in_force(history, creations[event.id], event):
            yield event.code != "unauthorized", event, "a valid token was refused"


def check_token_expiry(history: History) -> Assertions:
    creations = {event.id: event for event in history.select_events("expiring_token_create")}
    for event in history.select_events("expiring_token_use"):
        creation = creations[event.id]
        if event.start > creation.arguments + CLOCK_TOLERANCE_SECONDS:
            yield event.outcome != OK, event, f"accepted after its expiry at {creation.arguments:.3f}"
        elif event.end < creation.arguments - CLOCK_TOLERANCE_SECONDS and is_in_force(history, creation, event):
            yield event.code != "unauthorized", event, f"refused before its expiry at {creation.arguments:.3f}"


def check_secrets(history: History) -> Assertions:
    for event in history.select_successes("secret_read"):
        yield event.result == SECRET_VALUE, event, f"expected the secret {SECRET_VALUE!r}"
    for event in history.select_events("retired_secret_start"):
        yield bool(event.result) and "secret" in event.message, event, "the retired cluster secret was not refused"


def may_await_entity_call(history: History, request: Event, deployment_time: float) -> bool:
    """Returns whether code from before `deployment_time` may still have awaited an entity call in `request.entity`."""
    for event in history.select_events("readOther", "appendAroundCall", "appendAroundCalls", "throwAfterCall"):
        caller = event.result["caller"] if event.kind == "readOther" else event.entity
        is_answered = event.outcome != UNKNOWN or event.code == "application_error"
        end = event.end if is_answered else deployment_time + DEPLOY_DRAIN_TIMEOUT_SECONDS
        if caller == request.entity and event.start < deployment_time and request.start < end:
            return True
    return False


def check_deployments(history: History) -> Assertions:
    deployments = history.select_successes("deploy")
    # A deployment with an unknown outcome may take effect after a later one.
    unknown_versions = {event.arguments for event in history.select_events("deploy") if event.outcome == UNKNOWN}
    confirmations = [
        (history.settled_time if event.result["pending_nodes"] else event.end, event.arguments) for event in deployments
    ]
    versions = {event.arguments for event in deployments}
    for event in history.events:
        if event.version is not None and not event.has_key and event.version not in unknown_versions:
            time, expected = next((item for item in reversed(confirmations) if item[0] < event.start), (0.0, 0))
            # Old code that awaits another entity goes on taking calls from entities, which it may depend on.
            is_current = event.version >= expected or (
                event.kind == "readOther" and may_await_entity_call(history, event, time)
            )
            yield is_current and event.version in versions, event, f"expected a deployed version of at least {expected}"
    for event in history.select_successes("final_export", "export"):
        runs = event.result["migrations"]
        yield runs == list(range(1, len(runs) + 1)), event, f"the migrations ran as {runs}"
        if event.kind == "final_export":
            yield len(runs) >= max(versions) or len(runs) in unknown_versions, event, f"only {len(runs)} migrations ran"

"""Runs all workers while faults are injected, and then records the final state."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pindb

import admin_workload as admin
import ledger_workload as ledger
import lifecycle_workload as lifecycle
import table_workload as tables
from blob_workload import SECRET_VALUE, run_blob_exchanges, run_secret_reads
from client import Client, Target
from feed_workload import FeedConsumer
from python_client_workload import PYTHON_CLIENT_KINDS, run_python_client_calls
from record import OK, Event, Recorder, parse_merged_commit
from turn_workload import run_after_upgrade, run_durable_calls, run_shared_turns

RECOVERY_TIMEOUT_SECONDS = 30
# The longest alarm delay is 8 s, and a handler that failed during a fault is retried at doubling intervals.
ALARM_TIMEOUT_SECONDS = 45
FINAL_FORK_COUNT = 48


def retry_until_ok(send: Callable[[], Event]) -> Event:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while (event := send()).outcome != OK and not parse_merged_commit(event) and time.monotonic() < deadline:
        time.sleep(0.2)
    return event


def create_workers(
    target: Target, recorder: Recorder, max_unarchived_mib: int, shipped_client: pindb.Client
) -> list[ledger.Worker]:
    create_client = partial(Client, target, recorder)
    workers = [admin.run_backlog_samples(create_client(), max_unarchived_mib)]
    for node in target.urls:
        workers += [ledger.run_mixed_requests(create_client(), node) for _ in range(2)]
        workers += [ledger.run_owner_requests(create_client(), node, should_write) for should_write in (False, True)]
    workers += [ledger.run_web_socket(create_client(), ledger.LEDGER_NAMES[index]) for index in (0, 0, 1, 2, 3, 4)]
    for run_worker, count in [
        (ledger.run_idempotent_writes, 8),
        (ledger.run_large_writes, 1),
        (ledger.run_hrana_transactions, 5),
        (lifecycle.run_document_calls, 3),
        (lifecycle.run_document_replacements, 5),
        (ledger.run_ordered_calls, 3),
        (ledger.run_unawaited_failures, 1),
        (lambda client: tables.run_table_writes(client, tables.LARGE_TABLE_COUNT, tables.LARGE_PADDING_COUNTS), 8),
        (lambda client: tables.run_table_writes(client, tables.SMALL_TABLE_COUNT, tables.SMALL_PADDING_COUNTS), 12),
        (run_blob_exchanges, 2),
        (run_secret_reads, 1),
        (lifecycle.run_idempotent_replacements, 4),
        (lifecycle.run_large_commits, 1),
        (lifecycle.run_listings, 3),
        (lifecycle.run_alarms, 3),
        (admin.run_deployments, 1),
        (admin.run_tokens, 2),
        (admin.run_locations, 1),
        (lambda client: run_python_client_calls(client, shipped_client, PYTHON_CLIENT_KINDS), 6),
    ]:
        workers += [run_worker(create_client()) for _ in range(count)]
    later_workers = [run_shared_turns(create_client()) for _ in range(8)]
    later_workers += [run_durable_calls(create_client(), has_key=index < 5) for index in range(8)]
    later_workers += [run_python_client_calls(create_client(), shipped_client, ["appendDurably"]) for _ in range(2)]
    later_workers.append(admin.run_expiring_tokens(create_client()))
    return workers + [run_after_upgrade(create_client(), worker) for worker in later_workers]


def run_workload(
    target: Target, recorder: Recorder, max_unarchived_mib: int, inject_faults: Callable[[], None]
) -> None:
    """Keeps the cluster under load until `inject_faults` returns."""
    deployment = retry_until_ok(partial(admin.deploy_application, Client(target, recorder), 0))
    if deployment.outcome != OK:
        raise RuntimeError(f"the first deployment failed with {deployment.code}: {deployment.message}")
    client = Client(target, recorder)
    secret = lifecycle.create_event(client, "secret_put")
    client.send_request(secret, "PUT", "/v1/secrets/AUDIT_SECRET", {"value": SECRET_VALUE}, timeout_ms=10_000)
    if secret.outcome != OK or secret.result["pending_nodes"]:
        raise RuntimeError(f"AUDIT_SECRET was not set on every node: {secret.message or secret.result}")
    stop = threading.Event()

    def run_worker(worker: ledger.Worker) -> None:
        while not stop.wait(next(worker)):
            pass

    shipped_client = pindb.Client(list(target.urls.values()), target.token)
    consumer = FeedConsumer(client)
    workers = create_workers(target, recorder, max_unarchived_mib, shipped_client)
    workers.append(run_after_upgrade(client, consumer.follow_changes()))
    with shipped_client, ThreadPoolExecutor(len(workers)) as executor:
        futures = [executor.submit(run_worker, worker) for worker in workers]
        try:
            inject_faults()
        finally:
            stop.set()
    for future in futures:
        future.result()
    workers.clear()
    record_final_state(target, recorder)
    consumer.drain_changes()


def wait_for_alarms(client: Client, class_name: str) -> list[str] | None:
    """Returns the names that still have an alarm or a durable call. Uses the listing, which opens no entity."""
    deadline = time.monotonic() + ALARM_TIMEOUT_SECONDS
    names = None
    while names != [] and time.monotonic() < deadline:
        time.sleep(1)
        items = lifecycle.list_entities(client, f"class={class_name}&limit=10000")
        if items is not None:
            names = [item["name"] for item in items if item["alarm_time_ms"] is not None]
    return names


def record_availability(recorder: Recorder, event: Event) -> None:
    recorder.add_event(
        Event(
            "availability", event.entity, start=event.start, end=event.end, outcome=event.outcome, message=event.message
        )
    )


def write_to_ledger(client: Client, name: str, nodes: list[str]) -> Event:
    return retry_until_ok(
        lambda: ledger.send_write(client, ledger.create_write(client, "append", name), random.choice(nodes))
    )


def write_to_all_ledgers(target: Target, recorder: Recorder, excluded_nodes: list[str]) -> None:
    nodes, start = [node for node in target.urls if node not in excluded_nodes], time.monotonic()
    names = ledger.LEDGER_NAMES
    with ThreadPoolExecutor(len(names)) as executor:
        for event in executor.map(lambda name: write_to_ledger(Client(target, recorder), name, nodes), names):
            record_availability(recorder, event)
    print(f"Writing to every Ledger without {excluded_nodes} took {time.monotonic() - start:.1f} s", flush=True)


def fork_earlier_states(target: Target, recorder: Recorder) -> None:
    """A fork may time out during a fault, so only these forks show that earlier states can be restored."""

    def fork_state(state: Event) -> None:
        key, body = recorder.create_id(), {"from": state.entity.split("/")[1], "sequence": state.sequence}
        arguments = (Client(target, recorder), "fork", f"Document/fork-{key}", state.result, body, key)
        event = retry_until_ok(lambda: lifecycle.replace_document(*arguments))
        if not parse_merged_commit(event):
            record_availability(recorder, event)

    appends = [event for event in recorder.events if event.kind == "document_append" and event.outcome == OK]
    states = [event for event in appends if event.entity in lifecycle.DOCUMENTS]
    with ThreadPoolExecutor(24) as executor:
        list(executor.map(fork_state, random.sample(states, min(len(states), FINAL_FORK_COUNT))))


def record_final_state(target: Target, recorder: Recorder) -> None:
    client = Client(target, recorder)
    wait_for_alarms(client, "Timer")
    recorder.add_event(Event("unfinished_calls", result=wait_for_alarms(client, "Ledger")))
    recorder.add_event(Event("settled", start=time.monotonic(), end=time.monotonic()))
    for creation in [event for event in recorder.events if event.kind == "token_create" and event.outcome == OK]:
        for node in client.nodes:
            admin.use_token(client, creation, node)
    fork_earlier_states(target, recorder)

    def record_entity(entity: str) -> None:
        client = Client(target, recorder)
        class_name, name = entity.split("/")
        if class_name == "Document":
            event = retry_until_ok(partial(lifecycle.read_document, client, entity))
        elif class_name == "Table":
            event = retry_until_ok(partial(lifecycle.export_database, client, "table_export", entity))
        else:
            event = write_to_ledger(client, name, client.nodes)
            retry_until_ok(partial(lifecycle.export_database, client, "final_export", entity))
        record_availability(recorder, event)

    ledgers = {f"Ledger/{name}" for name in ledger.LEDGER_NAMES}
    ledgers |= {event.entity for event in recorder.events if event.entity.startswith("Ledger/")}
    documents = {event.entity for event in recorder.events if event.entity.startswith("Document/")}
    tables = {event.entity for event in recorder.events if event.kind == "table_write" and event.outcome == OK}
    with ThreadPoolExecutor(24) as executor:
        list(executor.map(record_entity, [*ledgers, *documents, *tables]))

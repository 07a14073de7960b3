"""Clients that record their requests, and the checks of that record against the cluster's data."""

import contextlib
import random
import sqlite3
import threading
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from cluster import SITE_COUNT, Cluster, print_progress, require_condition, wait_until

SITE_PREFIXES = [f"site:site-{index + 1}:" for index in range(SITE_COUNT)]
LEDGER_NAMES = [f"{prefix}ledger-{index}" for prefix in ["", *SITE_PREFIXES] for index in range(4)]
THREAD_COUNT = 8
IMPORT_ROW_COUNT = 2500  # Of 1,000 bytes each, so that an import takes three commits.


def format_path(name: str) -> str:
    return f"/v1/entities/Ledger/{name}"


def generate_value() -> str:
    return uuid.uuid4().hex


def generate_name() -> str:
    return random.choice(["", *SITE_PREFIXES]) + generate_value()


@dataclass
class KeyedCall:
    name: str
    method: str
    arguments: list[Any]
    key: str
    result: Any
    start_time: float
    end_time: float


class Workload:
    """Every operation but `append_without_key` retries until it succeeds. Any other error fails the test."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.calls: list[KeyedCall] = []
        self.erased_calls: list[KeyedCall] = []
        # Each name has each of its required values once, each of its optional values at most once, and no other.
        self.required_values: dict[str, set[str]] = defaultdict(set)
        self.optional_values: dict[str, set[str]] = defaultdict(set)
        self.absent_names: list[str] = []
        self.completed_operations: list[str] = []
        self.operations: Sequence[Callable[[], None]] = []
        self.errors: list[Exception] = []

    def call_with_key(self, name: str, method: str, *arguments: Any) -> KeyedCall:
        key, start_time = generate_value(), time.monotonic()
        response = self.cluster.send_with_retries("POST", f"{format_path(name)}/call/{method}", arguments, key)
        result = response.require_success()["result"]
        return KeyedCall(name, method, list(arguments), key, result, start_time, time.monotonic())

    def append_value(self, name: str, value: str) -> None:
        self.calls.append(self.call_with_key(name, "appendValue", value))
        self.required_values[name].add(value)

    def append_with_key(self) -> None:
        self.append_value(random.choice(LEDGER_NAMES), generate_value())

    def append_without_key(self) -> None:
        name, value = random.choice(LEDGER_NAMES), generate_value()
        response = self.cluster.send_to_any_node("POST", f"{format_path(name)}/call/appendValue", [value])
        require_condition(response.status == 200 or response.is_retryable, f"an append to {name} got {response}")
        if response.outcome != "not_applied":
            (self.required_values if response.status == 200 else self.optional_values)[name].add(value)

    def read_with_key(self) -> None:
        self.calls.append(self.call_with_key(random.choice(LEDGER_NAMES), "readCount"))

    def read_unwritten_name(self) -> None:
        """The result goes to the name's key store. Half of the names are written afterwards."""
        name = generate_name()
        self.calls.append(self.call_with_key(name, "readCount"))
        if random.random() < 0.5:
            self.append_value(name, generate_value())
        else:
            self.absent_names.append(name)

    def schedule_alarm(self) -> None:
        """Half of the alarms belong to entities that get no further request before they are due."""
        name, value = random.choice([generate_name(), random.choice(LEDGER_NAMES)]), generate_value()
        due_time_ms = round((time.time() + random.uniform(0, 8)) * 1000)
        self.calls.append(self.call_with_key(name, "appendAtTime", value, due_time_ms))
        self.required_values[name].add(value)

    def call_durable_method(self) -> None:
        (name, target_name), value = random.sample(LEDGER_NAMES, 2), generate_value()
        self.calls.append(self.call_with_key(name, "appendInSteps", value, target_name))
        self.required_values[name].update([f"{value}:first", value])

    def delete_entity(self) -> None:
        """Half of the names are written again."""
        name = generate_name()
        call = self.call_with_key(name, "appendValue", generate_value())
        self.cluster.send_with_retries("DELETE", format_path(name)).require_success()
        self.erased_calls.append(call)
        if random.random() < 0.5:
            self.append_value(name, generate_value())
        else:
            self.absent_names.append(name)

    def import_database(self, name: str) -> None:
        """Imports to the new `name`, and then replaces that database."""
        for _ in range(2):
            values = [generate_value() for _ in range(IMPORT_ROW_COUNT)]
            with contextlib.closing(sqlite3.connect(":memory:")) as database:
                database.executescript(
                    "CREATE TABLE entries (value); CREATE TABLE timers (value, due_time_ms); CREATE TABLE padding (data)"
                )
                database.executemany("INSERT INTO entries VALUES (?)", zip(values))
                database.execute("INSERT INTO padding SELECT randomblob(1000) FROM entries")
                database.commit()
                file = database.serialize()
            path = f"{format_path(name)}/database?applied_migrations=1"
            self.cluster.send_with_retries("PUT", path, file, generate_value()).require_success()
            self.required_values[name] = set(values)

    def retry_earlier_call(self) -> None:
        if self.calls:
            self.check_retry(random.choice(self.calls))

    @contextlib.contextmanager
    def run_clients(self, operations: Sequence[Callable[[], None]]) -> Iterator[None]:
        is_stopped = threading.Event()

        def run_client() -> None:
            try:
                while not is_stopped.wait(0.02):
                    operation = random.choice(operations)
                    operation()
                    self.completed_operations.append(operation.__name__)
            except Exception as error:  # noqa: BLE001  The main thread raises it.
                self.errors.append(error)

        self.operations = operations
        threads = [threading.Thread(target=run_client, daemon=True) for _ in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
        for thread in threads:
            thread.join()
        self.raise_client_error()

    def raise_client_error(self) -> None:
        if self.errors:
            raise self.errors[0]

    def wait_for_operations(self, description: str) -> None:
        """Wait until the clients have completed each kind of operation 10 times from now on."""
        first_index = len(self.completed_operations)

        def has_completed_all() -> bool:
            self.raise_client_error()
            counts = Counter(self.completed_operations[first_index:])
            return all(counts[operation.__name__] >= 10 for operation in self.operations)

        wait_until(has_completed_all, f"each kind of operation after: {description}")
        print_progress(f"{description}; {len(self.completed_operations)} operations so far")

    def check_retry(self, call: KeyedCall, is_erased: bool = False) -> None:
        path = f"{format_path(call.name)}/call/{call.method}"
        response = self.cluster.send_with_retries("POST", path, call.arguments, call.key)
        if is_erased:
            is_expected = response.json.get("error", {}).get("code") in ("call_interrupted", "result_erased")
        else:
            is_expected = response.status == 200 and response.json["result"] == call.result
        require_condition(is_expected, f"the retry of {call} got {response}")

    def read_values(self, name: str) -> list[str]:
        body = {"statements": [{"sql": "SELECT value FROM entries ORDER BY rowid"}]}
        response = self.cluster.send_with_retries("POST", f"{format_path(name)}/query", body)
        return [row[0] for row in response.require_success()["results"][0]["rows"]]

    def check_entity(self, name: str, calls: Sequence[KeyedCall]) -> None:
        values = self.read_values(name)
        positions = {value: index + 1 for index, value in enumerate(values)}
        require_condition(len(positions) == len(values), f"{name} has a value twice: {Counter(values).most_common(3)}")
        missing_values = self.required_values[name] - positions.keys()
        require_condition(not missing_values, f"{name} has lost {missing_values}")
        unexpected_values = positions.keys() - self.required_values[name] - self.optional_values[name]
        require_condition(not unexpected_values, f"{name} has the unexpected values {unexpected_values}")
        # Each call saw between `min_count` and `max_count` entries. It must see those of every call that ended before.
        observations = []
        for call in calls:
            if call.method == "readCount":
                observations.append((call, call.result[0], call.result[0]))
            elif call.method != "appendAtTime":
                require_condition(positions[call.arguments[0]] == call.result, f"{call} has moved")
                observations.append((call, call.result - 1, call.result))
        for call, min_count, _ in observations:
            counts = [max_count for earlier, _, max_count in observations if earlier.end_time < call.start_time]
            require_condition(max(counts, default=0) <= min_count <= len(values), f"{call} is not linearizable")

    def check_record(self) -> None:
        """The clients must have stopped. Retries every keyed call, and then compares every entity with the record."""
        names, first_node = set(self.required_values), self.cluster.nodes[0]

        # A listing activates no entity, so each owner must know the due alarms from the metadata alone.
        def has_run_alarms() -> bool:
            alarm_times = [entity["alarm_time_ms"] for entity in self.cluster.list_entities(first_node).values()]
            return all(time_ms is None or time_ms > (time.time() + 3600) * 1000 for time_ms in alarm_times)

        wait_until(has_run_alarms, "every alarm")
        calls_by_name = defaultdict(list)
        for call in self.calls:
            calls_by_name[call.name].append(call)
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(self.check_retry, self.calls))
            list(pool.map(lambda call: self.check_retry(call, is_erased=True), self.erased_calls))
            list(pool.map(lambda name: self.check_entity(name, calls_by_name[name]), names))
        difference = self.cluster.list_entities(first_node).keys() ^ names
        require_condition(not difference, f"the listing differs from the record in {difference}")
        print_progress(
            f"checked {len(self.calls)} keyed calls, {len(self.erased_calls)} deletions, "
            f"{len(names)} entities and {len(self.absent_names)} names without a database"
        )


class UnfinishedCall:
    """A durable call that outlasts an upgrade, in an entity that also has an alarm. No client waits for it."""

    def __init__(self, workload: Workload, name: str) -> None:
        self.workload, self.name, self.value = workload, name, generate_value()
        self.alarm_time_ms = round((time.time() + 86_400) * 1000)
        workload.call_with_key(name, "appendAtTime", generate_value(), self.alarm_time_ms)
        path, cluster = f"{format_path(name)}/call/appendAfterRelease", workload.cluster
        response = cluster.send_request(cluster.nodes[0].port, "POST", path, [self.value], timeout_ms=2000)
        require_condition(response.status == 504, f"expected the deadline of the call to {name}, got {response}")
        wait_until(lambda: workload.read_values(name), f"the first step of {name}")

    def check_listed_alarm(self) -> None:
        for node in self.workload.cluster.nodes:
            entity = self.workload.cluster.list_entities(node, self.name)[self.name]
            require_condition(entity["alarm_time_ms"] == self.alarm_time_ms, f"{node.node_id} lists {entity}")

    def finish_call(self) -> None:
        self.workload.append_value(self.name, "release")
        self.workload.required_values[self.name].update([f"{self.value}:first", self.value])
        wait_until(lambda: self.value in self.workload.read_values(self.name), f"the last step of {self.name}")
        self.check_listed_alarm()

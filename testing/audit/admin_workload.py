"""Load on cluster-wide state: deployments, tokens, locations and metrics."""

import itertools
import random
import re
import subprocess
import tempfile
import time
from pathlib import Path

from client import Client
from database_file import APPLICATION_SOURCE
from ledger_workload import Worker, choose_name
from lifecycle_workload import create_event
from record import OK, UNKNOWN, Event

TOKEN_LIFETIME_SECONDS = 3
# The report prints these counters, to show which mechanisms a run has exercised.
COUNTER_PATTERN = (
    r"^pindb_(log_throttled_commits|cache_spill_read_pages|cache_page_fetches|host_dropped_databases"
    r"|archive_restored_entities|cluster_saturation_moves"
    r"|archive_disk_cache_failures|standby_prepared_restores|host_\w+_durable_calls|http_stalled_connections)_total (\d+)"
)


def format_application(version: int, has_shared_instance: bool) -> str:
    replacements = {"VERSION = 0;": f"VERSION = {version};"}
    if has_shared_instance:
        replacements["instancePerCall = true;"] = "instancePerCall = false;"
        replacements["const call = this.ctx;"] = "const call = this.ctx.getCall();"
    source = APPLICATION_SOURCE
    for old_text, new_text in replacements.items():
        if source.count(old_text) != 1:
            raise ValueError(f"application.js must contain {old_text!r} once")
        source = source.replace(old_text, new_text)
    return source


def deploy_application(client: Client, version: int) -> Event:
    """Runs `pindb deploy`, because only the binary can bundle an application."""
    event = create_event(client, "deploy")
    event.arguments, event.start = version, time.monotonic()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "pindb.toml").write_text('main = "application.js"')
        has_shared_instance = version % 2 == 1
        Path(directory, "application.js").write_text(format_application(version, has_shared_instance))
        environment = {"PINDB_URL": client.target.urls[event.node], "PINDB_TOKEN": client.target.token}
        process = subprocess.run(
            [client.target.binary, "deploy", directory], env=environment, capture_output=True, text=True, check=False
        )
    event.end, event.outcome, event.message = time.monotonic(), UNKNOWN if process.returncode else OK, process.stderr
    event.result = {"pending_nodes": re.findall(r"node (\S+) has not applied", process.stderr)}
    return client.recorder.add_event(event)


def run_deployments(client: Client) -> Worker:
    for version in itertools.count(1):
        yield 3
        deploy_application(client, version)


def use_token(client: Client, creation: Event, node: str, kind: str = "token_use") -> None:
    headers = {"Authorization": f"Bearer {creation.result['token']}"}
    client.send_request(Event(kind, id=creation.id, node=node), "GET", "/v1/nodes", headers=headers).result = None


def run_tokens(client: Client) -> Worker:
    """Tries each token on every node after its creation and after its revocation, and again at a random later time."""
    creations = []
    while True:
        yield 0.3
        creation = create_event(client, "token_create")
        if client.send_request(creation, "POST", f"/v1/tokens/{creation.id}", {"scopes": ["call"]}).outcome != OK:
            continue
        creations.append(creation)
        for node in client.nodes:
            use_token(client, creation, node)
        if len(creations) > 3:
            revoked = creations[-4]
            revocation = Event("token_revoke", id=revoked.id, node=random.choice(client.nodes))
            client.send_request(revocation, "DELETE", f"/v1/tokens/{revoked.id}")
            for node in client.nodes:
                use_token(client, revoked, node)
                use_token(client, random.choice(creations), node)


def run_expiring_tokens(client: Client) -> Worker:
    """Tries each token on every node in turn until after its expiry, whose monotonic time is in `arguments`."""
    while True:
        yield 0.3
        creation = create_event(client, "expiring_token_create")
        creation.arguments = time.monotonic() + TOKEN_LIFETIME_SECONDS
        body = {"scopes": ["call"], "expiry_time_ms": int((time.time() + TOKEN_LIFETIME_SECONDS) * 1000)}
        client.send_request(creation, "POST", f"/v1/tokens/{creation.id}", body)
        while creation.outcome == OK and time.monotonic() < creation.arguments + 1.5:
            for node in client.nodes:
                use_token(client, creation, node, "expiring_token_use")
            yield 0.3


def run_locations(client: Client) -> Worker:
    while True:
        client.send_entity_request(create_event(client, "location", f"Ledger/{choose_name()}"), "GET", "/location")
        yield 0.03


def run_backlog_samples(client: Client, max_unarchived_mib: int) -> Worker:
    while True:
        event = client.send_request(create_event(client, "backlog"), "GET", "/metrics")
        match = re.search(rb"^pindb_log_unarchived_bytes (\S+)", event.result or b"", re.MULTILINE)
        counters = re.findall(COUNTER_PATTERN, (event.result or b"").decode(), re.MULTILINE)
        client.recorder.add_event(Event("counters", id=event.node, result={name: int(text) for name, text in counters}))
        event.arguments, event.result = max_unarchived_mib << 20, float(match[1]) if match else None
        yield 0.1

"""Retries, routing and outcomes, against scripted HTTP/1.1 nodes without ``/v1/routes``."""

import asyncio
import json
import math
import multiprocessing
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest

from pindb import AsyncClient, Client, Entity, Outcome, PindbError, RequestOptions


@dataclass
class Reply:
    status: int = 200
    body: str = '{"result": 7, "sequence": 1}'
    headers: dict[str, str] = field(default_factory=dict)
    stalls: bool = False
    # The number of spaces that precede the body, 20 ms apart.
    slow_byte_count: int = 0


@dataclass
class ScriptedNode:
    url: str
    entity: Entity
    requests: list[BaseHTTPRequestHandler]
    get_paths: list[str]


TRUNCATED = Reply(headers={"content-length": "1000"})


def fail_with(status: int, outcome: Outcome) -> Reply:
    return Reply(status, json.dumps({"error": {"code": "scripted", "message": "", "outcome": outcome}}))


@contextmanager
def start_node(*replies: Reply, owner_url: str | None = None) -> Iterator[ScriptedNode]:
    """Start a node that sends ``replies`` in order, and then repeats the last."""
    requests: list[BaseHTTPRequestHandler] = []
    get_paths: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            get_paths.append(self.path)
            self.send_response_only(200 if owner_url and self.path.endswith("/location") else 404)
            self.end_headers()
            partition = "default-0000000000000000-ffffffffffffffff"
            self.wfile.write(json.dumps({"url": owner_url, "partition": partition, "epoch": 1}).encode())

        def do_POST(self) -> None:
            requests.append(self)
            reply = replies[min(len(requests), len(replies)) - 1]
            if reply.stalls:
                self.rfile.read()
                return
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response_only(reply.status)
            for name, value in reply.headers.items():
                self.send_header(name, value)
            self.end_headers()
            for _ in range(reply.slow_byte_count):
                self.wfile.write(b" ")
                time.sleep(0.02)
            self.wfile.write(reply.body.encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        with Client(url, "token", urls_never_repeat=True) as client:
            yield ScriptedNode(url, client.get_entity("Flight", "a/b ü?"), requests, get_paths)
        server.shutdown()


def test_every_attempt_of_a_call_has_the_same_key() -> None:
    with start_node(TRUNCATED, Reply(stalls=True), fail_with(429, "not_applied"), Reply()) as node:
        assert node.entity.call("hold") == 7
        node.entity.call("hold")
        node.entity.read("get")
    keys = [request.headers.get("idempotency-key") for request in node.requests]
    assert [keys.index(key) for key in keys] == [0, 0, 0, 0, 4, 5]
    assert keys[5] is None
    assert node.requests[0].path == "/v1/entities/Flight~base64url/YS9iIMO8Pw/call/hold"


@pytest.mark.parametrize(
    ("first_reply", "expected"),
    [
        (fail_with(503, "not_applied"), "not_applied"),
        (fail_with(504, "unknown"), "unknown"),
        (TRUNCATED, "unknown"),
        (Reply(502, "<html>"), "unknown"),
    ],
)
def test_the_outcome_covers_all_attempts(first_reply: Reply, expected: Outcome) -> None:
    with start_node(first_reply, fail_with(422, "not_applied")) as node, pytest.raises(PindbError) as raised:
        node.entity.call("hold")
    assert (raised.value.kind, raised.value.outcome) == ("application", expected)
    assert raised.value.idempotency_key == node.requests[0].headers["idempotency-key"]


@pytest.mark.parametrize(
    ("status", "code", "expected"),
    [(429, "overloaded", "unknown"), (422, "application_error", "unknown")],
)
def test_no_error_resolves_an_earlier_request_with_the_callers_key(
    status: int, code: str, expected: Outcome
) -> None:
    error = {"code": code, "message": "", "outcome": "not_applied", "retry_after_ms": 1_000_000}
    with start_node(Reply(status, json.dumps({"error": error}))) as node, pytest.raises(PindbError) as raised:
        node.entity.call_with_options("hold", [], RequestOptions(idempotency_key="a"))
    assert (raised.value.code, raised.value.outcome) == (code, expected)


def test_calls_go_to_the_owner_until_it_fails() -> None:
    with (
        start_node(Reply(), Reply(), TRUNCATED) as owner,
        start_node(Reply(headers={"pindb-owner-url": owner.url}), owner_url=owner.url) as seed,
    ):
        while not owner.requests and len(seed.requests) < 1000:
            seed.entity.call("hold")
        forwarded_count = len(seed.requests)
        for _ in range(2):
            seed.entity.call("hold")
    assert (len(seed.requests), len(owner.requests)) == (forwarded_count + 1, 3)


def test_a_stalled_call_delays_the_queued_ones_for_a_limited_time() -> None:
    async def run_calls(url: str) -> None:
        async with AsyncClient(url, "token", max_concurrent_attempts=1, attempt_timeout_seconds=30) as client:
            entity = client.get_entity("Flight", "a")
            await entity.call("connect")
            stalled_call = asyncio.create_task(entity.call("wait"))
            await asyncio.sleep(0.001)
            with pytest.raises(PindbError, match="client_overloaded, outcome: not_applied"):
                await entity.call_with_options("expire", [], RequestOptions(timeout_seconds=0.01))
            assert await entity.call("hold") == 7
            assert stalled_call.cancel()
            await asyncio.wait([stalled_call])

    with start_node(Reply(), Reply(stalls=True), Reply()) as node:
        asyncio.run(run_calls(node.url))
    assert [request.path.split("/")[-1] for request in node.requests] == ["connect", "wait", "hold"]


@pytest.mark.parametrize(("method", "argument"), [("..", 1), ("hold", {1})])
def test_values_and_names_that_would_change_are_refused(method: str, argument: object) -> None:
    with start_node(Reply()) as node, pytest.raises(PindbError, match="not_applied"):
        node.entity.call(method, argument)
    assert not node.requests


@pytest.mark.parametrize("params", ["ab", b"ab", {1, 2}, [math.nan], {"price": math.nan}])
def test_parameters_that_would_change_are_refused(params: Any) -> None:
    with start_node(Reply()) as node, pytest.raises(PindbError, match="not_applied"):
        node.entity.execute_sql(("SELECT ?, ?", params))
    assert not node.requests


@pytest.mark.parametrize("first_statement", ["pass", "entity.call('hold')"])
def test_a_call_at_interpreter_shutdown_fails(first_statement: str) -> None:
    program = f"""
import sys, pindb
def hold_seat():
    with pindb.Client(sys.argv[1], "token") as client:
        entity = client.get_entity("Flight", "a")
        {first_statement}
        try:
            yield
        finally:
            entity.call("release")
hold = hold_seat()
next(hold)
"""
    with start_node(Reply()) as node:
        command = [sys.executable, "-c", program, node.url]
        output = subprocess.check_output(command, stderr=subprocess.STDOUT, timeout=60)
    assert b"cannot run at interpreter shutdown" in output


def test_a_host_name_is_resolved_after_the_main_thread_has_returned() -> None:
    program = """
import sys, threading, pindb
entity = pindb.Client(sys.argv[1], "token").get_entity("Flight", "a")
entity.call("hold")
threading.Thread(target=lambda: (threading.main_thread().join(), print(entity.call("hold")))).start()
"""
    with start_node(Reply()) as node:
        command = [sys.executable, "-c", program, node.url.replace("127.0.0.1", "localhost")]
        assert subprocess.check_output(command) == b"7\n"


def test_no_probe_precedes_a_copy_to_the_only_url() -> None:
    with start_node(Reply(stalls=True), Reply()) as node:
        assert node.entity.call("hold") == 7
    assert node.get_paths.count("/healthz") == 1


def test_a_child_with_an_ancestors_process_id_starts_its_own_thread(monkeypatch: pytest.MonkeyPatch) -> None:
    process_id = os.getpid()

    def call_with_reused_id() -> None:
        monkeypatch.setattr(os, "getpid", lambda: process_id)
        assert node.entity.call("hold") == 7

    with start_node(Reply()) as node:
        node.entity.call("hold")
        child = multiprocessing.get_context("fork").Process(target=call_with_reused_id, daemon=True)
        child.start()
        child.join(timeout=30)
    assert child.exitcode == 0


def test_an_exception_at_the_start_of_a_delivery_reaches_its_caller(monkeypatch: pytest.MonkeyPatch) -> None:
    timeout_seconds: Any = Decimal(30)
    with start_node(Reply()) as node:
        with monkeypatch.context() as patch:
            patch.setattr("pindb._delivery._MAX_TIMEOUT_SECONDS", None)
            with pytest.raises(TypeError):
                node.entity.call("hold")
        options = RequestOptions(timeout_seconds=timeout_seconds)
        assert node.entity.call_with_options("hold", [], options).result == 7


def test_a_call_fails_if_the_event_loop_cannot_run(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(asyncio.BaseEventLoop, "is_running", lambda _: threading.current_thread().daemon)
    monkeypatch.setattr(asyncio.SelectorEventLoop, "close", lambda _: None)
    with start_node(Reply()) as node, pytest.raises(RuntimeError, match="cannot run the client's event loop"):
        node.entity.call("hold")


@pytest.mark.parametrize(
    ("name", "expected_segments"),
    [
        (".", "Flight~base64url/Lg"),
        ("..", "Flight~base64url/Li4"),
        ("x/../y", "Flight~base64url/eC8uLi95"),
        ("\\", "Flight~base64url/XA"),
        ("%2F", "Flight~base64url/JTJG"),
        ("/??>", "Flight~base64url/Lz8_Pg"),
        ("... ü?", "Flight/...%20%C3%BC%3F"),
    ],
)
def test_a_name_that_a_proxy_could_change_is_in_base64url(name: str, expected_segments: str) -> None:
    with start_node(Reply()) as node, Client(node.url, "token") as client:
        client.get_entity("Flight", name).call("hold")
    assert node.requests[0].path == f"/v1/entities/{expected_segments}/call/hold"


def test_a_path_with_an_encoded_slash_is_announced() -> None:
    with start_node(Reply()) as node:
        node.entity.call("a/b")
        node.entity.call("a%2Fb")
    assert [request.headers.get("pindb-encoded-slash") for request in node.requests] == ["true", None]


def test_no_copy_is_sent_while_a_response_arrives() -> None:
    with (
        start_node(Reply(slow_byte_count=100)) as node,
        Client(node.url, "token", attempt_timeout_seconds=1) as client,
    ):
        assert client.get_entity("Flight", "a").read("get") == 7
    assert len(node.requests) == 1


def test_a_name_lookup_may_take_longer_than_the_connect_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    get_addresses = socket.getaddrinfo

    def resolve_name(_host: str, *arguments: Any, **options: Any) -> Any:
        time.sleep(3.2)
        return get_addresses("127.0.0.1", *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    with start_node(Reply()) as node:
        url = node.url.replace("127.0.0.1", "localhost")
        with Client(url, "token", attempt_timeout_seconds=30, use_direct_routing=False) as client:
            assert client.get_entity("Flight", "a").call("hold") == 7


@pytest.mark.parametrize("first_import", ["sys", "pindb"])
def test_clients_open_and_close_independently_under_gevent(first_import: str) -> None:
    program = f"""
import {first_import}, gevent.monkey
gevent.monkey.patch_all()
import sys, pindb
clients = [pindb.Client(sys.argv[1], "token") for _ in range(4)]
entities = [client.get_entity("Flight", "a") for client in clients]
gevent.joinall([gevent.spawn(entity.call, "hold") for entity in entities[:3]], raise_error=True)
for client, entity in zip(clients, entities):
    print(entity.call("hold"))
    client.close()
"""
    with start_node(Reply()) as node:
        command = [sys.executable, "-c", program, node.url.replace("127.0.0.1", "localhost")]
        assert subprocess.check_output(command, timeout=90) == b"7\n" * 4


def test_a_forked_child_does_not_run_its_parents_event_loop_under_gevent() -> None:
    program = """
import gevent.monkey
gevent.monkey.patch_all()
import asyncio, os, sys, pindb
entity = pindb.Client(sys.argv[1], "token").get_entity("Flight", "a")
entity.call("hold")
parent_id = os.getpid()
asyncio.get_running_loop().call_soon_threadsafe(lambda: os.getpid() == parent_id or os._exit(1))
if os.fork() == 0:
    gevent.sleep(0.6)
    os._exit(entity.call("hold"))
print(os.waitstatus_to_exitcode(os.waitpid(-1, 0)[1]), entity.call("hold"))
"""
    with start_node(Reply()) as node:
        assert subprocess.check_output([sys.executable, "-c", program, node.url], timeout=90) == b"7 7\n"


@pytest.mark.parametrize("client_count", [1, 2])
def test_closing_the_last_client_stops_the_event_loop_under_gevent(client_count: int) -> None:
    program = f"""
import gevent.monkey
gevent.monkey.patch_all()
import asyncio, sys, pindb
clients = [pindb.Client(sys.argv[1], "token") for _ in range({client_count})]
for client in clients:
    client.get_entity("Flight", "a").call("hold")
for client in clients:
    client.close()
print(asyncio.run(asyncio.sleep(0, 7)))
"""
    with start_node(Reply()) as node:
        assert subprocess.check_output([sys.executable, "-c", program, node.url], timeout=90) == b"7\n"


@pytest.mark.parametrize("first_outcome", ["not_applied", "unknown"])
def test_a_refused_time_corrects_later_keys_and_replaces_a_key_that_has_not_run(
    first_outcome: Outcome,
) -> None:
    error = {"code": "clock_skew", "message": "", "outcome": "not_applied", "cluster_time_ms": 10**12}
    with start_node(fail_with(503, first_outcome), Reply(400, json.dumps({"error": error})), Reply()) as node:
        if first_outcome == "not_applied":
            assert node.entity.call("hold") == 7
        else:
            with pytest.raises(PindbError, match="clock_skew, outcome: unknown"):
                node.entity.call("hold")
        node.entity.call("hold")
    corrections = [
        request.headers["idempotency-key"].startswith("pindb:10000000") for request in node.requests
    ]
    assert corrections == [False, False, True, True][: 4 if first_outcome == "not_applied" else 3]

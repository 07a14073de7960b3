"""What only this client has, against scripted HTTP/1.1 nodes. clients/conformance covers the rest."""

import asyncio
import itertools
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
from dataclasses import dataclass
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import FrameType
from typing import Any

import pytest

from pindb import AsyncClient, Client, Entity, PindbError, RequestOptions


@dataclass
class Reply:
    status: int = 200
    body: str = '{"result": 7, "sequence": 1}'
    stalls: bool = False


@dataclass
class ScriptedNode:
    url: str
    entity: Entity
    requests: list[BaseHTTPRequestHandler]


@contextmanager
def start_node(*replies: Reply) -> Iterator[ScriptedNode]:
    """Start a node that sends ``replies`` in order, and then repeats the last."""
    requests: list[BaseHTTPRequestHandler] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(404)
            self.end_headers()

        def do_POST(self) -> None:
            requests.append(self)
            reply = replies[min(len(requests), len(replies)) - 1]
            if reply.stalls:
                self.rfile.read()
                return
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response_only(reply.status)
            self.end_headers()
            self.wfile.write(reply.body.encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        with Client(url, "token", urls_never_repeat=True) as client:
            yield ScriptedNode(url, client.get_entity("Flight", "a/b ü?"), requests)
        server.shutdown()


def test_a_stalled_call_delays_the_queued_ones_for_a_limited_time() -> None:
    async def run_calls(url: str) -> None:
        async with AsyncClient(url, "token", max_concurrent_attempts=1, attempt_timeout_seconds=30) as client:
            entity = client.get_entity("Flight", "a")
            await entity.call("connect")
            stalled_call = asyncio.create_task(entity.call("wait"))
            while len(node.requests) < 2:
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


def test_a_cancelled_task_closes_its_request() -> None:
    async def cancel_call(node: ScriptedNode) -> None:
        async with AsyncClient(node.url, "token", attempt_timeout_seconds=600) as client:
            call = asyncio.create_task(client.get_entity("Flight", "a").call("hold"))
            while not node.requests:
                await asyncio.sleep(0.01)
            call.cancel()
            while not node.requests[0].rfile.closed:
                await asyncio.sleep(0.01)

    with start_node(Reply(stalls=True)) as node:
        asyncio.run(asyncio.wait_for(cancel_call(node), 20))


def test_the_blocking_client_ignores_the_event_loop_policy(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(asyncio, "new_event_loop", lambda: pytest.fail("the policy was used"))
    with start_node(Reply()) as node:
        assert node.entity.call("hold") == 7


def test_a_call_can_interrupt_the_submission_of_another_at_any_line() -> None:
    """A trace function runs between two lines, as a signal handler does."""
    results: list[object] = []
    with start_node(Reply()) as node:

        def interrupt_submission(frame: FrameType, event: str, _argument: object) -> Any:
            if event == "line":
                results.append(node.entity.call("release"))
            return interrupt_submission if frame.f_code.co_name == "deliver_request" else None

        def call_with_interruptions() -> None:
            sys.settrace(interrupt_submission)
            results.append(node.entity.call("hold"))

        thread = threading.Thread(target=call_with_interruptions, daemon=True)
        thread.start()
        thread.join(60)
        assert not thread.is_alive()
    assert len(results) > 5
    assert set(results) == {7}


@pytest.mark.parametrize("line_index", range(24))
def test_a_close_can_interrupt_another_at_any_line(line_index: int) -> None:
    line_indexes = itertools.count()
    with start_node(Reply()) as node:
        client = Client(node.url, "token")
        assert client.get_entity("Flight", "a").call("hold") == 7

        def interrupt_close(frame: FrameType, event: str, _argument: object) -> Any:
            if event == "line" and next(line_indexes) == line_index:
                client.close()
            is_traced = frame.f_code.co_name in ("close", "request_stop", "_wait_for_tstate_lock")
            return interrupt_close if is_traced else None

        def close_with_interruption() -> None:
            sys.settrace(interrupt_close)
            client.close()

        thread = threading.Thread(target=close_with_interruption, daemon=True)
        thread.start()
        thread.join(30)
        assert not thread.is_alive()

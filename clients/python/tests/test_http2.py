"""The HTTP/2 connection, routes and queueing, against scripted servers of the h2 library."""

import asyncio
import json
import socket
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass, field
from functools import wraps
from typing import Any, ParamSpec

import pytest
import uvloop
from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.errors import ErrorCodes
from h2.exceptions import ProtocolError
from h2.settings import SettingCodes, Settings

from pindb import AsyncClient, ChangeQuery, Client, PindbError, RequestOptions

Parameters = ParamSpec("Parameters")


@dataclass
class Call:
    connection: H2Connection
    stream_id: int
    headers: dict[Any, Any]
    body: bytes = b""
    is_reset: bool = False

    def send_response(self, status: int, body: object) -> None:
        self.connection.send_headers(self.stream_id, [(":status", str(status))])
        content = json.dumps(body).encode()
        for start in range(0, len(content), 16_000):
            self.connection.send_data(self.stream_id, content[start : start + 16_000], pad_length=3)
        self.connection.end_stream(self.stream_id)


Handler = Callable[[Call], object]


@dataclass
class ScriptedNode:
    url: str
    calls: list[Call] = field(default_factory=list)
    route_table: object = None
    location: object = None
    is_silent: bool = False
    # As behind a TCP load balancer, these stay silent while new connections are served.
    paused_connections: list[H2Connection] = field(default_factory=list)
    # How long each connection waits after it has written up to 10 kB.
    output_pause_seconds: float = 0
    # For each ping, how many body bytes the latest call had at that time.
    ping_offsets: list[int] = field(default_factory=list)
    # These are read at 160 KiB/s.
    slow_connections: list[H2Connection] = field(default_factory=list)

    def create_client(self, **options: Any) -> AsyncClient:
        return AsyncClient(self.url, "token", **{"attempt_timeout_seconds": 60, **options})


def echo_arguments(call: Call) -> None:
    call.send_response(200, {"result": json.loads(call.body), "sequence": 1})


def refuse_with(status: int, **fields: object) -> Handler:
    error = {"code": "scripted", "message": "", "outcome": "not_applied", **fields}
    return lambda call: call.send_response(status, {"error": error})


async def wait_until(predicate: Callable[[], bool]) -> None:
    while not predicate():
        await asyncio.sleep(0.01)


def run_in_event_loop(test: Callable[Parameters, Coroutine[None, None, None]]) -> Callable[Parameters, None]:
    @wraps(test)
    def run_test(*arguments: Parameters.args, **keywords: Parameters.kwargs) -> None:
        asyncio.run(test(*arguments, **keywords))

    return run_test


@asynccontextmanager
async def start_node(
    handle_call: Handler, stream_limit: int = 1000, extra_window_bytes: int = 0
) -> AsyncIterator[ScriptedNode]:
    def handle_request(call: Call) -> None:
        if call.headers[":method"] == "POST":
            node.calls.append(call)
            handle_call(call)
        else:
            body = node.route_table if call.headers[":path"].startswith("/v1/routes") else node.location
            call.send_response(200 if body else 404, body)

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        connection = H2Connection(H2Configuration(client_side=False, header_encoding="ascii"))
        connection.local_settings = Settings(False, {SettingCodes.MAX_CONCURRENT_STREAMS: stream_limit})
        connection.initiate_connection()
        if extra_window_bytes:
            connection.increment_flow_control_window(extra_window_bytes)
            connection.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: extra_window_bytes})
        calls: dict[int, Call] = {}
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(65_536):
                for event in connection.receive_data(data):
                    if isinstance(event, events.RequestReceived):
                        calls[event.stream_id] = Call(connection, event.stream_id, dict(event.headers))
                    elif isinstance(event, events.DataReceived):
                        calls[event.stream_id].body += event.data
                        connection.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                    elif isinstance(event, events.StreamEnded):
                        handle_request(calls[event.stream_id])
                    elif isinstance(event, events.StreamReset):
                        calls[event.stream_id].is_reset = True
                    elif isinstance(event, events.PingReceived) and calls:
                        node.ping_offsets.append(len(calls[max(calls)].body))
                if not node.is_silent and connection not in node.paused_connections:
                    output = connection.data_to_send()
                    for start in range(0, len(output), 10_000):
                        writer.write(output[start : start + 10_000])
                        if node.output_pause_seconds:
                            await asyncio.sleep(node.output_pause_seconds)
                if connection in node.slow_connections:
                    await asyncio.sleep(len(data) / (160 * 1024))

    with closing(await asyncio.start_server(serve_connection, "127.0.0.1", 0)) as server:
        node = ScriptedNode(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        yield node


@run_in_event_loop
async def test_bodies_larger_than_the_window_go_to_the_owner_of_the_documented_hash() -> None:
    async with (
        start_node(echo_arguments) as seed,
        start_node(echo_arguments) as owner,
        seed.create_client() as client,
    ):
        partitions = [["0" * 16, 0, None], ["119f1e2eac058770", 1, None], ["119f1e2eac058771", 0, None]]
        seed.route_table = {"urls": [seed.url, owner.url], "partitions": partitions}
        entity = client.get_entity("Flight", "site:lhr:Zürich ✈")
        arguments = [[f"✈{index}" * 50_000] for index in range(8)]
        assert await asyncio.gather(*[entity.call("echo", *values) for values in arguments]) == arguments
    assert len(owner.calls) == 8


@run_in_event_loop
async def test_a_silent_owners_call_is_copied_to_the_standby_and_stays_unknown() -> None:
    exception = {"name": "SoldOutError", "code": 5, "cause": {"message": "full"}}
    async with (
        start_node(echo_arguments) as owner,
        start_node(refuse_with(422, exception=exception)) as standby,
        owner.create_client() as client,
    ):
        owner.route_table = {"urls": [owner.url, standby.url], "partitions": [["0" * 16, 0, 1]]}
        entity = client.get_entity("Flight", "a")
        await entity.call("hold")
        owner.is_silent = True
        with pytest.raises(PindbError, match="scripted, outcome: unknown") as raised:
            await entity.call("hold")
        with pytest.raises(PindbError, match="scripted, outcome: not_applied"):
            await entity.call("hold")
    assert raised.value.exception == exception
    [_, unanswered_call] = owner.calls
    assert standby.calls[0].headers["idempotency-key"] == unanswered_call.headers["idempotency-key"]


@run_in_event_loop
async def test_a_truncated_response_is_retried() -> None:
    def send_truncated_response(call: Call) -> None:
        call.connection.send_headers(call.stream_id, [(":status", "200"), ("content-length", "100")])
        call.connection.send_data(call.stream_id, b"{", end_stream=True)

    handlers: list[Handler] = [send_truncated_response, echo_arguments]
    async with start_node(lambda call: handlers.pop(0)(call)) as node, node.create_client() as client:
        assert await client.get_entity("Flight", "a").call("echo", 1) == [1]


def test_a_call_succeeds_on_uvloop() -> None:
    async def send_call() -> None:
        async with start_node(echo_arguments) as node, node.create_client() as client:
            assert await client.get_entity("Flight", "a").call("echo", 1) == [1]

    uvloop.run(send_call())


@pytest.mark.parametrize("code", [ErrorCodes.REFUSED_STREAM, ErrorCodes.INTERNAL_ERROR])
@run_in_event_loop
async def test_a_reset_stream_counts_as_sent(code: ErrorCodes) -> None:
    handlers: list[Handler] = [
        lambda call: call.connection.reset_stream(call.stream_id, code),
        refuse_with(422),
    ]
    async with start_node(lambda call: handlers.pop(0)(call)) as node, node.create_client() as client:
        with pytest.raises(PindbError, match="scripted, outcome: unknown"):
            await client.get_entity("Flight", "a").call("hold")


@run_in_event_loop
async def test_a_backlog_takes_half_of_the_streams_until_it_is_cancelled() -> None:
    def answer_fast_calls(call: Call) -> None:
        if call.headers[":path"].endswith("fast"):
            echo_arguments(call)

    async with (
        start_node(answer_fast_calls, stream_limit=8) as node,
        node.create_client(use_direct_routing=False) as client,
    ):
        backlog = [asyncio.create_task(client.get_entity("Flight", "a").call("slow")) for _ in range(100)]
        for name in "bcd":
            await client.get_entity("Flight", name).call("fast")
        assert len(node.calls) == 4 + 3
        assert all(task.cancel() for task in backlog)
        await client.get_entity("Flight", "a").call("fast")
    assert len(node.calls) == 4 + 3 + 1


@run_in_event_loop
async def test_the_newest_queued_call_is_sent_first_while_the_oldest_is_late() -> None:
    def hold_first_call(call: Call) -> None:
        if len(node.calls) > 1:
            echo_arguments(call)

    async with (
        start_node(hold_first_call, stream_limit=1) as node,
        node.create_client(use_direct_routing=False) as client,
    ):
        entity = client.get_entity("Flight", "a")
        calls = [
            entity.call_with_options(method, [], RequestOptions(timeout_seconds=timeout))
            for method, timeout in [("held", 2), ("late", 3.9), ("fresh", 30)]
        ]
        await asyncio.gather(*calls, return_exceptions=True)
    assert node.calls[1].headers[":path"].endswith("fresh")


@run_in_event_loop
async def test_the_retry_budget_bounds_the_attempts_of_failing_calls() -> None:
    async with start_node(refuse_with(503)) as node, node.create_client(timeout_seconds=2) as client:
        calls = [client.get_entity("Flight", "a").call("hold") for _ in range(200)]
        assert all(
            isinstance(error, PindbError) for error in await asyncio.gather(*calls, return_exceptions=True)
        )
    assert 200 < len(node.calls) <= 200 + 100 + 20 + 20


@run_in_event_loop
async def test_a_lookup_leaves_an_isolated_site_that_has_every_configured_url() -> None:
    async with (
        start_node(lambda _: None) as owner,
        start_node(lambda _: None) as standby,
        start_node(echo_arguments) as successor,
        AsyncClient([owner.url, standby.url], "token", attempt_timeout_seconds=60) as client,
    ):
        urls, partitions = [owner.url, standby.url, successor.url], [["0" * 16, 0, 1], ["f" * 16, 2, None]]
        owner.route_table = standby.route_table = {"urls": urls, "partitions": partitions}
        successor.location = {"url": successor.url, "partition": f"0-0-{'f' * 16}", "epoch": 2}
        options = RequestOptions(timeout_seconds=600)
        await client.get_entity("Flight", "a").call_with_options("hold", [], options)
    assert len(successor.calls) == 1


@pytest.mark.parametrize("fail_call", [lambda _: None, refuse_with(503)])
@run_in_event_loop
async def test_a_call_leaves_the_connection_to_an_isolated_node(fail_call: Handler) -> None:
    def fail_on_first_connection(call: Call) -> None:
        (fail_call if call.connection is node.calls[0].connection else echo_arguments)(call)

    async with (
        start_node(fail_on_first_connection) as node,
        node.create_client(attempt_timeout_seconds=0.5) as client,
    ):
        assert await client.get_entity("Flight", "a").call("echo", 1) == [1]


@run_in_event_loop
async def test_further_copies_do_not_cancel_a_running_one() -> None:
    def answer_second_attempt(_call: Call) -> None:
        if len(node.calls) == 3:
            echo_arguments(node.calls[1])

    async with (
        start_node(answer_second_attempt) as node,
        node.create_client(attempt_timeout_seconds=0.1) as client,
    ):
        assert await client.get_entity("Flight", "a").read("echo", 1) == [1]


@run_in_event_loop
async def test_a_backlog_of_bodies_does_not_delay_another_entity() -> None:
    async with (
        start_node(lambda call: call.send_response(200, {"result": 7, "sequence": 1})) as node,
        node.create_client(use_direct_routing=False) as client,
    ):
        await client.get_entity("Flight", "a").call("connect")
        backlog = [client.get_entity("Flight", "a").call("upload", "x" * 30_000) for _ in range(100)]
        await asyncio.gather(*backlog, client.get_entity("Flight", "b").call("small", 1))
    assert [call.headers[":path"].split("/")[-1] for call in node.calls].index("small") < 20


@pytest.mark.parametrize("run_coroutine", [asyncio.run, uvloop.run])
def test_addresses_that_refuse_or_ignore_a_connection_are_skipped(
    monkeypatch: pytest.MonkeyPatch, run_coroutine: Callable[[Any], None]
) -> None:
    async def send_call(failing_ports: list[int]) -> None:
        async def resolve_name(_loop: object, host: str, port: int, **_options: object) -> list[Any]:
            ports = [*failing_ports, port] if host == "localhost" else [port]
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in ports]

        async with start_node(echo_arguments) as node:
            monkeypatch.setattr(type(asyncio.get_running_loop()), "getaddrinfo", resolve_name)
            async with AsyncClient(node.url.replace("127.0.0.1", "localhost"), "token") as client:
                assert await client.get_entity("Flight", "a").call("echo", 1) == [1]

    with (
        socket.socket() as refusing_socket,
        socket.create_server(("127.0.0.1", 0), backlog=0) as full_listener,
        socket.create_connection(full_listener.getsockname()),
    ):
        refusing_socket.bind(("127.0.0.1", 0))
        run_coroutine(send_call([refusing_socket.getsockname()[1], full_listener.getsockname()[1]]))


@pytest.mark.parametrize(
    ("is_advertised", "urls_never_repeat", "expected"),
    [(False, False, "unknown"), (True, False, "not_applied"), (False, True, "not_applied")],
)
@run_in_event_loop
async def test_a_refusal_is_not_applied_only_if_no_proxy_can_have_repeated_the_request(
    is_advertised: bool, urls_never_repeat: bool, expected: str
) -> None:
    async with start_node(refuse_with(401)) as node:
        if is_advertised:
            node.route_table = {"urls": [node.url], "partitions": [["0" * 16, 0, None]]}
        async with node.create_client(urls_never_repeat=urls_never_repeat) as client:
            entity = client.get_entity("Flight", "a")
            for send_call, expected_outcome in [(entity.call, expected), (entity.read, "not_applied")]:
                with pytest.raises(PindbError) as raised:
                    await send_call("hold")
                assert raised.value.outcome == expected_outcome


@run_in_event_loop
async def test_the_blocking_client_sends_pindb_outcome_only_with_a_generated_key() -> None:
    def send_calls(url: str) -> None:
        with Client(url, "token", attempt_timeout_seconds=60) as client:
            entity = client.get_entity("Flight", "a")
            entity.call_with_options("hold", [], RequestOptions(idempotency_key="a"))
            entity.call("hold")

    async with start_node(echo_arguments) as node:
        await asyncio.to_thread(send_calls, node.url)
    assert {
        (call.headers["idempotency-key"] == "a", call.headers.get("pindb-outcome")) for call in node.calls
    } == {(True, None), (False, "request")}


@run_in_event_loop
async def test_no_copy_is_sent_during_the_upload_time_of_a_large_body() -> None:
    def become_silent(_call: Call) -> None:
        next(node for node in nodes if node.calls).is_silent = True

    async with (
        start_node(become_silent) as first_node,
        start_node(become_silent) as second_node,
        AsyncClient([first_node.url, second_node.url], "token", attempt_timeout_seconds=0.1) as client,
    ):
        nodes = [first_node, second_node]
        call = asyncio.create_task(client.get_entity("Flight", "a").call("upload", "x" * 1_000_000))
        await asyncio.wait([call], timeout=2)
        assert call.cancel()
    assert len(first_node.calls + second_node.calls) <= 1


@run_in_event_loop
async def test_a_large_body_is_copied_once_its_node_fails_a_handshake() -> None:
    async with (
        start_node(echo_arguments) as owner,
        start_node(lambda call: call.send_response(200, {"result": 7, "sequence": 1})) as standby,
        owner.create_client(timeout_seconds=3600) as client,
    ):
        owner.route_table = {"urls": [owner.url, standby.url], "partitions": [["0" * 16, 0, 1]]}
        entity = client.get_entity("Flight", "a")
        await entity.call("connect")
        owner.is_silent = True
        # The upload time is 61 s.
        assert await asyncio.wait_for(entity.call("upload", "x" * 2_000_000), 40) == 7


@run_in_event_loop
async def test_a_large_body_is_copied_from_a_paused_node_behind_a_load_balancer() -> None:
    async with (
        start_node(lambda call: call.send_response(200, {"result": 7, "sequence": 1})) as node,
        node.create_client(timeout_seconds=3600, attempt_timeout_seconds=1) as client,
    ):
        entity = client.get_entity("Flight", "a")
        await entity.call("connect")
        node.paused_connections.append(node.calls[0].connection)
        # The upload time is 61 s.
        assert await asyncio.wait_for(entity.call("upload", "x" * 2_000_000), 30) == 7


@pytest.mark.xfail(raises=asyncio.TimeoutError, strict=True, reason="a known issue in the README")
@run_in_event_loop
async def test_a_large_body_is_copied_from_a_node_that_pauses_after_the_upload() -> None:
    def pause_first_call(call: Call) -> None:
        if len(node.calls) == 1:
            node.paused_connections.append(call.connection)
        call.send_response(200, {"result": 7, "sequence": 1})

    async with (
        start_node(pause_first_call) as node,
        node.create_client(timeout_seconds=3600, attempt_timeout_seconds=1) as client,
    ):
        await asyncio.wait_for(client.get_entity("Flight", "a").call("upload", "x" * 2_000_000), 6)


@run_in_event_loop
async def test_no_ping_is_written_inside_a_body_that_fits_the_window() -> None:
    def send_result(call: Call) -> None:
        call.send_response(200, {"result": 7, "sequence": 1})

    async with start_node(send_result, extra_window_bytes=2**24) as node, node.create_client() as client:
        entity = client.get_entity("Flight", "a")
        await entity.call("connect")
        await entity.call("upload", "x" * 1_000_000)
    assert [offset for offset in node.ping_offsets if 1000 < offset < 1_000_000] == []


def send_padded_result(call: Call) -> None:
    call.send_response(200, {"result": "x" * 40_000, "sequence": 1})


@run_in_event_loop
async def test_a_response_that_is_queued_behind_others_is_not_copied() -> None:
    async with (
        start_node(send_padded_result) as node,
        node.create_client(attempt_timeout_seconds=3) as client,
    ):
        entity = client.get_entity("Flight", "a")
        await entity.call("connect")
        node.output_pause_seconds = 0.1
        # The responses take 6 s.
        await asyncio.gather(*[entity.call("download") for _ in range(15)])
    assert len(node.calls) == 16


@run_in_event_loop
async def test_a_queued_response_is_not_copied_on_a_link_of_17_kb_per_second() -> None:
    async with (
        start_node(send_padded_result) as node,
        node.create_client(attempt_timeout_seconds=3, use_direct_routing=False) as client,
    ):
        entity = client.get_entity("Flight", "a")
        await entity.call("connect")
        node.output_pause_seconds = 0.6
        await asyncio.gather(*[entity.call("download") for _ in range(3)])
    assert len(node.calls) == 4


@run_in_event_loop
async def test_a_backlog_cancels_the_copies_that_were_sent_before_it() -> None:
    async with (
        start_node(lambda _: None) as node,
        node.create_client(attempt_timeout_seconds=2, use_direct_routing=False) as client,
    ):
        entity = client.get_entity("Flight", "a")
        tasks = [asyncio.create_task(entity.call("download")) for _ in range(20)]
        await asyncio.wait_for(wait_until(lambda: len(node.calls) >= 40), 20)
        # The responses take 8 s. The answer to the next ping flushes them.
        node.output_pause_seconds = 0.1
        for call in node.calls[:20]:
            send_padded_result(call)
        await asyncio.wait_for(wait_until(lambda: all(copy.is_reset for copy in node.calls[20:40])), 20)
        assert not all(task.done() for task in tasks)
        await asyncio.gather(*tasks)


@run_in_event_loop
async def test_a_call_that_later_ones_overtake_is_copied_despite_a_backlog() -> None:
    def ignore_first_call(call: Call) -> None:
        if len(node.calls) > 1:
            send_padded_result(call)

    async def download_repeatedly() -> None:
        await wait_until(lambda: len(node.calls) > 0)
        while not call.done():
            await entity.call("download")

    async with (
        start_node(ignore_first_call) as node,
        node.create_client(attempt_timeout_seconds=2, use_direct_routing=False) as client,
    ):
        entity = client.get_entity("Flight", "a")
        node.output_pause_seconds = 0.1
        call = asyncio.create_task(entity.call("hold"))
        await asyncio.gather(call, *[download_repeatedly() for _ in range(8)])
    assert call.result() == "x" * 40_000
    assert all(other.connection is node.calls[0].connection for other in node.calls)


@run_in_event_loop
async def test_a_call_is_copied_beside_downloads_that_are_not_queued() -> None:
    def ignore_first_call(call: Call) -> None:
        if len(node.calls) > 1:
            send_padded_result(call)

    async with (
        start_node(ignore_first_call) as node,
        node.create_client(attempt_timeout_seconds=1) as client,
    ):
        entity = client.get_entity("Flight", "a")
        call = asyncio.create_task(entity.call("hold"))
        while not (await asyncio.wait([call], timeout=0.01))[0]:
            if node.calls:
                await entity.call("download")
        assert call.result() == "x" * 40_000


@run_in_event_loop
async def test_a_slow_upload_without_window_updates_is_not_copied() -> None:
    def send_result(call: Call) -> None:
        call.send_response(200, {"result": 7, "sequence": 1})

    async with (
        start_node(send_result, extra_window_bytes=2**24) as node,
        node.create_client(timeout_seconds=3600, attempt_timeout_seconds=1) as client,
    ):
        entity = client.get_entity("Flight", "a")
        await entity.call("connect")
        # The upload takes 6 s. A copy would be read at once, and so would answer first.
        node.slow_connections.append(node.calls[0].connection)
        await entity.call("upload", "x" * 1_000_000)
    assert [call.connection for call in node.calls] == node.slow_connections * 2


@run_in_event_loop
async def test_no_copy_is_sent_during_the_upload_time_of_concurrent_bodies() -> None:
    async with (
        start_node(lambda _call: None) as node,
        node.create_client(timeout_seconds=3600, attempt_timeout_seconds=1) as client,
    ):
        entity = client.get_entity("Flight", "a")
        calls = [asyncio.create_task(entity.call("upload", "x" * 40_000)) for _ in range(40)]
        await asyncio.wait(calls, timeout=3)
        for call in calls:
            assert call.cancel()
    assert len({call.headers["idempotency-key"] for call in node.calls}) == len(node.calls)


@run_in_event_loop
async def test_a_large_response_cancels_the_other_attempts() -> None:
    def answer_copy_first(call: Call) -> None:
        if len(node.calls) == 2:
            call.connection.send_headers(call.stream_id, [(":status", "200")])
            for _ in range(5):
                call.connection.send_data(call.stream_id, b" " * 16_000)
            node.calls[0].send_response(200, {"result": "cancelled", "sequence": 1})
            call.connection.send_data(call.stream_id, b'{"result": "large", "sequence": 1}', end_stream=True)

    async with (
        start_node(answer_copy_first) as node,
        node.create_client(attempt_timeout_seconds=0.1) as client,
    ):
        node.route_table = {"urls": [node.url], "partitions": [["0" * 16, 0, None]]}
        assert await client.get_entity("Flight", "a").call("download") == "large"


@run_in_event_loop
async def test_a_copy_of_a_feed_request_replaces_the_previous_copy() -> None:
    def answer_both_copies(_call: Call) -> None:
        for index in [1, -1] if len(node.calls) >= 3 else []:
            with suppress(ProtocolError):
                node.calls[index].send_response(200, {"changes": [], "cursor": str(index), "has_more": False})

    async with (
        start_node(answer_both_copies) as node,
        node.create_client(attempt_timeout_seconds=0.05) as client,
    ):
        assert (await client.read_changes(ChangeQuery())).cursor == "-1"


@run_in_event_loop
async def test_a_follower_requests_small_pages_after_a_timeout() -> None:
    def time_out_first_request(call: Call) -> None:
        if len(node.calls) == 1:
            refuse_with(504, retry_after_ms=1_000_000)(call)
        else:
            call.send_response(200, {"changes": [], "cursor": "a", "has_more": True})

    async with start_node(time_out_first_request) as node, node.create_client() as client:
        pages = client.follow_changes(ChangeQuery(limit=3))
        for _ in range(3):
            await anext(pages)
    assert [json.loads(call.body)["limit"] for call in node.calls] == [3, 1, 2, 3]

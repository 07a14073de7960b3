"""The clients against a local cluster. PINDB_BINARY overrides the path of the pindb binary."""

import asyncio
import json
import multiprocessing
import os
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
import uvloop

from pindb import AsyncClient, ChangeQuery, Client, EntityQuery, PindbError, SqlValue

BINARY = os.environ.get("PINDB_BINARY", str(Path(__file__).parents[3] / "target/debug/pindb"))
REPORTS_SCRIPT = Path(__file__).parents[3] / "examples/marisol-fares/reports.py"
SEAT_COUNT = 200


@dataclass
class Cluster:
    urls: list[str]
    token: str
    pids_by_node: dict[str, int]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    command = [BINARY, "dev", "--nodes=7", "--sites=7", "--port=0", "--data-directory"]
    with tempfile.TemporaryDirectory() as directory, subprocess.Popen([*command, directory]) as process:
        try:
            path = Path(directory, "cluster.json")
            while not path.exists() and process.poll() is None:
                time.sleep(0.05)
            description = json.loads(path.read_text())
            nodes = description["nodes"]
            yield Cluster(
                [node["url"] for node in nodes],
                description["token"],
                {node["id"]: node["pid"] for node in nodes},
            )
        finally:
            process.terminate()


def test_sql_values_are_exact_and_a_failed_transaction_has_no_effect(cluster: Cluster) -> None:
    values: list[SqlValue] = [
        None,
        -(2**63),
        2**53 + 1,
        2.0**53,
        2.0**60,
        1.0,
        0.1,
        float("-inf"),
        "text",
        b"\x00\xff",
    ]
    with Client(cluster.urls, cluster.token) as client:
        entity = client.get_entity("Flight", "sql/ü ?")
        entity.execute_sql(
            "CREATE TABLE items (value)", *[("INSERT INTO items VALUES (?)", [value]) for value in values]
        )
        with pytest.raises(PindbError, match="code: sql_error, outcome: not_applied"):
            entity.execute_sql("DELETE FROM items", "SELEC")
        with pytest.raises(PindbError, match="code: forbidden, outcome: not_applied"):
            entity.query_sql("DELETE FROM items")
        with pytest.raises(PindbError, match="code: forbidden, outcome: not_applied"):
            entity.read("addSeats", 1)
        [result] = entity.query_sql("SELECT value FROM items ORDER BY rowid")
    assert repr([value for [value] in result.rows]) == repr(values)


def test_the_blocking_client_lists_queries_and_reads_its_own_writes(cluster: Cluster) -> None:
    with Client(cluster.urls, cluster.token) as client:
        for seat_count in (1, 2, 3):
            flight = client.get_entity("Flight", f"query/{seat_count % 2}").with_max_staleness(3600)
            flight.call("addSeats", seat_count)
            assert flight.read("getAvailability")["seatCount"] == seat_count
        with pytest.raises(PindbError, match="min_sequence"):
            flight.with_min_sequence(1000).read("getAvailability")
        assert [entity.name for entity in client.list_entities(prefix="query/")] == ["query/0", "query/1"]
        sql = "SELECT seat_count, :blob AS blob FROM flight"
        pages = list(client.query_entities(EntityQuery("Flight", sql, {"blob": b"\xff"}, prefix="query/")))
    assert pages[-1].columns == ["entity_name", "seat_count", "blob"]
    rows = sorted((row for page in pages for row in page.rows), key=str)
    assert rows == [["query/0", 2, b"\xff"], ["query/1", 3, b"\xff"]]


def test_the_examples_reports_follow_the_change_feed(cluster: Cluster, tmp_path: Path) -> None:
    cluster_path, database_path = tmp_path / "cluster.json", tmp_path / "reports.sqlite"
    cluster_path.write_text(json.dumps({"token": cluster.token, "nodes": [{"url": cluster.urls[0]}]}))
    with Client(cluster.urls, cluster.token) as client:
        flight, fares = client.get_entity("Flight", "feed"), client.get_entity("FareBucket", "feed:Y")
        flight.call("addSeats", 3)
        fares.call("setFare", 8900, 3)
        for seat, hold_id in enumerate("abc", 1):
            flight.call("holdSeat", seat, hold_id, "Grace")
            fares.call("reserveTicket", hold_id)
        flight.call("confirmHold", "a")
        flight.call("releaseHold", "b")
        fares.call("releaseTicket", "b")

    async def wait_for_events(missing_count: int) -> None:
        async with AsyncClient(cluster.urls, cluster.token) as client:
            async for page in client.follow_changes(ChangeQuery(prefix="feed", limit=4)):
                missing_count -= sum(len(change.events) for change in page.changes)
                if missing_count == 0:
                    return

    asyncio.run(asyncio.wait_for(wait_for_events(9), 180))
    for _ in range(2):
        command: list[str | Path] = [
            sys.executable,
            REPORTS_SCRIPT,
            database_path,
            "--cluster-file",
            cluster_path,
        ]
        subprocess.run(command, check=True)
        with closing(sqlite3.connect(database_path)) as database, database:
            holds = database.execute("SELECT seat, status FROM holds WHERE passenger = 'Grace' ORDER BY seat")
            assert holds.fetchall() == [(1, "sold"), (3, "held")]
            assert database.execute("SELECT sum(revenue_cents) FROM daily_revenue").fetchall() == [(17_800,)]
            # The second run gets every change again.
            database.execute("UPDATE progress SET cursor = NULL")


def test_the_examples_reports_cover_changes_without_events(cluster: Cluster, tmp_path: Path) -> None:
    cluster_path, database_path = tmp_path / "cluster.json", tmp_path / "reports.sqlite"
    cluster_path.write_text(json.dumps({"token": cluster.token, "nodes": [{"url": cluster.urls[0]}]}))

    def read_reports() -> list[tuple[str, int]]:
        command: list[str | Path] = [
            sys.executable,
            REPORTS_SCRIPT,
            database_path,
            "--cluster-file",
            cluster_path,
        ]
        subprocess.run(command, check=True)
        with closing(sqlite3.connect(database_path)) as database:
            return database.execute(
                "SELECT passenger, (SELECT sum(revenue_cents) FROM revenue WHERE bucket = 'load:Y')"
                " FROM holds WHERE flight = 'load'"
            ).fetchall()

    with Client(cluster.urls, cluster.token) as client:
        flight, fares = client.get_entity("Flight", "load"), client.get_entity("FareBucket", "load:Y")
        # The feed has no event of these rows, as if they preceded the retention window.
        flight.execute_sql("INSERT INTO holds VALUES ('a', 1, 'Ada', NULL)")
        fares.execute_sql("INSERT INTO reservations VALUES ('a', 100)")
        assert read_reports() == [("Ada", 100)]
        # Like a restore, these are commits without events.
        flight.execute_sql("UPDATE holds SET passenger = 'Edsger'")
        fares.execute_sql("UPDATE reservations SET price_cents = 70")
    deadline = time.monotonic() + 120
    while (reports := read_reports()) != [("Edsger", 70)]:
        assert time.monotonic() < deadline, reports
        time.sleep(1)


def test_the_examples_reports_start_while_the_first_node_is_down(cluster: Cluster, tmp_path: Path) -> None:
    cluster_path, database_path = tmp_path / "cluster.json", tmp_path / "reports.sqlite"
    with Client(cluster.urls, cluster.token) as client:
        client.get_entity("Flight", "outage").execute_sql("INSERT INTO holds VALUES ('a', 1, 'Alan', NULL)")
    # A bound socket that does not listen refuses connections.
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        nodes = [{"url": f"http://127.0.0.1:{bound_socket.getsockname()[1]}"}, {"url": cluster.urls[0]}]
        cluster_path.write_text(json.dumps({"token": cluster.token, "nodes": nodes}))
        subprocess.run(
            [sys.executable, REPORTS_SCRIPT, database_path, "--cluster-file", cluster_path], check=True
        )
    with closing(sqlite3.connect(database_path)) as database:
        rows = database.execute("SELECT passenger FROM holds WHERE flight = 'outage'").fetchall()
    assert rows == [("Alan",)]


def test_the_examples_reports_read_a_name_that_is_a_dot_segment(cluster: Cluster, tmp_path: Path) -> None:
    cluster_path, database_path = tmp_path / "cluster.json", tmp_path / "reports.sqlite"
    cluster_path.write_text(json.dumps({"token": cluster.token, "nodes": [{"url": cluster.urls[0]}]}))
    with Client(cluster.urls, cluster.token) as client:
        client.get_entity("Flight", ".").call("revokeHold", "a")
        pages = client.follow_changes(ChangeQuery(prefix="."))
        assert next(change.name for page in pages for change in page.changes) == "."
    subprocess.run(
        [sys.executable, REPORTS_SCRIPT, database_path, "--cluster-file", cluster_path], check=True
    )
    with closing(sqlite3.connect(database_path)) as database:
        assert database.execute("SELECT class FROM sequences WHERE name = '.'").fetchall() == [("Flight",)]


def test_the_examples_reports_upgrade_a_file_of_version_0_3_0(cluster: Cluster, tmp_path: Path) -> None:
    cluster_path, database_path = tmp_path / "cluster.json", tmp_path / "reports.sqlite"
    cluster_path.write_text(json.dumps({"token": cluster.token, "nodes": [{"url": cluster.urls[0]}]}))
    with Client(cluster.urls, cluster.token) as client:
        client.get_entity("FareBucket", "upgrade:Y").execute_sql("INSERT INTO reservations VALUES ('a', 100)")
    with closing(sqlite3.connect(database_path)) as database:
        database.executescript("""
            CREATE TABLE holds (
              flight TEXT, hold_id TEXT, seat INTEGER, passenger TEXT, status TEXT,
              PRIMARY KEY (flight, hold_id));
            CREATE TABLE daily_revenue (day TEXT PRIMARY KEY, revenue_cents INTEGER);
            CREATE TABLE sequences (class TEXT, name TEXT, sequence INTEGER, PRIMARY KEY (class, name));
            CREATE TABLE progress AS SELECT NULL AS cursor;
            INSERT INTO daily_revenue VALUES ('2020-01-01', 100);
            INSERT INTO sequences VALUES ('FareBucket', 'upgrade:Y', 1);
        """)
    for _ in range(2):
        subprocess.run(
            [sys.executable, REPORTS_SCRIPT, database_path, "--cluster-file", cluster_path], check=True
        )
        with closing(sqlite3.connect(database_path)) as database:
            assert ("2020-01-01", 100) in database.execute("SELECT * FROM daily_revenue").fetchall()
            total_sql = "SELECT sum(revenue_cents) FROM revenue WHERE bucket IN ('', 'upgrade:Y')"
            assert database.execute(total_sql).fetchall() == [(100,)]


def test_a_blocking_client_works_in_both_processes_after_a_fork(cluster: Cluster) -> None:
    with Client(cluster.urls, cluster.token) as client:
        entity = client.get_entity("Flight", "fork")
        entity.execute_sql("CREATE TABLE items (value)")
        child = multiprocessing.get_context("fork").Process(
            target=entity.execute_sql, args=["INSERT INTO items VALUES (1)"]
        )
        child.start()
        child.join()
        assert entity.query_sql("SELECT value FROM items")[0].rows == [[1]]


@pytest.mark.parametrize("run_coroutine", [asyncio.run, uvloop.run])
def test_addresses_that_refuse_or_ignore_a_connection_are_skipped(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, run_coroutine: Callable[[Any], None]
) -> None:
    async def send_calls(failing_ports: list[int]) -> None:
        async def resolve_name(_loop: object, host: str, port: int, **_options: object) -> list[Any]:
            ports = [*failing_ports, port] if host == "localhost" else [port]
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in ports]

        monkeypatch.setattr(type(asyncio.get_running_loop()), "getaddrinfo", resolve_name)
        url = cluster.urls[0].replace("127.0.0.1", "localhost")
        async with AsyncClient(url, cluster.token, use_direct_routing=False) as client:
            flight = client.get_entity("Flight", "addresses")
            holds = await asyncio.gather(*[flight.read("getHold", hold_id) for hold_id in "ab"])
            assert holds == [None, None]

    with (
        socket.socket() as refusing_socket,
        socket.create_server(("127.0.0.1", 0), backlog=0) as full_listener,
        socket.create_connection(full_listener.getsockname()),
    ):
        refusing_socket.bind(("127.0.0.1", 0))
        run_coroutine(send_calls([refusing_socket.getsockname()[1], full_listener.getsockname()[1]]))


def test_a_client_reconnects_after_all_tasks_were_cancelled(cluster: Cluster) -> None:
    async def call_around_cancellation() -> None:
        async with AsyncClient(cluster.urls[0], cluster.token, use_direct_routing=False) as client:
            flight = client.get_entity("Flight", "cancelled")
            assert await flight.read("getHold", "a") is None
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            assert await flight.read("getHold", "a") is None

    asyncio.run(call_around_cancellation())


def test_each_blocking_call_is_applied_once_across_the_owners_death(cluster: Cluster) -> None:
    with Client(cluster.urls, cluster.token, timeout_seconds=60) as client, ThreadPoolExecutor(16) as pool:
        flight = client.get_entity("Flight", "blocking")
        flight.call("addSeats", SEAT_COUNT)
        owner = flight.get_location().owner

        def hold_seat(seat: int) -> bool:
            if seat == SEAT_COUNT // 2:
                os.kill(cluster.pids_by_node[owner], signal.SIGKILL)
            return bool(flight.call("holdSeat", seat, f"hold-{seat}", "Ada")["held"])

        assert all(pool.map(hold_seat, range(1, SEAT_COUNT + 1)))
        assert flight.read("getAvailability")["heldCount"] == SEAT_COUNT
        assert flight.get_location().owner != owner

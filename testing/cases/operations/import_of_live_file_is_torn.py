"""`pindb entity import` must import one committed state of its SQLite file, or be refused (IM1).

Input: the program that owns the file commits one transaction, a transfer from the first to the last row, during the
upload. A TCP proxy holds the upload after its first MiB, so that the timing is exact.
Control: the transaction commits before the import.
Expected: the balances add up to 0, as in every commit of the file; or the import or the transaction fails.
Got: exit code 0, and the entity has the credit without the debit.
Cause: src/entity.rs, open_upload, streams the file without a SQLite lock unless it finds a -wal or -journal file.
"""

import contextlib
import socket
import sqlite3
import subprocess
import threading
from collections.abc import Callable
from urllib.parse import urlsplit

from harness import BINARY, Cluster, Verdict, require_condition, run_case, start_cluster

SCHEMA = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, document BLOB)"
SOURCE = f'export class Bank extends Entity {{ static migrations = ["{SCHEMA}"]; }}'
ROW_COUNT = 12_000  # One page each, which is 47 MiB and exceeds the socket buffers.


def copy_stream(source: socket.socket, target: socket.socket, handle_first_mib: Callable[[], None]) -> None:
    byte_count = 0
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            if byte_count < 2**20 <= byte_count + len(chunk):
                handle_first_mib()
            byte_count += len(chunk)
            target.sendall(chunk)
        target.shutdown(socket.SHUT_WR)


def start_proxy(node_url: str, handle_first_mib: Callable[[], None]) -> str:
    listener, url = socket.create_server(("127.0.0.1", 0)), urlsplit(node_url)

    def accept_connections() -> None:
        while True:
            client, server = listener.accept()[0], socket.create_connection((url.hostname, url.port))
            for pair in ((client, server), (server, client)):
                threading.Thread(target=copy_stream, args=(*pair, handle_first_mib), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def check_import(cluster: Cluster, name: str, is_concurrent: bool) -> Verdict:
    path = cluster.directory / f"{name}.sqlite"
    database = sqlite3.connect(path, timeout=0.5, check_same_thread=False)
    with database:
        database.execute(SCHEMA)
        database.executemany("INSERT INTO accounts VALUES (?, 0, zeroblob(3000))", zip(range(1, ROW_COUNT + 1)))

    def commit_transfer() -> None:
        with contextlib.suppress(sqlite3.OperationalError), database:  # A lock of the import may refuse it.
            database.execute("UPDATE accounts SET balance = balance - 100 WHERE id = 1")
            database.execute("UPDATE accounts SET balance = balance + 100 WHERE id = ?", [ROW_COUNT])

    if not is_concurrent:
        commit_transfer()
    url = start_proxy(cluster.nodes["node-1"]["url"], commit_transfer if is_concurrent else lambda: None)
    environment = {**cluster.environment, "PINDB_URL": url, "PINDB_TOKEN": cluster.description["token"]}
    command = [BINARY, "entity", "import", "Bank", name, str(path)]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)
    if result.returncode != 0:
        return Verdict(is_concurrent, f"the import was refused: {result.stderr[-200:]}")
    [total] = cluster.query_column(f"Bank/{name}", "SELECT sum(balance) FROM accounts")
    return Verdict(total == 0, f"the import exits with 0; sum(balance) is {total}, and 0 in every commit of the file")


def check_case() -> Verdict:
    with start_cluster(SOURCE) as cluster:
        control = check_import(cluster, "control", is_concurrent=False)
        require_condition(control.is_correct, f"control: {control.observation}")
        return check_import(cluster, "live", is_concurrent=True)


if __name__ == "__main__":
    run_case(check_case)

"""Writes and reads SQLite files with the application's schema, using Python's SQLite and not pindb's."""

import re
import sqlite3
import tempfile
from contextlib import closing
from pathlib import Path
from typing import Any

APPLICATION_SOURCE = Path(__file__).with_name("application.js").read_text()
SCHEMA = APPLICATION_SOURCE.split("const SCHEMA = `")[1].split("`")[0]
# Only the padding of a row repeats a request id.
PADDING_PATTERN = re.compile(rb"(r\d{7})\1{2,}")


def create_database(ids: list[str], padding_count: int) -> bytes:
    with tempfile.NamedTemporaryFile() as file, closing(sqlite3.connect(file.name)) as connection:
        connection.executescript(f"PRAGMA synchronous = OFF; {SCHEMA}")
        connection.executemany(
            "INSERT INTO entries (id, nonce, parent_nonce, padding) VALUES (?, ?, ?, ?)",
            [(row_id, index + 1, index or None, row_id * padding_count) for index, row_id in enumerate(ids)],
        )
        connection.commit()
        return Path(file.name).read_bytes()


def describe_database(content: bytes) -> dict[str, Any]:
    """Returns the entries as [position, id, nonce, parent_nonce, note], migration runs, padding ids and damage."""
    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(content)
        with closing(sqlite3.connect(f"file:{file.name}?immutable=1", uri=True)) as connection:

            def select_column(sql: str) -> list[Any]:
                return [row[0] for row in connection.execute(sql)]

            try:
                entries = connection.execute(
                    "SELECT position, id, nonce, parent_nonce, note FROM entries ORDER BY position"
                )
                return {
                    "entries": [list(row) for row in entries],
                    "migrations": select_column("SELECT version FROM migration_runs ORDER BY rowid"),
                    "padding_ids": sorted({text.decode() for text in PADDING_PATTERN.findall(content)}),
                    "damage": [message for message in select_column("PRAGMA integrity_check") if message != "ok"]
                    + select_column("SELECT 'padding of ' || id FROM entries WHERE replace(padding, id, '') <> ''"),
                }
            except sqlite3.DatabaseError as error:
                return {"entries": [], "migrations": [], "damage": [str(error)]}

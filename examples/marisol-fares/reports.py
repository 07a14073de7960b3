#!/usr/bin/env python3
"""Keeps a passenger index and the daily revenue of all flights in a SQLite file, from the change feed."""

import argparse
import json
import sqlite3
from contextlib import closing
from pathlib import Path

from pindb import Change, ChangeQuery, Client

SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS holds (
  flight TEXT, hold_id TEXT, seat INTEGER, passenger TEXT, status TEXT, PRIMARY KEY (flight, hold_id));
CREATE INDEX IF NOT EXISTS holds_by_passenger ON holds (passenger);
CREATE TABLE IF NOT EXISTS daily_revenue (day TEXT PRIMARY KEY, revenue_cents INTEGER);
CREATE TABLE IF NOT EXISTS sequences (class TEXT, name TEXT, sequence INTEGER, PRIMARY KEY (class, name));
CREATE TABLE IF NOT EXISTS progress AS SELECT NULL AS cursor;
"""


def apply_change(database: sqlite3.Connection, change: Change) -> None:
    # The feed can repeat a change, which must not count twice.
    update = database.execute(
        "INSERT INTO sequences VALUES (?, ?, ?)"
        " ON CONFLICT DO UPDATE SET sequence = excluded.sequence WHERE sequence < excluded.sequence",
        (change.class_name, change.name, change.sequence),
    )
    if update.rowcount == 0:
        return
    if (change.class_name, change.type) == ("Flight", "deletion"):
        database.execute("DELETE FROM holds WHERE flight = ?", (change.name,))
    for event in change.events:
        match change.class_name, event:
            case "Flight", ["held", hold_id, seat, passenger]:
                sql = "INSERT OR REPLACE INTO holds VALUES (?, ?, ?, ?, 'held')"
                database.execute(sql, (change.name, hold_id, seat, passenger))
            case "Flight", ["sold", hold_id]:
                sql = "UPDATE holds SET status = 'sold' WHERE flight = ? AND hold_id = ?"
                database.execute(sql, (change.name, hold_id))
            case "Flight", ["freed", hold_id]:
                database.execute("DELETE FROM holds WHERE flight = ? AND hold_id = ?", (change.name, hold_id))
            case "FareBucket", {"revenueCents": revenue_cents}:
                database.execute(
                    "INSERT INTO daily_revenue VALUES (date(? / 1000, 'unixepoch'), ?)"
                    " ON CONFLICT DO UPDATE SET revenue_cents = revenue_cents + excluded.revenue_cents",
                    (change.commit_time_ms, revenue_cents),
                )


def update_reports(client: Client, database: sqlite3.Connection, is_following: bool) -> None:
    database.executescript(SCHEMA)
    [cursor] = database.execute("SELECT cursor FROM progress").fetchone()
    for page in client.follow_changes(ChangeQuery(cursor=cursor)):
        # One transaction stores the page's effects and its cursor, so the program can stop at any time.
        with database:
            for change in page.changes:
                apply_change(database, change)
            database.execute("UPDATE progress SET cursor = ?", (page.cursor,))
        if not (page.has_more or is_following):
            return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database", type=Path, help="the SQLite file to create or update")
    parser.add_argument("--cluster-file", type=Path, default=Path(".pindb/cluster.json"))
    parser.add_argument("--follow", action="store_true", help="keep applying new changes")
    arguments = parser.parse_args()
    cluster = json.loads(arguments.cluster_file.read_text())
    urls = [node["url"] for node in cluster["nodes"]]
    with Client(urls, cluster["token"]) as client, closing(sqlite3.connect(arguments.database)) as database:
        update_reports(client, database, arguments.follow)


if __name__ == "__main__":
    main()

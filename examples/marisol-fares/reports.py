#!/usr/bin/env python3
"""Keeps a copy of all holds, and the daily revenue, in a SQLite file, from the change feed.

Events do not describe a restore, an import, SQL from a client or anything before the retention window. In those cases
the program loads the entity's current rows, and notes their sequence.
"""

import argparse
import json
import sqlite3
from contextlib import closing
from pathlib import Path

from pindb import Change, ChangeQuery, Client, RequestOptions

SCHEMA = """
CREATE TABLE IF NOT EXISTS holds (
  flight TEXT, hold_id TEXT, seat INTEGER, passenger TEXT, status TEXT, PRIMARY KEY (flight, hold_id));
CREATE INDEX IF NOT EXISTS holds_by_passenger ON holds (passenger);
CREATE TABLE IF NOT EXISTS revenue (bucket TEXT, day TEXT, revenue_cents INTEGER, PRIMARY KEY (bucket, day));
CREATE VIEW IF NOT EXISTS daily_revenue AS
  SELECT day, sum(revenue_cents) AS revenue_cents FROM revenue GROUP BY day
  HAVING day <> 'unknown' OR sum(revenue_cents) <> 0;
CREATE TABLE IF NOT EXISTS sequences (
  class TEXT, name TEXT, sequence INTEGER DEFAULT 0, loaded_sequence INTEGER DEFAULT 0,
  PRIMARY KEY (class, name));
CREATE TABLE IF NOT EXISTS progress AS SELECT NULL AS cursor;
"""
# A file of version 0.3.0 has no revenue per bucket. Its daily totals move to the bucket '', whose sum is 0: loading every
# entity counts the same revenue again, with the day `unknown`.
UPGRADE_SCRIPT = f"""
BEGIN;
ALTER TABLE sequences RENAME TO old_sequences;
ALTER TABLE daily_revenue RENAME TO old_revenue;
{SCHEMA}
INSERT INTO sequences (class, name, sequence) SELECT class, name, sequence FROM old_sequences;
INSERT INTO revenue SELECT '', day, revenue_cents FROM old_revenue;
INSERT INTO revenue SELECT '', 'unknown', -ifnull(sum(revenue_cents), 0) FROM old_revenue;
DROP TABLE old_sequences;
DROP TABLE old_revenue;
UPDATE progress SET cursor = NULL;
COMMIT;
"""
STATE_QUERIES = {
    "Flight": "SELECT hold_id, seat, passenger, iif(expires_at IS NULL, 'sold', 'held') FROM holds",
    "FareBucket": "SELECT ifnull(sum(price_cents), 0) FROM reservations",
}


def add_revenue(database: sqlite3.Connection, bucket: str, time_ms: int | None, revenue_cents: int) -> None:
    database.execute(
        "INSERT INTO revenue VALUES (?, ifnull(date(? / 1000, 'unixepoch'), 'unknown'), ?)"
        " ON CONFLICT DO UPDATE SET revenue_cents = revenue_cents + excluded.revenue_cents",
        (bucket, time_ms, revenue_cents),
    )


def load_entity(client: Client, database: sqlite3.Connection, class_name: str, name: str) -> int:
    """Make the reports agree with the entity's current state, and return the sequence of that state."""
    response = client.get_entity(class_name, name).execute_sql_with_options(
        [STATE_QUERIES[class_name]], RequestOptions(is_read_only=True)
    )
    rows = response.results[0].rows
    if class_name == "Flight":
        database.execute("DELETE FROM holds WHERE flight = ?", (name,))
        database.executemany("INSERT INTO holds VALUES (?, ?, ?, ?, ?)", ([name, *row] for row in rows))
    else:
        sql = "SELECT ? - ifnull(sum(revenue_cents), 0) FROM revenue WHERE bucket = ?"
        add_revenue(database, name, None, database.execute(sql, (rows[0][0], name)).fetchone()[0])
    database.execute(
        "INSERT INTO sequences (class, name, loaded_sequence) VALUES (?, ?, ?)"
        " ON CONFLICT DO UPDATE SET loaded_sequence = excluded.loaded_sequence",
        (class_name, name, response.sequence),
    )
    return int(response.sequence)


def apply_change(client: Client, database: sqlite3.Connection, change: Change) -> None:
    if change.class_name not in STATE_QUERIES:
        return
    key = (change.class_name, change.name)
    database.execute("INSERT OR IGNORE INTO sequences (class, name) VALUES (?, ?)", key)
    sql = "SELECT sequence, loaded_sequence FROM sequences WHERE class = ? AND name = ?"
    sequence, loaded_sequence = database.execute(sql, key).fetchone()
    # The feed can repeat a change, which must not count twice.
    if change.sequence <= sequence:
        return
    sql = "UPDATE sequences SET sequence = ? WHERE class = ? AND name = ?"
    database.execute(sql, (change.sequence, *key))
    follows_gap = change.sequence > max(sequence, loaded_sequence) + 1
    if change.sequence > loaded_sequence and (follows_gap or not change.events):
        loaded_sequence = load_entity(client, database, *key)
    is_loaded = change.sequence <= loaded_sequence
    for event in change.events:
        match change.class_name, event:
            case "FareBucket", {"revenueCents": revenue_cents}:
                add_revenue(database, change.name, change.commit_time_ms, revenue_cents)
                if is_loaded:
                    # The loaded total has this amount already, without its day.
                    add_revenue(database, change.name, None, -revenue_cents)
            case "Flight", _ if is_loaded:
                pass
            case "Flight", ["held", hold_id, seat, passenger]:
                sql = "INSERT OR REPLACE INTO holds VALUES (?, ?, ?, ?, 'held')"
                database.execute(sql, (change.name, hold_id, seat, passenger))
            case "Flight", ["sold", hold_id]:
                sql = "UPDATE holds SET status = 'sold' WHERE flight = ? AND hold_id = ?"
                database.execute(sql, (change.name, hold_id))
            case "Flight", ["freed", hold_id]:
                database.execute("DELETE FROM holds WHERE flight = ? AND hold_id = ?", (change.name, hold_id))


def load_all_entities(client: Client, database: sqlite3.Connection) -> None:
    for class_name in STATE_QUERIES:
        known_rows = database.execute("SELECT name FROM sequences WHERE class = ?", (class_name,)).fetchall()
        names = {entity.name for entity in client.list_entities(class_name)} | {name for [name] in known_rows}
        for name in names:
            load_entity(client, database, class_name, name)


def prepare_schema(database: sqlite3.Connection) -> None:
    database.execute("PRAGMA journal_mode = WAL")
    column_names = [name for [name] in database.execute("SELECT name FROM pragma_table_info('sequences')")]
    needs_upgrade = column_names == ["class", "name", "sequence"]
    database.executescript(UPGRADE_SCRIPT if needs_upgrade else SCHEMA)


def update_reports(urls: list[str], token: str, database: sqlite3.Connection, is_following: bool) -> None:
    prepare_schema(database)
    [cursor] = database.execute("SELECT cursor FROM progress").fetchone()
    with Client(urls, token) as client:
        for page in client.follow_changes(ChangeQuery(cursor=cursor)):
            # One transaction stores the page's effects and its cursor, so the program can stop at any time.
            with database:
                # The first page has fixed the start of the feed, so no change falls before it unread.
                if cursor is None:
                    load_all_entities(client, database)
                for change in page.changes:
                    apply_change(client, database, change)
                cursor = page.cursor
                database.execute("UPDATE progress SET cursor = ?", (cursor,))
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
    with closing(sqlite3.connect(arguments.database)) as database:
        update_reports(urls, cluster["token"], database, arguments.follow)


if __name__ == "__main__":
    main()

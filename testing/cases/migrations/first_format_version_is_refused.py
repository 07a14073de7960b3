"""A database of release 0.1.0 should open.

Input: an import of a file with the `_pindb_schema` table of 0.1.0, whose format version is 1. It stands in for that
release's bucket, whose entities pass the same check. In the control, the version is 2.
Expected: 200.
Got: the file is refused.
Cause: `read_applied_hashes` in crates/runtime/src/migrations.rs has no migration from version 1.
"""

import contextlib
import sqlite3

from harness import Cluster, Response, Verdict, run_case, start_cluster

SCHEMA = """
CREATE TABLE _pindb_schema (format_version INTEGER PRIMARY KEY, migration_count INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE entries (value);
"""


def import_database(cluster: Cluster, format_version: int) -> Response:
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(f"{SCHEMA} INSERT INTO _pindb_schema VALUES ({format_version}, 1);")
        return cluster.send_request("PUT", f"/v1/entities/Ledger/{format_version}/database", connection.serialize())


def check_case() -> Verdict:
    with start_cluster() as cluster:
        import_database(cluster, 2).require_success()
        response = import_database(cluster, 1)
    return Verdict(response.status == 200, f"format version 1 got {response}: {response.message}")


if __name__ == "__main__":
    run_case(check_case)

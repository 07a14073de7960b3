"""Statements after an accepted `PRAGMA foreign_keys = OFF` on one client connection must not delete child rows.

Needs `npm ci` in the repository's root, which installs `libsql` as a dependency of `@libsql/client`.

Input: PROGRAMS, through `libsql` for Node.js. The controls are `one_script`, and each program on an in-memory database.
Expected: each program keeps both child rows, whether it succeeds or fails.
Got: all but `one_script` delete child rows.
Cause: the client closes the pragma's stream. `run_sql_stream` does not record that if the request has another statement
(`two_scripts`, `read_back`), and only DROP TABLE checks the record (`replace`, `delete`).
"""

import json
import subprocess
from pathlib import Path

from harness import Verdict, require_condition, run_case, start_cluster

PRELUDE = """
const db = new (require("libsql"))(process.argv[1], JSON.parse(process.argv[2]));
db.exec(`CREATE TABLE flights (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE bookings (flight REFERENCES flights ON DELETE CASCADE);
  INSERT INTO flights VALUES (1, 'a'), (2, 'b'); INSERT INTO bookings VALUES (1), (2)`);
const OFF = "PRAGMA foreign_keys = OFF;";
const COPY = `CREATE TABLE new_flights (id INTEGER PRIMARY KEY, name TEXT NOT NULL);
  INSERT INTO new_flights SELECT * FROM flights;`;
const SWAP = "DROP TABLE flights; ALTER TABLE new_flights RENAME TO flights; PRAGMA foreign_keys = ON;";
"""
PRINT_COUNT = '; console.log(String(db.prepare("SELECT count(*) AS n FROM bookings").get().n))'
PROGRAMS = {
    "one_script": "db.exec(OFF + COPY + SWAP)",
    "two_scripts": "db.exec(OFF + COPY); db.exec(SWAP)",
    "read_back": "db.exec(OFF + 'PRAGMA foreign_keys'); db.exec(COPY + SWAP)",
    "replace": "db.pragma('foreign_keys = OFF'); "
    "for (const id of [1, 2]) db.prepare('REPLACE INTO flights VALUES (?, ?)').run(id, 'x')",
    "delete": "db.pragma('foreign_keys = OFF'); db.exec(COPY); "
    "db.exec('DELETE FROM flights; INSERT INTO flights SELECT * FROM new_flights')",
}


def count_remaining_rows(program: str, url: str, options: dict[str, str]) -> int:
    command = ["node", "-e", PRELUDE + program + PRINT_COUNT, url, json.dumps(options)]
    return int(subprocess.check_output(command, cwd=Path(__file__).resolve().parents[3], timeout=30))


def check_case() -> Verdict:
    row_counts: dict[str, int] = {}
    with start_cluster() as cluster:
        options = {"authToken": cluster.description["token"]}
        for name, program in PROGRAMS.items():
            require_condition(count_remaining_rows(program, ":memory:", {}) == 2, f"{name} failed in memory")
            url = f"{cluster.nodes['node-1']['url']}/v1/entities/Ledger/{name}"
            row_counts[name] = count_remaining_rows(f"try {{ {program} }} catch {{}}", url, options)
    require_condition(row_counts["one_script"] == 2, "the control one_script failed")
    return Verdict(set(row_counts.values()) == {2}, f"remaining child rows of 2: {row_counts}")


if __name__ == "__main__":
    run_case(check_case)

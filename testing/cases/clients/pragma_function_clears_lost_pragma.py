"""Statements after an accepted `PRAGMA foreign_keys = OFF` on one client connection must not delete child rows.

Needs `npm ci` in the repository's root, which installs `libsql` as a dependency of `@libsql/client`.

Input: a connection of `libsql` for Node.js turns foreign keys off, assigns the value that it reads from
`pragma_foreign_keys`, and deletes the parent rows. In the control, it reads `PRAGMA foreign_keys`.
Expected: both child rows stay, whether the deletion succeeds or fails.
Got: it deletes them.
Cause: the table-valued function returns 1 on a new stream, and assigning 1 clears the entity's flag.
"""

import subprocess
from pathlib import Path

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

PROGRAM = """
const [url, authToken, query] = process.argv.slice(1);
const database = new (require("libsql"))(url, { authToken });
database.exec(`CREATE TABLE flights (id INTEGER PRIMARY KEY); INSERT INTO flights VALUES (1), (2);
  CREATE TABLE bookings (flight REFERENCES flights ON DELETE CASCADE)`);
database.pragma("foreign_keys = OFF");
database.exec("INSERT INTO bookings VALUES (1), (2)");
database.exec(`PRAGMA foreign_keys = ${database.prepare(query).get().foreign_keys}; CREATE TABLE crew (id)`);
try { database.exec("DELETE FROM flights") } catch {}
console.log(String(database.prepare("SELECT count(*) AS n FROM bookings").get().n));
"""


def count_remaining_rows(cluster: Cluster, name: str, query: str) -> int:
    url = f"{cluster.nodes['node-1']['url']}/v1/entities/Ledger/{name}"
    command = ["node", "-e", PROGRAM, url, cluster.description["token"], query]
    return int(subprocess.check_output(command, cwd=Path(__file__).resolve().parents[3], timeout=30))


def check_case() -> Verdict:
    with start_cluster() as cluster:
        control_count = count_remaining_rows(cluster, "control", "PRAGMA foreign_keys")
        require_condition(control_count == 2, f"the control kept {control_count} of 2 child rows")
        row_count = count_remaining_rows(cluster, "a", "SELECT * FROM pragma_foreign_keys")
    return Verdict(row_count == 2, f"{row_count} of 2 child rows remain")


if __name__ == "__main__":
    run_case(check_case)

"""Statements after an accepted `PRAGMA foreign_keys = OFF` on one client connection must not delete child rows.

Needs `npm ci` in the repository's root, which installs `libsql` as a dependency of `@libsql/client`.

Input: a connection of `libsql` for Node.js runs a script that turns foreign keys off and fails before it turns them on.
It then inserts a row, and deletes the parent rows. In the control, the script's last statement only reads the pragma.
Expected: both child rows stay, whether the deletion succeeds or fails.
Got: it deletes them.
Cause: the insertion closes the script's stream. The entity does not record such a script's `OFF`, because it would
then refuse other processes' cascades.
"""

import subprocess
from pathlib import Path

from harness import Cluster, Verdict, require_condition, run_case, start_cluster

PROGRAM = """
const [url, authToken, pragma] = process.argv.slice(1);
const database = new (require("libsql"))(url, { authToken });
database.exec(`CREATE TABLE flights (id INTEGER PRIMARY KEY); INSERT INTO flights VALUES (1), (2);
  CREATE TABLE bookings (flight REFERENCES flights ON DELETE CASCADE)`);
database.exec("INSERT INTO bookings VALUES (1), (2)");
try { database.exec(`PRAGMA foreign_keys = OFF; ALTER TABLE flights ADD id; PRAGMA ${pragma}`) } catch {}
database.exec("INSERT INTO flights VALUES (3)");
try { database.exec("DELETE FROM flights") } catch {}
console.log(String(database.prepare("SELECT count(*) AS n FROM bookings").get().n));
"""


def count_remaining_rows(cluster: Cluster, name: str, pragma: str) -> int:
    url = f"{cluster.nodes['node-1']['url']}/v1/entities/Ledger/{name}"
    command = ["node", "-e", PROGRAM, url, cluster.description["token"], pragma]
    return int(subprocess.check_output(command, cwd=Path(__file__).resolve().parents[3], timeout=30))


def check_case() -> Verdict:
    with start_cluster() as cluster:
        control_count = count_remaining_rows(cluster, "control", "foreign_keys")
        require_condition(control_count == 2, f"the control kept {control_count} of 2 child rows")
        row_count = count_remaining_rows(cluster, "a", "foreign_keys = ON")
    return Verdict(row_count == 2, f"{row_count} of 2 child rows remain")


if __name__ == "__main__":
    run_case(check_case)

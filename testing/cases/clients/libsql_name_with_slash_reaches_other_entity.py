"""A statement that `@libsql/client` sends for a percent-encoded name must reach that entity, or fail.

Needs `npm ci` in the repository's root.

Input: an INSERT into `x/../other`. The control is a name with other reserved characters.
Expected: `other` has no row.
Got: `other` has the row.
Cause: the library decodes `%2F` and resolves `..` before it sends the request.
"""

import subprocess
from pathlib import Path
from urllib.parse import quote

from harness import SELECT_ENTRIES, Verdict, require_condition, run_case, start_cluster

PROGRAM = """
import { createClient } from "@libsql/client";
const [url, authToken] = process.argv.slice(1);
await createClient({ url, authToken }).execute("INSERT INTO entries VALUES (1)");
"""


def check_case() -> Verdict:
    control_entity, entity = (f"Ledger/{quote(name, safe='')}" for name in ("a ?#", "x/../other"))
    with start_cluster() as cluster:
        for path in (control_entity, entity):
            url = f"{cluster.nodes['node-1']['url']}/v1/entities/{path}/"
            command = ["node", "--input-type=module", "-e", PROGRAM, url, cluster.description["token"]]
            subprocess.run(command, cwd=Path(__file__).resolve().parents[3], timeout=60, check=False)
        require_condition(cluster.query_column(control_entity, SELECT_ENTRIES) == [1], "the control has no row")
        rows = cluster.query_column("Ledger/other", SELECT_ENTRIES)
    return Verdict(not rows, f"Ledger/other has the rows {rows}")


if __name__ == "__main__":
    run_case(check_case)

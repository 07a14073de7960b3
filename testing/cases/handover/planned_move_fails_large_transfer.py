"""A planned move must fail no import and no export.

Input: an entity moves in the middle of an import of 32 MiB, which is above `http.max_body_mib`. Another moves in the
middle of an export of that size, and is then written. The controls are both transfers without a move.
Expected: both transfers succeed.
Got: the import gets 503, and the export is aborted.
Cause: a node keeps only `http.max_body_mib` of an upload to repeat it. A former owner cannot tell whether a later
commit has deleted or replaced the database that it exports.
"""

import contextlib
import http.client
import time

from harness import Cluster, Response, Verdict, read_response, require_condition, run_case, start_cluster

EXPORTED_ENTITY, IMPORTED_ENTITY = "Ledger/site:site-2:a", "Ledger/site:site-3:a"


def import_during_move(cluster: Cluster, database: bytes) -> Response:
    path, headers = f"/v1/entities/{IMPORTED_ENTITY}/database", {"Content-Length": str(len(database))}
    connection = cluster.start_request("PUT", path, database[:-4096], headers=headers, timeout_s=60)
    cluster.move_entity(IMPORTED_ENTITY, "node-4")
    with contextlib.suppress(OSError):
        connection.send(database[-4096:])
    return read_response(connection)


def export_during_move(cluster: Cluster) -> bool:
    """Return whether the export is complete."""
    path = f"/v1/entities/{EXPORTED_ENTITY}/database"
    with contextlib.closing(cluster.start_request("GET", path, target="node-2", timeout_s=60)) as connection:
        response = connection.getresponse()
        require_condition(response.status == 200, f"the export got {response.status}")
        cluster.move_entity(EXPORTED_ENTITY, "node-4")
        cluster.call_method(EXPORTED_ENTITY, "appendValue", 1).require_success()
        time.sleep(1)
        try:
            response.read()
        except (OSError, http.client.HTTPException):
            return False
        return True


def check_case() -> Verdict:
    with start_cluster() as cluster:
        statements = [f"INSERT INTO entries VALUES (zeroblob({2**20}))"] * 32
        cluster.execute_sql(EXPORTED_ENTITY, *statements, timeout_s=60).require_success()
        export = cluster.send_request("GET", f"/v1/entities/{EXPORTED_ENTITY}/database", timeout_s=60)
        database = export.require_success().body
        cluster.send_request("PUT", "/v1/entities/Ledger/control/database", database, timeout_s=60).require_success()
        response = import_during_move(cluster, database)
        is_export_complete = export_during_move(cluster)
    return Verdict(response.status == 200 and is_export_complete, f"the import got {response}; {is_export_complete=}")


if __name__ == "__main__":
    run_case(check_case)

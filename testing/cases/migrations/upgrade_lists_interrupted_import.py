"""An interrupted import must create no entity, also if a cluster of 0.2.0 is upgraded after the crash.

Input: on 0.2.0, all nodes are killed during an import of 150 MB to a new name. The cluster is upgraded.
Expected: the listing is empty.
Got: it has the name, although the inspection says that the entity does not exist.
Probable cause: a listing recognizes staged pages by the rolling checksum, which 0.2.0 did not mark.
"""

# run: serial

import os
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from harness import BINARY, Verdict, require_condition, retry_request, run_case, start_cluster, wait_until


def check_case() -> Verdict:
    harness.BINARY = str(Path(os.environ["PINDB_0_2_0_BINARY"]).resolve())
    database = sqlite3.connect(":memory:")
    database.executescript("CREATE TABLE entries (value);" + "INSERT INTO entries VALUES (randomblob(1000000));" * 150)
    with start_cluster(options=["--site-rtt-ms", "40"]) as cluster, ThreadPoolExecutor(1) as pool:

        def list_names() -> list[str]:
            response = retry_request(lambda: cluster.send_request("GET", "/v1/entities"), 40).require_success()
            return [entity["name"] for entity in response.json["entities"]]

        path = "/v1/entities/Ledger/a"
        upload = pool.submit(cluster.send_request, "PUT", f"{path}/database", database.serialize())
        wait_until(list_names, "0.2.0 to list the staged pages")
        for node_id in cluster.nodes:
            cluster.kill_node(node_id)
        require_condition(upload.result().status != 200, "the import was not interrupted")
        for node_id, node in cluster.nodes.items():
            node["command"][0] = BINARY
            cluster.restart_node(node_id)
        time.sleep(20)
        names = list_names()
        inspection = cluster.send_request("GET", path).require_success().result
        require_condition(not inspection["exists"], "the import took effect")
    return Verdict(not names, f"20 s after the upgrade, the listing has {names}")


if __name__ == "__main__":
    run_case(check_case)

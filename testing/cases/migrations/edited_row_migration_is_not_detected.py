"""An entity that has applied another migration than its class has must fail with migration_failed.

Input: on 0.2.0, an entity applies a migration that inserts the value 1. The migration is edited to insert 2 and
deployed, which 0.2.0 allows. The cluster is upgraded. The control is an entity that is created afterwards.
Expected: the first entity has the value 2, or fails with migration_failed.
Got: it is served with the value 1.
Cause: 0.2.0 stored no hashes of migrations, so only the schemas can be compared.
"""

import os
from pathlib import Path

import harness
from harness import BINARY, SELECT_ENTRIES, Verdict, require_condition, retry_request, run_case, start_cluster

SOURCE = """
export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)", "INSERT INTO entries VALUES (1)"];
  putValue() { this.ctx.storage.kv.put("key", 1); }
}
"""


def check_case() -> Verdict:
    harness.BINARY = str(Path(os.environ["PINDB_PREVIOUS_BINARY"]).resolve())
    with start_cluster(SOURCE) as cluster:
        cluster.call_method("Ledger/a", "putValue").require_success()
        exit_code, output = cluster.deploy_source(SOURCE.replace("VALUES (1)", "VALUES (2)"))
        require_condition(exit_code == 0, f"version 0.2.0 refused the deployment: {output}")
        for node_id in cluster.nodes:
            cluster.kill_node(node_id)
        for node_id, node in cluster.nodes.items():
            node["command"][0] = BINARY
            cluster.restart_node(node_id)
        retry_request(lambda: cluster.send_request("GET", "/v1/entities"), 40).require_success()
        control_values = cluster.query_column("Ledger/control", SELECT_ENTRIES)
        require_condition(control_values == [2], f"the control has the values {control_values}")
        response = cluster.execute_sql("Ledger/a", SELECT_ENTRIES)
    if response.error.get("code") == "migration_failed":
        return Verdict(True, f"the entity got {response}")
    rows = response.require_success().json["results"][0]["rows"]
    return Verdict(rows == [[2]], f"the deployed migration inserts 2, and the entity is served with {rows}")


if __name__ == "__main__":
    run_case(check_case)

"""A node that can read the bucket must rejoin the cluster after a restart.

Input: the object store's access key is replaced, and one node restarts with the new key. In the control, all nodes do.
Expected: the restarted node serves its entity.
Got: 503.
Cause: a process accepts a peer only once some node has read that peer's boot id from the bucket (C1).
"""

from harness import Verdict, require_condition, retry_request, run_case, start_cluster

ENTITY = "Ledger/site:site-1:a"
STORE_ID = "object-store"


def replace_key(restarted_ids: list[str]) -> Verdict:
    with start_cluster() as cluster:
        cluster.call_method(ENTITY, "appendValue", 1).require_success()
        cluster.nodes[STORE_ID] = cluster.description["object_store"]
        for process_name in [STORE_ID, *restarted_ids]:
            cluster.kill_node(process_name)
            path = cluster.directory / f".pindb/config/{process_name}.toml"
            path.write_text(path.read_text().replace('secret_access_key = "', 'secret_access_key = "new'))
            cluster.restart_node(process_name)
        response = retry_request(lambda: cluster.call_method(ENTITY, "appendValue", 2, timeout_s=3), timeout_s=15)
    return Verdict(response.status == 200, f"a write after the restart of {restarted_ids} got {response}")


def check_case() -> Verdict:
    require_condition(*replace_key(["node-1", "node-2", "node-3", "node-4"]))
    return replace_key(["node-1"])


if __name__ == "__main__":
    run_case(check_case)

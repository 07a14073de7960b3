"""One node with a wrong cluster secret must not keep correctly configured nodes from starting (SE9, UP3).

Input: step 1 of the rotation is complete. In step 2, one node's new secret lacks its last character. The operator stops
that node, corrects the secret and starts it again. Another node, still at step 1, restarts too.
Control: step 2 with the correct secret.
Expected: both nodes start.
Got: both exit, and a deploy fails: the identity and the application's secrets now need the mistyped secret.
Cause: crates/node/src/startup.rs calls reencrypt_secrets and record_cluster_secret before any peer accepts the secret.
"""

import tomllib

from harness import LEDGER_SOURCE, Cluster, Verdict, poll_until, require_condition, run_case, start_cluster

NEW_SECRET = "0123456789abcdef" * 4


def restart_with_secrets(cluster: Cluster, node_id: str, secret: str, secondary_secret: str) -> bool:
    """Return whether the node starts."""
    if node_id not in cluster.list_exited_nodes():
        cluster.kill_node(node_id)
    cluster.environment["PINDB_SECURITY__CLUSTER_SECRET"] = secret
    cluster.environment["PINDB_SECURITY__SECONDARY_CLUSTER_SECRET"] = secondary_secret
    cluster.restart_node(node_id)

    def is_running() -> bool:
        return cluster.send_request("GET", "/v1/token", target=node_id, timeout_s=1).status == 200

    poll_until(lambda: node_id in cluster.list_exited_nodes() or is_running(), 15)
    return is_running()


def check_rotation(typed_secret: str) -> Verdict:
    with start_cluster(node_count=5) as cluster:
        require_condition(cluster.run_command("secret", "put", "KEY", stdin="value")[0] == 0, "secret put failed")
        config = tomllib.loads((cluster.directory / ".pindb/config/node-1.toml").read_text())
        old_secret = config["security"]["cluster_secret"]
        for node_id in cluster.nodes:
            require_condition(restart_with_secrets(cluster, node_id, old_secret, NEW_SECRET), "step 1 failed")
        restart_with_secrets(cluster, "node-5", typed_secret, old_secret)
        has_started = [
            restart_with_secrets(cluster, "node-5", NEW_SECRET, old_secret),
            restart_with_secrets(cluster, "node-4", old_secret, NEW_SECRET),
        ]
        last_line = (cluster.directory / "node-4.log").read_text().splitlines()[-1]
        exit_code, output = cluster.deploy_source(LEDGER_SOURCE)
        observation = f"{sum(has_started)} of 2 correctly configured nodes start ({last_line[:120]}); {output[:90]}"
        return Verdict(all(has_started) and exit_code == 0, observation)


def check_case() -> Verdict:
    control = check_rotation(NEW_SECRET)
    require_condition(control.is_correct, f"control: {control.observation}")
    return check_rotation(NEW_SECRET[:-1])


if __name__ == "__main__":
    run_case(check_case)

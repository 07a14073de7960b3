"""After all nodes crash and restart with their disks, entities must be served, also if one node's roles changed (LG7).

Input: all six nodes are killed, as by a power loss. One has a pending edit of its settings: node.roles = ["host"].
Control: no setting changes.
Expected: the acknowledged write is readable, or that node refuses to start and names node.roles.
Got: all six nodes are active and the entity answers 503 indefinitely. `pindb recovery list` says to start or remove the
running node.
Cause: crates/node/src/startup.rs opens the relay's directory only with the relay role, so seals get no answer.
"""

import signal

from harness import SELECT_ENTRIES, Verdict, require_condition, retry_request, run_case, start_cluster, wait_until

ENTITY = "Ledger/site:site-1:a"


def check_restart(roles: str) -> Verdict:
    with start_cluster(node_count=6) as cluster:

        def is_relay_of_all_hosts() -> bool:
            nodes = cluster.send_request("GET", "/v1/nodes").require_success().json["nodes"]
            return any(node["id"] == "node-6" and node["relayed_log_count"] == 5 for node in nodes)

        wait_until(is_relay_of_all_hosts, "node-6 to relay five logs")
        cluster.call_method(ENTITY, "appendValue", 1).require_success()
        for node_id in cluster.nodes:
            cluster.signal_node(node_id, signal.SIGSTOP)
        for node_id in cluster.nodes:
            cluster.kill_node(node_id)
        cluster.nodes["node-6"]["command"] += ["--set", f"node.roles={roles}"]
        for node_id in cluster.nodes:
            cluster.restart_node(node_id)
        response = retry_request(lambda: cluster.execute_sql(ENTITY, SELECT_ENTRIES, timeout_s=2), 25)
        if response.status == 200:
            return Verdict(response.json["results"][0]["rows"] == [[1]], f"the entity answers {response.json}")
        if "node-6" in cluster.list_exited_nodes():
            output = (cluster.directory / "node-6.log").read_text()
            return Verdict("node.roles" in output, f"node-6 does not start: {output[-200:]}")
        status, recoveries = cluster.run_command("status")[1], cluster.run_command("recovery", "list")[1]
        return Verdict(False, f"{response} after 25 s; {status.splitlines()[0]}; {recoveries[-160:]}")


def check_case() -> Verdict:
    control = check_restart("host,relay")
    require_condition(control.is_correct, f"control: {control.observation}")
    return check_restart("host")


if __name__ == "__main__":
    run_case(check_case)

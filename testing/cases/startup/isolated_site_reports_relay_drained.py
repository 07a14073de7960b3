"""Once `pindb node drain` reports success, the node must relay no log.

Input: both nodes of site a restart while the other sites are paused. One is then asked to drain the other, which is one
of the last four active relays. The control has no pause and no restart.
Expected: the command times out.
Got: it exits with 0, although the other sites' logs still have the node as a relay.
Cause: `wait_until_drained` distrusts a node without a record only if an earlier list had that record. Here the first
list already lacks the other sites' records, so its counts omit their logs.
"""

# run: serial

import signal
import time

from harness import Verdict, require_condition, run_case, start_cluster

TOPOLOGY = 'sites = ["a", "b", "c"]\nround_trip_ms = [[0, 1, 1], [1, 0, 1], [1, 1, 0]]\n' + "".join(
    f'[[node]]\nsite = "{site}"\nroles = ["host", "relay"]\n' for site in "abca"
)


def drain_node(has_fault: bool) -> Verdict:
    with start_cluster(topology=TOPOLOGY) as cluster:
        paused_node_ids = ["node-2", "node-3"] if has_fault else []
        for node_id in paused_node_ids:
            cluster.signal_node(node_id, signal.SIGSTOP)
        if has_fault:
            cluster.kill_node("node-1")
            cluster.kill_node("node-4")
            cluster.restart_node("node-1")
            cluster.restart_node("node-4")
            time.sleep(5)
        exit_code, output = cluster.run_command("node", "drain", "node-4", "--timeout-seconds=8")
        require_condition(exit_code == 0 or has_fault or "four active relays" in output, f"the control got {output!r}")
        if exit_code == 0:
            cluster.kill_node("node-4")
        for node_id in paused_node_ids:
            cluster.signal_node(node_id, signal.SIGCONT)
        time.sleep(8)
        nodes = cluster.send_request("GET", "/v1/nodes", target="node-3").require_success().json["nodes"]
        log_count = next(node["relayed_log_count"] for node in nodes if node["id"] == "node-4")
        observation = f"exit code {exit_code} with {output!r}, and node-4 relays {log_count} logs"
        return Verdict(exit_code != 0 or log_count == 0, observation)


def check_case() -> Verdict:
    require_condition(*drain_node(has_fault=False))
    return drain_node(has_fault=True)


if __name__ == "__main__":
    run_case(check_case)

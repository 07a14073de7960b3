"""After every node has exited on SIGTERM, a backup or a complete export should need no --archived-only.

Input: each node owns a written entity. The nodes get SIGTERM one after another, and `pindb archive export-all` runs. In
the control, they get it at the same time.
Expected: the export succeeds.
Got: it fails, because the last node's log is not closed.
Cause: a host that has lost its quorum and its coordinators ends its log without closing it, as an isolated host does.
"""

# run: timing: the last node must lose its quorum before it closes its log

import signal

from harness import Verdict, require_condition, run_case, start_cluster, wait_until

SETTINGS = ["--set", "log.segment_interval_ms=500", "--set", "cluster.shutdown_timeout_ms=8000"]


def export_after_shutdown(is_sequential: bool) -> tuple[int, str]:
    with start_cluster(node_count=6, options=SETTINGS) as cluster:
        for index in range(len(cluster.nodes)):
            cluster.call_method(f"Ledger/site:site-{index + 1}:a", "appendValue", index).require_success()
        for node_id in cluster.nodes:
            cluster.signal_node(node_id, signal.SIGTERM)
            if is_sequential:
                wait_until(lambda node_id=node_id: node_id in cluster.list_exited_nodes(), f"{node_id} to exit", 30)
        wait_until(lambda: len(cluster.list_exited_nodes()) == len(cluster.nodes), "every node to exit", 30)
        return cluster.run_command("archive", "export-all", "export", reads_bucket=True)


def check_case() -> Verdict:
    exit_code, output = export_after_shutdown(is_sequential=False)
    require_condition(exit_code == 0 and "Exported 6 entities" in output, f"the control printed {output}")
    exit_code, output = export_after_shutdown(is_sequential=True)
    return Verdict(exit_code == 0, output)


if __name__ == "__main__":
    run_case(check_case)

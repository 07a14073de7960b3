"""An export that exits with 0 should hold every commit that was acknowledged before it began.

Input: a write is acknowledged while the object store fails. All nodes are paused, the store recovers, and
`pindb archive export-all` runs without `--since`. In the control, the nodes have resumed.
Expected: the export has the write, or fails.
Got: a warning and exit code 0, without the write.
Cause: silent nodes look like destroyed ones, and the command must succeed when the cluster is gone.
"""

import signal

from harness import Cluster, Verdict, require_condition, retry_request, run_case, start_cluster


def export_entities(cluster: Cluster, output_directory: str) -> tuple[int, bool]:
    """Return the exit code, and whether the export has the entity."""
    exit_code, output = cluster.run_command("archive", "export-all", output_directory, reads_bucket=True)
    return exit_code, "Exported 1 entities" in output


def check_case() -> Verdict:
    with start_cluster(options=["--set", "log.segment_interval_ms=500"]) as cluster:
        cluster.execute_sql("Ledger/a", "SELECT 1").require_success()
        cluster.set_faults("/object-store", error_fraction=1)
        cluster.call_method("Ledger/a", "appendValue", 1).require_success()
        for node_id in cluster.nodes:
            cluster.signal_node(node_id, signal.SIGSTOP)
        cluster.set_faults("/object-store")
        exit_code, has_write = export_entities(cluster, "export")
        for node_id in cluster.nodes:
            cluster.signal_node(node_id, signal.SIGCONT)
        retry_request(lambda: cluster.execute_sql("Ledger/a", "SELECT 1"), 40).require_success()
        control = export_entities(cluster, "control")
    require_condition(control == (0, True), f"the control's exit_code and has_write are {control}")
    return Verdict(exit_code != 0 or has_write, f"{exit_code=}, {has_write=}")


if __name__ == "__main__":
    run_case(check_case)

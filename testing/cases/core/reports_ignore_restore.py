"""The passenger index of reports.py must agree with the flights after a restore, or the program must fail.

Input: Ada holds seat 1. Her hold is released and Bob holds the seat. The flight is restored to Ada's commit.
Control: the index agrees with the flight before the restore.
Got: the flight has Ada, and reports.py exits with 0 and lists only Bob, also when it starts with a new file.
Cause: a restore is a commit without events, and examples/marisol-fares/reports.py:23 applies only events.
"""

import contextlib
import sqlite3
import sys
import time
from pathlib import Path

from harness import PREPARED_DIRECTORY, Cluster, Verdict, require_condition, run_case, start_cluster

EXAMPLE_DIRECTORY = Path("examples/marisol-fares").resolve()


def read_reported_passengers(cluster: Cluster, file_name: str) -> list[str] | None:
    """Run reports.py on `file_name`, and return its passengers, or None if it exits with an error."""
    cluster.environment["PYTHONPATH"] = f"{Path('clients/python/src').resolve()}:{PREPARED_DIRECTORY / 'python'}"
    command = [sys.executable, "-B", str(EXAMPLE_DIRECTORY / "reports.py"), file_name]
    if cluster.start_process(command, "reports.log").wait() != 0:
        return None
    with contextlib.closing(sqlite3.connect(cluster.directory / file_name)) as database:
        return [row[0] for row in database.execute("SELECT passenger FROM holds ORDER BY passenger")]


def check_case() -> Verdict:
    with start_cluster(options=["--set", "log.segment_interval_ms=200"]) as cluster:
        require_condition(cluster.run_command("deploy", str(EXAMPLE_DIRECTORY))[0] == 0, "the deploy failed")
        cluster.call_method("Flight/MF1", "addSeats", 9).require_success()
        sequence = cluster.call_method("Flight/MF1", "holdSeat", 1, "a", "Ada").require_success().json["sequence"]
        cluster.call_method("Flight/MF1", "releaseHold", "a").require_success()
        cluster.call_method("Flight/MF1", "holdSeat", 1, "b", "Bob").require_success()
        time.sleep(3)
        control = read_reported_passengers(cluster, "old.sqlite")
        require_condition(control == ["Bob"], f"before the restore, the index has {control}")
        exit_code, output = cluster.run_command("entity", "restore", "Flight", "MF1", "--sequence", str(sequence))
        require_condition(exit_code == 0, output)
        time.sleep(5)
        expected = cluster.query_column("Flight/MF1", "SELECT passenger FROM holds")
        results = [read_reported_passengers(cluster, name) for name in ("old.sqlite", "new.sqlite")]
        is_correct = all(result in (expected, None) for result in results)
        return Verdict(is_correct, f"the restored flight has {expected}; the existing and a new index have {results}")


run_case(check_case)

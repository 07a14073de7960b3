"""A first run of reports.py must index the passengers of all flights, or fail.

Input: Ada buys a seat, and other commits follow for longer than archive.retention_seconds (5 here, 1 day by default).
Control: a first run within the retention window lists Ada.
Got: a first run after the window exits with 0, and lacks Ada although her seat is sold.
Cause: examples/marisol-fares/reports.py:55 starts at the earliest retained change, and loads no earlier state.
apply_change accepts a first sequence above 1.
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
    settings = [
        "log.segment_interval_ms=200",
        "archive.retention_seconds=5",
        "archive.checkpoint_age_seconds=2",
        "archive.garbage_collection_interval_seconds=1",
    ]
    with start_cluster(options=[part for setting in settings for part in ("--set", setting)]) as cluster:
        require_condition(cluster.run_command("deploy", str(EXAMPLE_DIRECTORY))[0] == 0, "the deploy failed")
        cluster.call_method("Flight/MF1", "addSeats", 1).require_success()
        cluster.call_method("Flight/MF1", "holdSeat", 1, "a", "Ada").require_success()
        cluster.call_method("Flight/MF1", "confirmHold", "a").require_success()
        time.sleep(1.5)
        control = read_reported_passengers(cluster, "control.sqlite")
        require_condition(control == ["Ada"], f"within the retention window, the index has {control}")
        for seat_count in range(2, 22):
            cluster.call_method("Flight/MF1", "addSeats", seat_count).require_success()
            time.sleep(2)
            if (result := read_reported_passengers(cluster, f"{seat_count}.sqlite")) != control:
                break
        expected = cluster.query_column("Flight/MF1", "SELECT passenger FROM holds")
        return Verdict(result in (expected, None), f"the flight has {expected}; a late first run indexed {result}")


run_case(check_case)

#!/usr/bin/env python3
"""Starts `pindb dev` with the example on a directory that the previous release has used (docs/local-cluster.md)."""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import print_progress, require_condition, wait_until

FARE = {"fareClass": "Y", "priceCents": 8900, "capacity": 150}
PLAN = json.dumps({"flight": "MF101", "departure": "2030-05-17T08:30", "seatCount": 100, "fares": [FARE]})


@contextmanager
def run_dev_cluster(binary: Path, directory: Path) -> Iterator[None]:
    command = [str(binary), "dev", "--nodes=5", "--sites=5", "--port=0", f"--data-directory={directory}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            cluster_path = directory / "cluster.json"
            wait_until(lambda: cluster_path.exists() or process.poll() is not None, "pindb dev", 300)
            require_condition(process.returncode is None, f"{binary} dev has exited")
            yield
        finally:
            process.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_binary", type=Path)
    parser.add_argument("current_binary", type=Path)
    arguments = parser.parse_args()
    previous, current = arguments.previous_binary.resolve(), arguments.current_binary.resolve()
    with tempfile.TemporaryDirectory() as directory:

        def run_command(*words: str) -> str:
            command = [str(current), *words, f"--cluster-file={directory}"]
            return subprocess.run(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
            ).stdout

        def require_output(expected: str, *words: str) -> None:
            wait_until(lambda: expected in run_command(*words), f"{words} to print {expected}")

        with run_dev_cluster(previous, Path(directory)):
            require_output("null", "call", "Route", "LIS-MAD", "scheduleFlight", PLAN)
            require_output('"held":true', "call", "Flight", "MF101", "holdSeat", "7", "hold-1", "Ada")
        with run_dev_cluster(current, Path(directory)):
            require_output("MF101,1", "query", "Flight", "SELECT held_count FROM flight", "--format=csv")
            search = ["call", "Route", "LIS-MAD", "searchFlights", "2030-05-17"]
            require_output('"remainingCount":99', *search)
            require_output('"seat":7', "call", "Passenger", "name:Ada", "listSeats")
    print_progress("the example has been upgraded")


if __name__ == "__main__":
    main()

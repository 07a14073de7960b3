"""Runs the cases of open bugs as expected failures. Exits with 1 if one passes, or if most are broken."""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import CASE_TIMEOUT_S, LABELS, PREPARED_DIRECTORY, SERIAL_MARKER, poll_until

CASE_DIRECTORY = Path(__file__).resolve().parent
OUTCOMES = ["unexpected pass", "expected failure", "broken"]  # Indexed by exit code.
# A case whose bug shows only if it wins a race. It runs alone, and only with --all.
TIMING_MARKER = re.compile(r"^# run: timing: (.+)$", re.MULTILINE)
interruption = threading.Event()


def run_file(path: Path) -> str:
    """Run the case at `path`, kill its process group, remove its files, and return its outcome."""
    if interruption.is_set():
        return "skipped"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile() as output:
        environment = {
            **os.environ,
            "PYTHONPATH": f"{CASE_DIRECTORY}:clients/python/src:{PREPARED_DIRECTORY / 'python'}",
            "TMPDIR": directory,
        }
        process = subprocess.Popen(
            [sys.executable, "-B", path], stdout=output, stderr=output, env=environment, start_new_session=True
        )
        # WNOWAIT leaves the process unreaped, so that its id cannot be reused before killpg.
        flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
        poll_until(lambda: interruption.is_set() or os.waitid(os.P_PID, process.pid, flags), CASE_TIMEOUT_S + 15)
        os.killpg(process.pid, signal.SIGKILL)
        exit_code = process.wait()
        output.seek(0)
        lines = output.read().decode(errors="replace").splitlines()
    outcome, observation = "broken", f"exit code {exit_code} without a verdict: {lines[-1:]}"
    for line in lines:
        if exit_code in range(len(LABELS)) and line.startswith(f"{LABELS[exit_code]}: "):
            outcome, observation = OUTCOMES[exit_code], line.partition(": ")[2]
    print(f"{outcome}: {path.stem}: {observation}\n", end="", flush=True)
    return outcome


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="cases or groups (default: all)")
    parser.add_argument("--all", action="store_true", help="include the cases that are skipped by default")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    arguments = parser.parse_args()
    paths = sorted(CASE_DIRECTORY.glob("*/*.py"))
    if names := set(arguments.names):
        if unknown_names := names - {name for path in paths for name in (path.stem, path.parent.name)}:
            parser.error(f"unknown cases or groups: {sorted(unknown_names)}")
        paths = [path for path in paths if names & {path.stem, path.parent.name}]
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: interruption.set())

    counts: Counter[str] = Counter()
    serial_paths: list[Path] = []
    parallel_paths: list[Path] = []
    for path in paths:
        source = path.read_text()
        timing_match = TIMING_MARKER.search(source)
        is_serial = timing_match or SERIAL_MARKER in source.splitlines()
        if not arguments.all and is_serial:
            print(f"skipped: {path.stem}: needs --all" + (f", because {timing_match[1]}" if timing_match else ""))
            counts["skipped"] += 1
        else:
            (serial_paths if is_serial else parallel_paths).append(path)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        counts.update(executor.map(run_file, parallel_paths))
    counts.update(map(run_file, serial_paths))
    print(", ".join(f"{counts[outcome]} {outcome}" for outcome in [*OUTCOMES, "skipped"]))
    if counts["unexpected pass"]:
        print("error: delete each case that passed and its known issue, and test the right behaviour instead")
    has_failed = counts["unexpected pass"] > 0 or 2 * counts["broken"] > len(paths) - counts["skipped"]
    sys.exit(130 if interruption.is_set() else int(has_failed))


if __name__ == "__main__":
    main()

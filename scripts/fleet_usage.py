"""Reads a machine's cumulative CPU time and stall time, for scripts/fleet-benchmark."""

import contextlib
import os
from collections import Counter
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read_machine_counters() -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)])
    seconds = {state: count / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks, strict=True)}
    counters = {f"{state}_cpu_seconds": value for state, value in seconds.items()}
    counters["busy_cpu_seconds"] = sum(seconds[state] for state in ["user", "nice", "system", "irq", "softirq"])
    for resource in ["cpu", "io"]:
        # The first line ends with the microseconds during which some task waited for the resource.
        with contextlib.suppress(OSError):
            line = Path("/proc/pressure", resource).read_text().splitlines()[0]
            counters[f"{resource}_stall_seconds"] = int(line.rpartition("=")[2]) / 1e6
    return counters


def read_task_times(stat_path: Path) -> tuple[str, float, float]:
    """Returns the name of a process or thread, and its seconds in user mode and in the kernel."""
    name, _, fields = stat_path.read_text().partition("(")[2].rpartition(")")
    user_ticks, system_ticks = fields.split()[11:13]
    return name, int(user_ticks) / TICKS_PER_SECOND, int(system_ticks) / TICKS_PER_SECOND


class NodeCounters:
    """The CPU time of a node's process, by mode and by the name of its threads, including those that have ended."""

    def __init__(self, process_id: int) -> None:
        self.directory = Path("/proc", str(process_id))
        self.thread_seconds: dict[tuple[str, str], float] = {}

    def read(self) -> dict[str, float]:
        _, user_seconds, system_seconds = read_task_times(self.directory / "stat")
        for path in self.directory.glob("task/*/stat"):
            with contextlib.suppress(OSError):
                name, *seconds = read_task_times(path)
                self.thread_seconds[name.rstrip("0123456789-"), path.parent.name] = sum(seconds)
        totals: Counter[str] = Counter()
        for (name, _), value in self.thread_seconds.items():
            totals[f"thread_milliseconds:{name}"] += round(1000 * value)
        return {"node_user_seconds": user_seconds, "node_system_seconds": system_seconds, **totals}

"""Prints where the time of a fleet went, from the archives of scripts/fleet-benchmark."""

import math
import statistics
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

# Each phase begins when the last machine has had the event of the phase's value, and ends with an event for each host.
HOST_PHASES = {"ready": "started", "created": "measured-idle", "caught-up": "measured-idle", "verified": "load-ended"}
REQUEST_PARTS = ["client", "outside", "queue", "restore", "code", "gate"]
WORST_HOST_COUNT = 12


def compute_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(quantile * len(ordered)) - 1)] if ordered else math.nan


def format_quantiles(values: Sequence[float]) -> str:
    quantiles = {"half": 0.5, "90%": 0.9, "last": 1.0}
    return ", ".join(f"{label} {compute_quantile(values, quantile):.1f}" for label, quantile in quantiles.items())


def compute_rates(machine: Any, start_time: float, end_time: float) -> dict[str, float]:
    """Returns the growth per second of each counter, between the samples that are nearest to the two Unix times."""
    first, last = (
        min(machine["samples"], key=lambda sample: abs(sample["time"] - bound)) for bound in (start_time, end_time)
    )
    seconds = last["time"] - first["time"]
    return {key: (value - first.get(key, 0)) / seconds for key, value in last.items()} if seconds > 0 else {}


def format_core_shares(machines: Iterable[Any], start_time: float, end_time: float) -> str:
    rates = [
        {key: rate / machine["core_count"] for key, rate in compute_rates(machine, start_time, end_time).items()}
        for machine in machines
    ]

    def get_percent(*keys: str) -> float:
        return 100 * statistics.fmean(sum(part.get(f"{key}_seconds", 0) for key in keys) for part in rates)

    shares = {
        "node in user mode": get_percent("node_user"),
        "node in the kernel": get_percent("node_system"),
        "all else that is busy": get_percent("busy_cpu") - get_percent("node_user", "node_system"),
        "stolen": get_percent("steal_cpu"),
        "waiting for the disk": get_percent("iowait_cpu"),
        "idle": get_percent("idle_cpu"),
    }
    return ", ".join(f"{label} {percent:.1f}%" for label, percent in shares.items() if percent)


def print_machine_time(machines: Mapping[str, Any], start_time: float, end_time: float) -> None:
    for role in ["host", "store", "generator"]:
        selected = [machine for machine in machines.values() if machine["role"] == role]
        print(f"  {role} cores: {format_core_shares(selected, start_time, end_time)}")


def describe_host(host: Any, start_time: float, end_time: float) -> str:
    rates = compute_rates(host, start_time, end_time)
    keys = {
        "commits/s": "pindb_host_commits_total",
        "busy cores": "busy_cpu_seconds",
        "stolen cores": "steal_cpu_seconds",
        "CPU stall": "cpu_stall_seconds",
        "disk stall": "io_stall_seconds",
    }
    return ", ".join(f"{label} {rates.get(key, 0):.2f}" for label, key in keys.items())


def print_host_phases(machines: Mapping[str, Any], load_end_time: float) -> None:
    events = [item for machine in machines.values() for item in machine["events"].items()]
    events += [
        (f"ready {name}", item["events"]["ready"]) for name, item in machines.items() if "ready" in item["events"]
    ]
    events.append(("load-ended", load_end_time))
    for phase, start_event in HOST_PHASES.items():
        start_time = max(time for event, time in events if event == start_event)
        end_times = {event.split()[1]: time for event, time in events if event.startswith(f"{phase} ")}
        durations = [time - start_time for time in end_times.values()]
        print(f"seconds from '{start_event}' until each host was {phase}: {format_quantiles(durations)}")
        print_machine_time(machines, start_time, start_time + compute_quantile(durations, 0.9))
        for name in sorted(end_times.keys() & machines.keys(), key=end_times.__getitem__)[-3:]:
            print(
                f"  {name} at {end_times[name] - start_time:.1f}: {describe_host(machines[name], start_time, end_times[name])}"
            )


def print_host_latencies(machines: Mapping[str, Any], start_time: float, duration: int) -> None:
    """A host's latency is the median over the seconds of its flights' cold p99."""
    latencies, generators = {}, {}
    for generator in machines.values():
        for name, report in generator.get("reports", {}).items():
            stream = next(stream for stream in report["streams"] if stream["name"] == "cold_hold")
            latencies[name] = statistics.median(p99_ms or math.inf for p99_ms, _ in stream["timeline"][:duration])
            generators[name] = generator
    print(f"cold p99 of each host's median second, in ms: {format_quantiles(list(latencies.values()))}")
    names = sorted(latencies.keys() & machines.keys(), key=latencies.__getitem__)
    end_time = start_time + duration
    for name in [names[0], names[len(names) // 2], *names[-WORST_HOST_COUNT:]]:
        stolen_cores = compute_rates(generators[name], start_time, end_time).get("steal_cpu_seconds", 0)
        description = describe_host(machines[name], start_time, end_time)
        print(f"  {name} {latencies[name]:.0f}: {description}; stolen cores of its generator {stolen_cores:.2f}")


def print_thread_time(hosts: Iterable[Any], start_time: float, end_time: float) -> None:
    rates = [compute_rates(host, start_time, end_time) for host in hosts]
    keys = {key for part in rates for key in part if key.startswith("thread_milliseconds:")}
    cores = {key.partition(":")[2]: statistics.fmean(part.get(key, 0) for part in rates) / 1000 for key in keys}
    ordered = sorted(cores.items(), key=lambda item: -item[1])
    print(
        "  mean cores of a node's threads:",
        ", ".join(f"{name} {value:.3f}" for name, value in ordered if value >= 0.001),
    )


def print_request_parts(records: Sequence[Any]) -> None:
    """Prints the mean of each part over the calls from the 45th to the 55th percentile, and over the slowest 1%."""
    answered = [{**record, "outside": record["client"] - record["total"]} for record in records if "total" in record]
    print(f"probe holds, in ms: {len(answered)} answered, {len(records) - len(answered)} failed")
    for label, is_first in [("idle flight", True), ("cached flight", False)]:
        ordered = sorted((item for item in answered if item["is_first"] == is_first), key=lambda item: item["client"])
        for group, (low, high) in {"typical": (0.45, 0.55), "slowest 1%": (0.99, 1)}.items():
            if calls := ordered[int(low * len(ordered)) : int(high * len(ordered))]:
                means = [f"{part} {statistics.fmean(call[part] for call in calls):.2f}" for part in REQUEST_PARTS]
                print(f"  {label}, {group}, from {calls[0]['client']:.1f}: {', '.join(means)}")


def print_time(machines: Mapping[str, Any], start_time: float, duration: int, fault_free_duration: int) -> None:
    print_host_phases(machines, start_time + duration)
    end_time = start_time + fault_free_duration
    print(f"the first {fault_free_duration} s of load:")
    print_machine_time(machines, start_time, end_time)
    print_thread_time([machine for machine in machines.values() if machine["role"] == "host"], start_time, end_time)
    print_host_latencies(machines, start_time, fault_free_duration)
    records = [record for machine in machines.values() for record in machine.get("probe_records", [])]
    print_request_parts([record for record in records if record["second"] < fault_free_duration - 1])

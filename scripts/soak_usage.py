"""Samples a local cluster's resource usage, and decides whether it is level."""

import json
import os
import re
import subprocess
from collections import Counter
from contextlib import suppress
from pathlib import Path
from statistics import mean
from typing import Any

from soak_faults import PERMANENT_NODE_COUNT, send_request

Sample = dict[str, float]

# By the first word of a series' name: the relative and the absolute rise that still count as level.
TOLERANCES = {"memory": (0.02, 1), "threads": (0, 2), "disk": (0.1, 4), "bucket": (0.1, 4), "objects": (0.1, 5)}
# These directories gain an object with each log or start, and never lose one (docs/internals/limits.md).
PERMANENT_SERIES = {"objects logs", "objects epochs/logs", "objects cluster/boots"}
NESTED_DIRECTORIES = ("application/bundles/", "cluster/boots/", "cluster/nodes/", "epochs/logs/")


def measure_directory_mib(directory: Path) -> float:
    # du reports an error for each file that is deleted meanwhile.
    result = subprocess.run(["du", "-sk", directory], capture_output=True, text=True, check=False)
    return int(result.stdout.split()[0]) / 1024


def parse_value(name: str, text: str) -> float:
    match = re.search(rf"^{name}:?\s+([\d.]+)", text, re.MULTILINE)
    if match is None:
        raise ValueError(f"{name} is missing")
    return float(match[1])


def read_object_key(path: Path) -> str:
    """The local object store ends each file with JSON metadata and that JSON's length in 2 bytes."""
    with path.open("rb") as file:
        file.seek(-2, os.SEEK_END)
        length = int.from_bytes(file.read(2), "little")
        file.seek(-2 - length, os.SEEK_END)
        return str(json.loads(file.read(length))["key"])


def count_objects(store_directory: Path) -> Counter[str]:
    counts: Counter[str] = Counter()
    for path in (store_directory / "objects").iterdir():
        with suppress(FileNotFoundError):
            key = read_object_key(path)
            nested = [directory[:-1] for directory in NESTED_DIRECTORIES if key.startswith(directory)]
            counts[nested[0] if nested else key.split("/")[0]] += 1
    return counts


def take_sample(cluster: dict[str, Any], store_directory: Path, has_faults: bool) -> Sample:
    sample: Sample = {}
    for node in cluster["nodes"][: PERMANENT_NODE_COUNT if has_faults else None]:
        status = Path(f"/proc/{node['pid']}/status").read_text()
        metrics = send_request(cluster, f"{node['url']}/metrics").decode()
        sample[f"memory {node['id']} (MiB)"] = parse_value("RssAnon", status) / 1024
        sample[f"threads {node['id']}"] = parse_value("process_threads", metrics)
    sample["disk (MiB)"] = sum(measure_directory_mib(Path(node["data_directory"])) for node in cluster["nodes"])
    sample["bucket (MiB)"] = measure_directory_mib(store_directory)
    return sample | {f"objects {name}": count for name, count in count_objects(store_directory).items()}


def format_sample(sample: Sample) -> str:
    kinds = {kind: [value for name, value in sample.items() if name.startswith(kind)] for kind in TOLERANCES}
    return "  ".join(
        f"{kind} {sum(values) if kind == 'objects' else max(values):5.0f}" for kind, values in kinds.items()
    )


def report_levels(samples: list[Sample]) -> bool:
    """Prints each series' mean in each third of `samples`. Returns whether none rises from the second to the last."""
    thirds = [samples[index * len(samples) // 3 : (index + 1) * len(samples) // 3] for index in range(3)]
    print(f"{'mean in each third of the run':32}{'first':>10}{'second':>10}{'last':>10}")
    is_level = True
    for name in sorted({name for sample in samples for name in sample}):
        first, second, last = (mean(sample.get(name, 0) for sample in third) for third in thirds)
        relative, absolute = TOLERANCES[name.split()[0]]
        has_risen = last > second * (1 + relative) + absolute
        verdict = "permanent" if name in PERMANENT_SERIES else "RISES" if has_risen else "level"
        is_level &= verdict != "RISES"
        print(f"{name:32}{first:10.1f}{second:10.1f}{last:10.1f}  {verdict}")
    return is_level

#!/usr/bin/env python3
"""Puts a cluster under load and faults, records every request, and checks the record against pindb's promises."""

import argparse
import gc
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path

from client import Target
from cluster_faults import UPGRADES
from database_file import describe_database
from feed_workload import ARCHIVE_WAIT_SECONDS
from local_cluster import LocalCluster
from record import OK, UNKNOWN, Event, Recorder, load_events, save_events
from report import print_report
from scenarios import SCENARIOS, run_local_scenarios, run_remote_scenarios
from workload import run_workload

MAX_UNARCHIVED_MIB = 24
# Small bounds make spilling, backpressure, merges, checkpoints and garbage collection happen within one run.
SETTINGS = [
    f"log.max_unarchived_mib={MAX_UNARCHIVED_MIB}",
    "host.cache_mib=16",
    "archive.merge_segment_count=3",
    "archive.checkpoint_segment_count=8",
    "archive.checkpoint_replay_kib=2048",
    "archive.garbage_collection_interval_seconds=30",
    # The workload repeats keys of any age, and a busy entity passes the default of 100,000 commits.
    "host.idempotency_max_commits=1000000000",
]
# These let one Python process overload a host, and that host move partitions. An earlier version may refuse the keys.
OVERLOAD_SETTINGS = ["host.worker_threads=4", "cluster.saturation_percent=90"]


def record_archive(cluster: LocalCluster, recorder: Recorder) -> None:
    """Kills every node, and reads each Ledger and Table from the bucket alone."""
    last_write_time = max(event.end for event in recorder.events if event.kind == "append")
    time.sleep(max(0, last_write_time + ARCHIVE_WAIT_SECONDS - time.monotonic()))
    cluster.stop_processes(cluster.nodes)
    config_option = f"--config={cluster.get_config_path(cluster.nodes[0])}"

    def run_command(kind: str, *arguments: str) -> None:
        process = subprocess.run(
            [str(cluster.binary), "archive", *arguments, config_option], capture_output=True, text=True, check=False
        )
        recorder.add_event(
            Event(kind, outcome=UNKNOWN if process.returncode else OK, message=process.stdout + process.stderr)
        )

    run_command("archive_verify", "verify")
    for class_name, final_kind, kind in [
        ("Ledger", "final_export", "archive_export"),
        ("Table", "table_export", "table_archive_export"),
    ]:
        export_directory = cluster.directory / f"export-{class_name}"
        run_command("archive_verify", "export-all", str(export_directory), f"--class={class_name}", "--archived-only")
        catalog = export_directory / "entities.jsonl"
        files = {
            f"{class_name}/{item['name']}": item["file"]
            for item in map(json.loads, catalog.read_text().splitlines() if catalog.exists() else [])
        }
        for entity in {event.entity for event in recorder.events if event.kind == final_kind}:
            content = (export_directory / files[entity]).read_bytes() if entity in files else b""
            recorder.add_event(Event(kind, entity, start=time.monotonic(), result=describe_database(content)))


def audit_local_cluster(arguments: argparse.Namespace) -> bool:
    directory = Path(tempfile.mkdtemp(prefix="pindb-audit-"))
    names = (arguments.fault or SCENARIOS) * arguments.rounds
    random.Random(arguments.seed).shuffle(names)
    print(
        f"Seed {arguments.seed}. The record and the logs are in {directory}, which is deleted if the audit passes.",
        flush=True,
    )
    # Restarts use a copy, so that a concurrent build cannot change the binary under audit.
    binary = Path(shutil.copy(arguments.binary, directory / "pindb"))
    if arguments.previous_binary:
        binary.rename(binary.with_suffix(".next"))
        shutil.copy(arguments.previous_binary, binary)
        names.insert(0, arguments.upgrade)
    settings = SETTINGS + ([] if arguments.previous_binary else OVERLOAD_SETTINGS) + arguments.set
    recorder = Recorder()
    with closing(LocalCluster(binary, directory / "cluster", settings, arguments.sites, recorder)) as cluster:
        run_workload(cluster.target, recorder, MAX_UNARCHIVED_MIB, lambda: run_local_scenarios(cluster, names))
        print(f"{time.monotonic():.1f} recorded the final state", flush=True)
        record_archive(cluster, recorder)
        print(f"{time.monotonic():.1f} recorded the archive", flush=True)
    save_events(recorder.events, directory / "record.jsonl")
    has_passed = print_report(recorder.events)
    if has_passed:
        shutil.rmtree(directory)
    return has_passed


def audit_remote_cluster(arguments: argparse.Namespace) -> bool:
    target = Target(
        dict(node.split("=", 1) for node in arguments.nodes),
        arguments.token_file.read_text().strip(),
        arguments.binary.resolve(),
    )
    recorder = Recorder()
    run_scenarios = partial(run_remote_scenarios, target, recorder, arguments.seconds)
    run_workload(target, recorder, arguments.max_unarchived_mib, run_scenarios)
    save_events(recorder.events, arguments.record)
    return print_report(recorder.events)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")

    local = commands.add_parser("local", help="start nine nodes on this machine and inject every kind of fault")
    local.add_argument("binary", type=Path, help="the pindb binary")
    local.add_argument("--seed", type=int, default=random.randrange(10**6), help="selects the order of the faults")
    local.add_argument("--rounds", type=int, default=1, help="how often each fault is injected")
    local.add_argument("--fault", action="append", choices=SCENARIOS, help="run only this scenario; can be repeated")
    local.add_argument("--sites", type=int, default=9, choices=range(3, 10), help="the number of sites")
    local.add_argument("--previous-binary", type=Path, help="start on this binary, and upgrade before the first fault")
    local.add_argument("--upgrade", choices=UPGRADES, default="upgrade_after_crash", help="how to upgrade")
    local.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every node")
    local.set_defaults(run=audit_local_cluster)

    remote = commands.add_parser(
        "remote", help="replace the application of an empty test cluster and load it while you inject faults"
    )
    remote.add_argument("binary", type=Path, help="the pindb binary")
    remote.add_argument("nodes", nargs="+", metavar="ID=URL", help="each node's id and plain HTTP URL")
    remote.add_argument("--token-file", type=Path, required=True, help="a file with an admin token")
    remote.add_argument("--record", type=Path, required=True, help="the file to write the record to")
    remote.add_argument("--seconds", type=float, default=180, help="the duration of the period for faults")
    remote.add_argument("--max-unarchived-mib", type=int, default=256, help="the cluster's log.max_unarchived_mib")
    remote.set_defaults(run=audit_remote_cluster)

    check = commands.add_parser("check", help="check a saved record")
    check.add_argument("record", type=Path)
    check.set_defaults(run=lambda arguments: print_report(load_events(arguments.record)))
    return parser.parse_args()


if __name__ == "__main__":
    # The record has millions of objects and no cycles, and a collection would pause every worker.
    gc.disable()
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.run(parsed_arguments) else 1)

#!/usr/bin/env python3
"""Plots the output of pindb-fleet-simulation against the number of hosts. It needs matplotlib."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib import pyplot

STEADY_STATE = "steady state"
# Each panel has a title and series of (label, phase, path of the value in the phase's report).
PANELS = [
    ("Seconds until every entity is served again", [
        (phase, phase, ["served_seconds"]) for phase in ["host loss", "coordinator loss", "site loss"]
    ]),
    ("Seconds until every node has the new routes", [
        (phase, phase, ["routed_seconds"]) for phase in ["host loss", "coordinator loss", "site loss"]
    ]),
    ("Seconds until every node is ready", [
        (phase, phase, ["routed_seconds"]) for phase in ["cold start", "restart of all nodes"]
    ]),
    *[
        (title, [("median node", STEADY_STATE, [key, "median"]), ("busiest node", STEADY_STATE, [key, "max"])])
        for title, key in [
            ("Control messages per node per second", "messages_per_second"),
            ("Peers per node, relays included", "peer_count"),
            ("Object store requests per node per second", "store_requests_per_second"),
        ]
    ],
]


def get_value(report: Any, path: list[str]) -> Any:
    return get_value(report[path[0]], path[1:]) if path else report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, help="the concatenated output of several runs")
    parser.add_argument("output", type=Path, help="the image to write")
    options = parser.parse_args()
    reports = sorted(map(json.loads, options.reports.read_text().splitlines()), key=lambda report: report["hosts"])
    pyplot.rcParams.update({"svg.fonttype": "none", "font.size": 9})
    figure, grid = pyplot.subplots(2, 3, figsize=(12, 6), layout="constrained")
    for axes, (title, series) in zip(grid.flat, PANELS):
        for label, phase, path in series:
            points = [(report["hosts"], get_value(report, path)) for report in reports if report["phase"] == phase]
            axes.plot(*zip(*points), marker="o", label=label)
        axes.set(title=title, xscale="log", xlabel="hosts", ylim=(0, 1.2 * axes.get_ylim()[1]))
        host_counts = sorted({report["hosts"] for report in reports})
        axes.set_xticks(host_counts, labels=map(str, host_counts))
        axes.minorticks_off()
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(options.output)


if __name__ == "__main__":
    main()

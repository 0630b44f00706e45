#!/usr/bin/python3
"""Plots testnet reports, with one curve for each combination of protocol, mode and scale."""

import argparse
import json
import math
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any, TextIO

import matplotlib.pyplot as pyplot  # type: ignore[import]

Report = dict[str, Any]
Curve = tuple[list[float], list[float]]


def load_report(file: TextIO) -> Report:
    """Omits the blocks that were never published, as the report's own totals do."""
    report: Report = json.load(file)
    return report | {"blocks": [block for block in report["blocks"] if block["published"]]}


def get_label(report: Report) -> str:
    return f"{report['protocol']}, {report['mode']}, scale {report['scale']}"


def to_seconds(milliseconds: float | None) -> float:
    return math.inf if milliseconds is None else milliseconds / 1000


def compute_coverage_curve(reports: list[Report]) -> Curve:
    times = sorted(
        to_seconds(held_ms)
        for report in reports
        for block in report["blocks"]
        for held_ms, is_eligible in zip(block["held_ms"], block["eligible"], strict=True)
        if is_eligible
    )
    return times, [100 * (index + 1) / len(times) for index in range(len(times))]


def get_miss_percent(report: Report) -> float:
    """Inverts the definition of required bytes: 1.1 x (6 B per transaction + missing bytes)."""
    node_bytes: float = report["traffic"]["required_bytes"] / 1.1 / (report["node_count"] - 1)
    id_bytes: int = sum(6 * block["transaction_count"] for block in report["blocks"])
    block_bytes: int = sum(block["transaction_bytes"] for block in report["blocks"])
    return round(100 * (node_bytes - id_bytes) / block_bytes)


def compute_t95_curve(reports: list[Report], plot_kind: str) -> Curve:
    times: dict[float, list[float]] = defaultdict(list)
    for report in reports:
        key = report["node_count"] if plot_kind == "node-count" else get_miss_percent(report)
        times[key] += [to_seconds(block["t95_ms"]) for block in report["blocks"]]
    return sorted(times), [statistics.median(times[key]) for key in sorted(times)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["coverage", "node-count", "miss-rate"])
    parser.add_argument("reports", nargs="+", type=argparse.FileType(), help="report.json files")
    parser.add_argument("--output", type=Path, required=True, help="PNG or SVG file")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()

    groups: dict[str, list[Report]] = defaultdict(list)
    for report in map(load_report, arguments.reports):
        groups[get_label(report)].append(report)
    figure, axes = pyplot.subplots(figsize=(7, 3.8), layout="constrained")
    for label, reports in groups.items():
        if arguments.kind == "coverage":
            axes.plot(*compute_coverage_curve(reports), label=label)
        else:
            axes.plot(*compute_t95_curve(reports, arguments.kind), marker="o", label=label)
    if arguments.kind == "coverage":
        axes.set(xscale="log", xlabel="Seconds since the publish call", ylabel="Nodes holding, %")
    elif arguments.kind == "node-count":
        axes.set(xscale="log", xlabel="Nodes", ylabel="Median t95, s", ylim=(0, None))
    else:
        axes.set(xlabel="Pool misses, %", ylabel="Median t95, s", ylim=(0, None))
    axes.xaxis.set_major_formatter("{x:g}")
    axes.set_title(arguments.title)
    axes.grid(alpha=0.3, which="both")
    axes.legend()
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()

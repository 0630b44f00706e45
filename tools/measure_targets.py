#!/usr/bin/python3
"""Runs target scenarios over consecutive seeds, and prints a table of the results."""

import argparse
import itertools
import math
import statistics
import sys
from dataclasses import dataclass, field
from pathlib import Path

import testnet_runs
from testnet_runs import TARGET_DIRECTORY, Run


@dataclass
class Target:
    goal: str = ""
    seed_count: int = 5
    # Each seed runs once with each list of overrides.
    variants: list[list[str]] = field(default_factory=lambda: [[]])
    # The overrides of headline.toml against which t95 is compared.
    reference: list[str] | None = None


BLOCK_SHAPES = [
    [
        f"workload.block_bytes={block_bytes}",
        f"workload.transaction_count={transaction_count}",
        f"workload.miss_percent={miss_percent}",
    ]
    for block_bytes in (1_000_000, 32_000_000)
    for transaction_count in (8, 100, block_bytes // 213)
    for miss_percent in (0, 5, 30, 100)
]
CONSTANT_DELAY = ["network.rtt_ms=[220,450]"]
CLAIM_STRATEGIES = [
    [f"fault.0.strategy={strategy}"]
    for strategy in ("everything", "attract", "understate", "trickle")
] + [["fault.0.strategy=everything", "fault.0.offset_ms=-100"]]
FLOOD_RTTS = [[f"network.rtt_ms={rtt_ms}"] for rtt_ms in ("1", "[20,250]", "250")]

# Each name is a file of scenarios/targets/.
TARGETS = {
    "headline": Target("median 550, worst 800, bytes 1.25", seed_count=10),
    "crash": Target("worst 750"),
    "withhold": Target("worst 750"),
    "corrupt": Target("worst 750"),
    "fork": Target("worst 850"),
    "combined": Target("worst 1200"),
    "false-claims-peers": Target("worst 900", variants=CLAIM_STRATEGIES),
    "false-claims": Target("worst 900", variants=[*CLAIM_STRATEGIES, []]),
    "repeated-false-claims": Target("worst 900"),
    "attracted-stripes": Target("worst 900"),
    "flood": Target("1.5 x reference", variants=FLOOD_RTTS, reference=["network.node_count=1000"]),
    "withhold-third": Target("worst 1100"),
    "withhold-half": Target("worst 1500"),
    "silent-producer": Target("worst 2500"),
    "block-shapes": Target("1.8 x floor", seed_count=1, variants=BLOCK_SHAPES),
    "128-mb": Target("median 1300"),
    "256-mb": Target("median 2300"),
    "jitter": Target("1.15 x reference", seed_count=10, reference=CONSTANT_DELAY),
    "ordered-jitter": Target("1.15 x reference", seed_count=10, reference=CONSTANT_DELAY),
    "token-bucket": Target("1.15 x reference", seed_count=10, reference=[]),
    "tcp": Target("2.2 x reference", seed_count=10, reference=[]),
    "mixed-links": Target(seed_count=10),
    "node-cost": Target("with --mode run: CPU 80, hop delay 1", seed_count=3),
    "draft": Target("median 350"),
    "draft-440-mb": Target("median 1000"),
    "draft-reordered": Target("median 500"),
    "draft-private": Target("median 450"),
    "draft-unused": Target("1.05 x reference", reference=["workload.block_count=1"]),
    "draft-eight-producers": Target("1.05 x reference", reference=["workload.block_count=1"]),
}
COLUMNS = [
    "Scenario",
    "Nodes",
    "Scale",
    "Blocks",
    "Failed runs",
    "Correct peers banned",
    "Median t95, ms",
    "Worst t95, ms",
    "Worst t95 / floor",
    "t95 / limit: median, worst",
    "t95 / reference: median, worst",
    "Bytes / required",
    "Full downlinks: bytes / needed",
    "MB per node before the call",
    "CPU, ms",
    "Hop delay p99, ms",
    "Peak RSS, MB",
    "Goal",
]


def plan_runs(name: str, arguments: argparse.Namespace) -> list[Run]:
    target = TARGETS.get(name, Target())
    path = TARGET_DIRECTORY / f"{name}.toml" if name in TARGETS else Path(name)
    seeds = range(
        arguments.first_seed, arguments.first_seed + (arguments.seed_count or target.seed_count)
    )
    runs = [
        Run(f"{path.stem}-{seed}-{index}", path, [f"seed={seed}", *variant, *arguments.set])
        for seed, (index, variant) in itertools.product(seeds, enumerate(target.variants))
    ]
    if name == "headline" and len(runs) > 1:
        runs[-1].overrides.append("workload.producer_selection=slowest_uplink")
    return runs


def plan_reference(run: Run, reference: list[str], runs: list[Run]) -> Run:
    """Inserts the reference after run, so that the two alternate, unless runs has an equal one."""
    path = TARGET_DIRECTORY / "headline.toml"
    overrides = reference + [item for item in run.overrides if not item.startswith("fault.")]
    for other in runs:
        if (other.scenario_path, other.overrides) == (path, overrides):
            return other
    reference_run = Run(f"{run.name}-reference", path, overrides)
    runs.insert(runs.index(run) + 1, reference_run)
    return reference_run


def format_row(name: str, runs: list[Run], references: dict[Run, Run]) -> list[str]:
    def format_summary_median(key: str, precision: int, unit: float = 1) -> str:
        values = [report["summary"].get(key) for report in reports]
        return "" if None in values else f"{statistics.median(values) / unit:.{precision}f}"

    reports = [run.report for run in runs if run.report]
    blocks = [block for run in runs for block in run.list_blocks()]
    if not blocks:
        return [name, "no result"]
    limit_ratios = [block["t95_ms"] / (block["limit_ms"] or math.nan) for block in blocks]
    reference_ratios = [
        block["t95_ms"] / reference_block["t95_ms"]
        for run in references.keys() & runs
        for block in run.list_blocks()
        for reference_block in references[run].list_blocks()
        if reference_block["index"] == block["index"]
    ]
    return [
        Path(name).stem,
        str(reports[0]["node_count"]),
        str(reports[0]["scale"]),
        str(len(blocks)),
        str(sum(bool(run.error) for run in runs)),
        str(sum(len(report["summary"]["correct_peer_bans"]) for report in reports)),
        f"{statistics.median(block['t95_ms'] for block in blocks):.0f}",
        f"{max(block['t95_ms'] for block in blocks):.0f}",
        f"{max(block['t95_ms'] / (block['floor_ms'] or math.nan) for block in blocks):.2f}",
        f"{statistics.median(limit_ratios):.2f}, {max(limit_ratios):.2f}",
        f"{statistics.median(reference_ratios):.2f}, {max(reference_ratios):.2f}"
        if reference_ratios
        else "",
        format_summary_median("wire_bytes_ratio", 2),
        format_summary_median("full_downlink_bytes_ratio", 2),
        format_summary_median("bytes_per_node_before_publish", 1, 1e6),
        format_summary_median("cpu_ms_per_node_and_block", 0),
        format_summary_median("hop_delay_p99_ms", 2),
        format_summary_median("peak_node_rss_bytes", 0, 1e6),
        TARGETS.get(name, Target()).goal,
    ]


def measure_targets(arguments: argparse.Namespace) -> int:
    rows = {name: plan_runs(name, arguments) for name in arguments.scenarios}
    runs = list(itertools.chain(*rows.values()))
    references = {
        run: plan_reference(run, reference, runs)
        for name, row_runs in rows.items()
        if (reference := TARGETS.get(name, Target()).reference) is not None
        for run in row_runs
    }
    if len({run.name for run in runs}) < len(runs):
        raise ValueError(f"scenarios={arguments.scenarios} must have distinct file names")
    testnet_runs.execute_runs(runs, arguments)
    print(f"Mode {arguments.mode}, seeds from {arguments.first_seed}", *arguments.set, end="\n\n")
    table = [COLUMNS, ["---"] * len(COLUMNS)]
    table += [format_row(name, row_runs, references) for name, row_runs in rows.items()]
    for cells in table:
        print(f"| {' | '.join(cells)} |")
    return testnet_runs.report_errors(runs)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", help=f"paths, or any of: {', '.join(TARGETS)}")
    parser.add_argument(
        "--seed-count", type=testnet_runs.parse_positive_integer, help="default: by scenario"
    )
    testnet_runs.add_run_arguments(parser)
    try:
        return measure_targets(parser.parse_args())
    except (OSError, ValueError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())

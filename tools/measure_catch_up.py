#!/usr/bin/env python3
"""Runs scenarios/catch-up.toml for each fault kind, number of missed blocks and seed, and prints a
Markdown table of the times to the first data and of the download rates."""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[1]
BLOCK_INTERVAL_S = 2
# The links need more than the default of 15 s for over about ten blocks.
OBSERVATION_TIMEOUT_S = 600
# Exit code 3 reports only a late block without a fault.
SUCCESS_EXIT_CODES = (0, 3)


@dataclass(frozen=True)
class Case:
    fault_kind: str
    missed_block_count: int


def run_case(arguments: argparse.Namespace, case: Case, seed: int) -> list[dict[str, float]]:
    """Returns the report's catch_ups."""
    settings = [
        f"seed={seed}",
        f'fault.0.kind="{case.fault_kind}"',
        f"fault.0.duration_s={BLOCK_INTERVAL_S * case.missed_block_count}",
        f"workload.block_count={case.missed_block_count + 1}",
        *arguments.set,
    ]
    with tempfile.TemporaryDirectory() as output_directory:
        command = [arguments.bin_directory / "blockrelay-testnet", arguments.mode]
        command += [PROJECT_DIRECTORY / "scenarios/catch-up.toml", "--output-dir", output_directory]
        command += [f"--observation-timeout-s={OBSERVATION_TIMEOUT_S}"]
        command += [f"--set={setting}" for setting in settings]
        command += ["--fidelity=modelled"] if arguments.mode == "simulate" else []
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode not in SUCCESS_EXIT_CODES:
            sys.exit(f"the run with {settings} failed:\n{result.stdout}{result.stderr}")
        report = json.loads(Path(output_directory, "report.json").read_text())
    return list(report["faults"][0]["catch_ups"])


def format_range(catch_ups: list[dict[str, float]], field_name: str) -> str:
    values = [entry[field_name] for entry in catch_ups if entry[field_name] is not None]
    if not values:
        return ""
    return f"{min(values):,.0f} / {statistics.median(values):,.0f} / {max(values):,.0f}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["run", "simulate"])
    parser.add_argument(
        "--bin-directory", type=Path, default=PROJECT_DIRECTORY / "build/release/bin"
    )
    parser.add_argument("--fault-kinds", nargs="+", default=["kill", "wipe", "pause", "partition"])
    parser.add_argument("--missed-block-counts", nargs="+", type=int, default=[1, 3, 7])
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--job-count", type=int, default=1, help="concurrent runs")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    cases = itertools.starmap(
        Case, itertools.product(arguments.fault_kinds, arguments.missed_block_counts)
    )
    print("Minimum / median / maximum\n")
    print(
        "| Fault | Missed blocks | First data, ms | Recovery, ms | Ideal transfer, ms | Rate, % |"
    )
    print("| --- | --- | --- | --- | --- | --- |")
    field_names = ["first_data_ms", "recovery_ms", "ideal_transfer_ms", "catch_up_rate_percent"]
    executor = ThreadPoolExecutor(arguments.job_count)
    try:
        futures = {
            case: [executor.submit(run_case, arguments, case, seed) for seed in seeds]
            for case in cases
        }
        for case, case_futures in futures.items():
            catch_ups = [entry for future in case_futures for entry in future.result()]
            cells = " | ".join(format_range(catch_ups, name) for name in field_names)
            print(f"| {case.fault_kind} | {case.missed_block_count} | {cells} |", flush=True)
    finally:
        executor.shutdown(cancel_futures=True)


if __name__ == "__main__":
    main()

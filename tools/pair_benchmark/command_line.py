"""The options and the table of measure_pair.py."""

import argparse
import signal
import statistics
import subprocess
import sys
from dataclasses import fields
from pathlib import Path

from blockrelay_client import RelayError
from local_node import CheckError

from .measured_node import Figures
from .run import MEASURED_ROLES, Conditions, measure_run
from .workload import BlockShape, create_workload


def parse_options(description: str | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    add_option(
        "--bin-directory",
        type=Path,
        nargs="+",
        required=True,
        help="contains blockrelay; several run alternately",
    )
    add_option("--block-mb", type=float, default=32, help="of transactions")
    add_option("--transaction-bytes", type=int, default=213, help="their mean size")
    add_option("--miss-fraction", type=float, default=0.05, help="that the pools lack")
    add_option("--unrelated-factor", type=float, default=1, help="the pools' others, in blocks")
    add_option("--handles", action="store_true", help="fill the pools and publish by handles")
    add_option("--seed", type=int, default=1, help="of the transactions")
    add_option("--run-count", type=int, default=1, help="for each program, with new nodes")
    add_option("--block-count", type=int, default=5, help="measured in each run")
    add_option("--warmup-count", type=int, default=2, help="unmeasured blocks of each run")
    add_option("--pause-s", type=float, default=1, help="before each block")
    add_option("--mbps", type=float, default=125, help="each node's upload limit")
    add_option("--busy-count", type=int, default=0, help="busy processes on each core")
    add_option("--disk-mb-per-s", type=float, help="limits the writes; needs a C compiler")
    options = parser.parse_args()
    for name in (
        "block_mb",
        "transaction_bytes",
        "run_count",
        "block_count",
        "mbps",
        "disk_mb_per_s",
    ):
        if (value := getattr(options, name)) is not None and not value > 0:
            parser.error(f"{name}={value} is not above 0")
    for name in ("warmup_count", "pause_s", "busy_count", "unrelated_factor"):
        if not (value := getattr(options, name)) >= 0:
            parser.error(f"{name}={value} is below 0")
    if not 0 <= options.miss_fraction <= 1:
        parser.error(f"miss_fraction={options.miss_fraction} is outside the range [0, 1]")
    for directory in options.bin_directory:
        if not (directory / "blockrelay").is_file():
            parser.error(f"bin_directory={directory} does not contain blockrelay")
    return options


def format_values(values: list[float]) -> str:
    if not values:
        return ""
    median, lowest, highest = (
        f"{value:.{0 if value >= 10 or value == 0 else 1}f}"
        for value in (statistics.median(values), min(values), max(values))
    )
    return f"{median} ({lowest} to {highest})"


def print_table(results: dict[Path, list[dict[str, Figures]]]) -> None:
    print("| Figure |", " | ".join(map(str, results)), "|")
    print("| --- " * (len(results) + 1) + "|")
    for role in MEASURED_ROLES:
        columns = [[block[role] for block in blocks] for blocks in results.values()]
        for name in dict.fromkeys(name for column in columns for row in column for name in row):
            cells = [format_values([row[name] for row in rows if name in row]) for rows in columns]
            print(f"| {role} {name} |", " | ".join(cells), "|")


def main(description: str | None) -> None:
    options = parse_options(description)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Ends the child processes too.
    conditions = Conditions(*(getattr(options, field.name) for field in fields(Conditions)))
    shape = BlockShape(*(getattr(options, field.name) for field in fields(BlockShape)))
    workload = create_workload(shape)
    results: dict[Path, list[dict[str, Figures]]] = {path: [] for path in options.bin_directory}
    try:
        for _ in range(options.run_count):
            for directory, blocks in results.items():
                blocks += measure_run(directory.resolve() / "blockrelay", workload, conditions)
    except (CheckError, OSError, RelayError, subprocess.SubprocessError) as error:
        sys.exit(f"error: {error}")
    print_table(results)

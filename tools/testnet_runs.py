"""Runs many testnet scenarios in parallel, within a memory limit."""

import argparse
import json
import math
import os
import secrets
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
TARGET_DIRECTORY = REPOSITORY / "scenarios/targets"
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
POLL_INTERVAL_S = 0.1


@dataclass(eq=False)
class Run:
    name: str
    scenario_path: Path
    # KEY=VALUE assignments. A later one takes precedence.
    overrides: list[str]
    # The results. A run without a report has an error.
    report: dict[str, Any] = field(default_factory=dict)
    error: str = ""
    peak_memory_bytes: int = 0

    def get_setting(self, key: str, default: float) -> float:
        table_name, name = key.split(".")
        table = tomllib.loads(self.scenario_path.read_text("utf-8-sig")).get(table_name, {})
        assignments = dict(override.split("=", 1) for override in self.overrides)
        return float(assignments.get(key, table.get(name, default)))

    def estimate_memory_bytes(self) -> int:
        node_count = self.get_setting("network.node_count", 32)
        block_bytes = self.get_setting("workload.block_bytes", 32e6)
        block_bytes /= self.get_setting("network.scale", 1)
        return int(8 * block_bytes + node_count * (3e5 + block_bytes / 100))

    def list_blocks(self) -> list[dict[str, Any]]:
        """Omits blocks that had spread before the first fault. A null t95_ms becomes infinity."""
        fault_times = [fault["started_at_ms"] for fault in self.report.get("faults", [])]
        return [
            block | {"t95_ms": math.inf if block["t95_ms"] is None else block["t95_ms"]}
            for block in self.report.get("blocks", [])
            if block["published"]
            and block["published_at_ms"] + (block["t100_ms"] or 3000) >= min(fault_times, default=0)
        ]


class RunProcess:
    def __init__(self, run: Run, arguments: argparse.Namespace, output_directory: Path) -> None:
        self.run = run
        self.output_directory = output_directory / run.name
        self.output_directory.mkdir(parents=True, exist_ok=True)
        (self.output_directory / "report.json").unlink(missing_ok=True)
        command = [arguments.bin_directory / "blockrelay-testnet", arguments.mode]
        command += [run.scenario_path, "--output-dir", self.output_directory, *arguments.option]
        command += [f"--set={override}" for override in run.overrides]
        with (self.output_directory / "output.txt").open("w") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output)

    def read_memory_bytes(self) -> int:
        page_count = int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1])
        self.run.peak_memory_bytes = max(self.run.peak_memory_bytes, page_count * PAGE_BYTES)
        return page_count * PAGE_BYTES

    def stop_process(self) -> None:
        self.process.terminate()
        self.process.wait()

    def collect_result(self) -> None:
        """Keeps only report.json and output.txt: the blocks of many runs would fill the disk."""
        report_path = self.output_directory / "report.json"
        if report_path.exists():
            self.run.report = json.loads(report_path.read_text())
        if self.process.returncode not in (0, 3):
            lines = (self.output_directory / "output.txt").read_text().splitlines()
            self.run.error = f"exit status {self.process.returncode}: {' | '.join(lines[-2:])}"
        for pattern in "blocks/*.txs", "history.jsonl", "report.html":
            for path in self.output_directory.glob(pattern):
                path.unlink()
        times = " ".join(f"{block['t95_ms']:.0f}" for block in self.run.list_blocks())
        print(f"{self.run.name}: t95_ms {times} {self.run.error}", file=sys.stderr, flush=True)


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} must be a positive integer")
    return int(text)


def parse_assignment(text: str) -> str:
    if "=" not in text:
        raise argparse.ArgumentTypeError(f"{text!r} must be KEY=VALUE")
    return text


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--mode", choices=["simulate", "run"], default="simulate")
    parser.add_argument(
        "--first-seed", type=int, default=secrets.randbelow(10**6), help="default: a fresh one"
    )
    parser.add_argument(
        "--set", action="append", default=[], type=parse_assignment, metavar="KEY=VALUE"
    )
    parser.add_argument(
        "--option", action="append", default=[], help="as in --option=--protocol=compact"
    )
    parser.add_argument(
        "--job-count",
        type=parse_positive_integer,
        default=len(os.sched_getaffinity(0)),
        help="simultaneous simulations; runs of processes are always sequential",
    )
    parser.add_argument(
        "--max-memory-gb",
        type=float,
        default=0.75 * os.sysconf("SC_PHYS_PAGES") * PAGE_BYTES / 1e9,
        help="for all simultaneous simulations; a single one may exceed it",
    )
    parser.add_argument("--output-directory", type=Path, help="keeps each report and summary")


def execute_runs(runs: list[Run], arguments: argparse.Namespace) -> None:
    """If the runs outgrow their memory estimates, stops the newest and repeats it later."""
    job_count = arguments.job_count if arguments.mode == "simulate" else 1
    max_bytes = arguments.max_memory_gb * 1e9
    for run in runs:
        run.peak_memory_bytes = run.estimate_memory_bytes()
    pending = sorted(runs, key=lambda run: -run.peak_memory_bytes)
    active: list[RunProcess] = []
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = arguments.output_directory or Path(temporary_directory)
        try:
            while pending or active:
                for run in list(pending):
                    free_bytes = max_bytes - sum(job.run.peak_memory_bytes for job in active)
                    has_capacity = len(active) < job_count and run.peak_memory_bytes <= free_bytes
                    if has_capacity or not active:
                        pending.remove(run)
                        active.append(RunProcess(run, arguments, output_directory))
                time.sleep(POLL_INTERVAL_S)
                for job in [job for job in active if job.process.poll() is not None]:
                    active.remove(job)
                    job.collect_result()
                if sum(job.read_memory_bytes() for job in active) > max_bytes and len(active) > 1:
                    active[-1].stop_process()
                    pending.append(active.pop().run)
        finally:
            for job in active:
                job.stop_process()


def report_errors(runs: list[Run]) -> int:
    """Returns the tool's exit status."""
    for run in runs:
        if run.error:
            print(f"FAILED {run.name} ({' '.join(run.overrides)}): {run.error}")
    return int(any(run.error for run in runs))

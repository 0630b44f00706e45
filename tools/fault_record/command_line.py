"""Arguments and exit status of check_fault_record.py."""

import argparse
import json
import signal
import sys
import tempfile
import traceback
from pathlib import Path
from typing import Any

from .checker import print_report
from .mutation_test import run_mutation_test
from .recording.cluster import Settings
from .recording.faults import FAULT_WEIGHTS
from .recording.run import enter_namespaces, run_recording

RECORD_DESCRIPTION = """Records a run and checks it. Requires root, iproute2, nft and strace.
Each run has its own network and mount namespaces, so runs may be concurrent."""


def add_recording_parser(commands: Any, name: str, workload: str) -> argparse.ArgumentParser:
    parser: argparse.ArgumentParser = commands.add_parser(
        name, help=f"records a run with {workload}", description=RECORD_DESCRIPTION
    )
    parser.add_argument("--bin-directory", type=Path, required=True, help="contains blockrelay")
    parser.add_argument("--output-directory", type=Path, help="gets record.json and the logs")
    parser.add_argument("--seed", type=int, default=1, help="if odd, `record` limits the upload")
    parser.add_argument("--duration-s", type=float, default=60, help="of the load and the faults")
    parser.add_argument(
        "--open-network",
        action="store_true",
        help="puts n3, n5, n7, ... behind NAT, and blocks the UDP of n2 and n5 unless upgrading",
    )
    parser.add_argument(
        "--skip",
        nargs="+",
        default=[],
        choices=["reversal", *FAULT_WEIGHTS],
        metavar="FAULT",
        help="omits these faults: %(choices)s",
    )
    return parser


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    commands = parser.add_subparsers(required=True)
    record = add_recording_parser(commands, "record", "small blocks, decisions and all faults")
    record.set_defaults(run_command=run_record_command)
    record.add_argument("--rate", type=float, default=1, help="multiplies the request rates")
    record.add_argument(
        "--large",
        action="store_true",
        help="makes one block in 25 large (4 MB), which causes early writes",
    )
    chain = add_recording_parser(commands, "chain", "large blocks at a share of the peak rate")
    chain.set_defaults(run_command=run_chain_command)
    chain.add_argument("--block-mb", type=float, default=32, help="the size of a block")
    chain.add_argument("--load-percent", type=float, default=70, help="of the measured peak rate")
    chain.add_argument("--node-count", type=int, default=6, choices=range(4, 33, 2), metavar="EVEN")
    chain.add_argument(
        "--max-backlog-mb",
        type=float,
        default=500,
        help="bounds each disk: producers wait for a node that lags this much, or two blocks",
    )
    chain.add_argument("--uplink-mbps", type=float, help="limits each node's link")
    chain.add_argument("--discovery", action="store_true", help="gives the nodes only a seed")
    chain.add_argument(
        "--previous-bin-directory",
        type=Path,
        help="starts these programs, and upgrades one node after another instead of faults",
    )
    check = commands.add_parser("check", help="checks a saved record")
    check.set_defaults(run_command=run_check_command)
    check.add_argument("record_path", type=Path)
    check.add_argument("--example-count", type=int, default=1, help="for each violated rule")
    mutate = commands.add_parser("mutate", help="shows that each rule fails on a mutated record")
    mutate.set_defaults(run_command=run_mutate_command)
    mutate.add_argument("record_path", type=Path)
    mutate.add_argument("rule_prefixes", nargs="*", help="select the rules; the default is all")
    return parser.parse_args()


def run_record_command(options: argparse.Namespace) -> int:
    return record_run(options, rate=options.rate, has_large_blocks=options.large)


def run_chain_command(options: argparse.Namespace) -> int:
    previous_directory = options.previous_bin_directory
    return record_run(
        options,
        pool_bytes=1 << 30,
        node_count=options.node_count,
        uplink_mbps=options.uplink_mbps,
        has_discovery=options.discovery,
        block_bytes=int(options.block_mb * 1e6),
        max_backlog_bytes=int(options.max_backlog_mb * 1e6),
        load_percent=options.load_percent,
        previous_program=previous_directory and previous_directory.resolve() / "blockrelay",
    )


def record_run(options: argparse.Namespace, **workload_settings: Any) -> int:
    enter_namespaces()
    settings = Settings(
        program=options.bin_directory.resolve() / "blockrelay",
        seed=options.seed,
        duration_s=options.duration_s,
        skipped_faults=frozenset(options.skip),
        is_open_network=options.open_network,
        **workload_settings,
    )
    output_directory = options.output_directory or Path(tempfile.mkdtemp(prefix="record-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    record_path = output_directory / "record.json"
    has_thread_failed = run_recording(settings, record_path)
    if print_report(json.loads(record_path.read_text())):
        return 1
    return 2 if has_thread_failed else 0


def run_check_command(options: argparse.Namespace) -> int:
    return int(print_report(json.loads(options.record_path.read_text()), options.example_count))


def run_mutate_command(options: argparse.Namespace) -> int:
    record = json.loads(options.record_path.read_text())
    return 1 if run_mutation_test(record, tuple(options.rule_prefixes)) else 0


def main(description: str) -> None:
    options = parse_arguments(description)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The exception stops the nodes.
    try:
        sys.exit(options.run_command(options))
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        sys.exit(2)

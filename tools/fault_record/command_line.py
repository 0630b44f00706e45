"""Arguments and exit status of check_fault_record.py."""

import argparse
import json
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from .checker import print_report
from .mutation_test import run_mutation_test
from .recording.cluster import Settings
from .recording.faults import FAULT_WEIGHTS
from .recording.run import enter_namespaces, run_recording

RECORD_DESCRIPTION = """Records a run and checks it. Requires root, unshare, nft and strace.
Each run has its own network and mount namespaces, so runs may be concurrent."""


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="records a run", description=RECORD_DESCRIPTION)
    record.set_defaults(run_command=run_record_command)
    record.add_argument("--bin-directory", type=Path, required=True, help="contains blockrelay")
    record.add_argument("--output-directory", type=Path, help="gets record.json and the logs")
    record.add_argument("--seed", type=int, default=1, help="an odd seed also limits the upload")
    record.add_argument("--duration-s", type=float, default=60, help="of the load and the faults")
    record.add_argument("--rate", type=float, default=1, help="multiplies the request rates")
    record.add_argument(
        "--large",
        action="store_true",
        help="makes one block in 25 large (4 MB), which causes early writes",
    )
    record.add_argument(
        "--skip",
        nargs="+",
        default=[],
        choices=["reversal", *FAULT_WEIGHTS],
        metavar="FAULT",
        help="omits these faults: %(choices)s",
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
    enter_namespaces()
    settings = Settings(
        program=options.bin_directory.resolve() / "blockrelay",
        seed=options.seed,
        duration_s=options.duration_s,
        rate=options.rate,
        has_large_blocks=options.large,
        skipped_faults=frozenset(options.skip),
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

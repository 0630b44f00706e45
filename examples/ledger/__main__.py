"""An example ledger. Its transactions are lines of text, and it counts their executions."""

import argparse
import logging
import math
import queue
import signal
import sqlite3
import sys
import threading
from collections.abc import Callable
from pathlib import Path

from blockrelay_client import RelayClient, RelayError

from .consumer import MissingParentError, consume_blocks
from .early_validation import validate_drafts
from .head import report_head
from .producer import Schedule, produce_blocks
from .store import MAX_TRANSACTION_BYTES, LedgerStore


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="ledger", description=__doc__)
    parser.add_argument("--database", type=Path, required=True, help="the ledger's SQLite file")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("submit", help="add each line of stdin to the pool")
    run = commands.add_parser("run", help="mirror the pool, and produce and consume blocks")
    run.add_argument("--data-dir", type=Path, required=True, help="the relay's data directory")
    run.add_argument("--producer-index", type=int, default=0, help="this ledger's index, from 0")
    run.add_argument("--producer-count", type=int, default=1, help="the number of ledgers")
    run.add_argument("--interval-s", type=float, default=1.0, help="between attempts to produce")
    return parser.parse_args()


def submit_lines(database_path: Path) -> None:
    lines = sys.stdin.buffer.read().splitlines()
    for line_number, line in enumerate(lines, 1):
        if len(line) > MAX_TRANSACTION_BYTES:
            raise ValueError(f"line {line_number} exceeds {MAX_TRANSACTION_BYTES} bytes")
    LedgerStore(database_path).submit_transactions(line for line in lines if line)


def run_until_failure(*tasks: Callable[[], None]) -> None:
    """Runs each task in a thread, and raises the first exception of any of them."""
    errors: queue.SimpleQueue[Exception] = queue.SimpleQueue()

    def run_task(task: Callable[[], None]) -> None:
        try:
            task()
        except Exception as error:
            errors.put(error)

    for task in tasks:
        threading.Thread(target=run_task, args=(task,), daemon=True).start()
    raise errors.get()


def run_ledger(arguments: argparse.Namespace) -> None:
    schedule = Schedule(arguments.producer_index, arguments.producer_count, arguments.interval_s)
    if not 0 <= schedule.producer_index < schedule.producer_count:
        raise ValueError(
            f"--producer-index={schedule.producer_index} is outside [0, {schedule.producer_count})"
        )
    if not 0 < schedule.interval_s < math.inf:
        raise ValueError(f"--interval-s={schedule.interval_s} is not a positive number")
    client = RelayClient(arguments.data_dir)
    # Two connections cannot enable the write-ahead log of a new database concurrently.
    LedgerStore(arguments.database)
    run_until_failure(
        lambda: consume_blocks(client, LedgerStore(arguments.database)),
        lambda: validate_drafts(client, LedgerStore(arguments.database)),
        lambda: report_head(client, LedgerStore(arguments.database), schedule.interval_s),
        lambda: produce_blocks(client, LedgerStore(arguments.database), schedule),
    )


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    # Every state change is atomic, so the ledger needs no shutdown procedure.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    try:
        if arguments.command == "submit":
            submit_lines(arguments.database)
        else:
            run_ledger(arguments)
    except (RelayError, MissingParentError, OSError, ValueError, sqlite3.Error) as error:
        sys.exit(f"ledger: {error}")


if __name__ == "__main__":
    main()

"""Arguments and exit status of check_power_loss.py."""

import argparse
import signal
import subprocess
import sys
from pathlib import Path

from blockrelay_client import RelayError
from local_node import CheckError

from .check import check_nodes
from .cluster import Cluster
from .load import run_load
from .migration import check_migration, copy_nodes, run_migration
from .record import Record


def main(description: str) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("command", choices=["load", "check", "copy", "migrate"])
    parser.add_argument("--bin-directory", type=Path, required=True, help="contains blockrelay")
    parser.add_argument("--data-directory", type=Path, required=True, help="loses power")
    parser.add_argument("--record-directory", type=Path, required=True, help="keeps its power")
    parser.add_argument("--timeout-s", type=float, default=60, help="for the load and each wait")
    parser.add_argument("--seed", type=int, default=1, help="selects the requests of the load")
    parser.add_argument("--pool-log", action="store_true", help="save large blocks by references")
    parser.add_argument("--copy-count", type=int, default=8, help="of the five nodes, for `copy`")
    parser.add_argument("--interval-s", type=float, default=1, help="between starts, for `migrate`")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The exception stops the nodes.
    program = options.bin_directory.resolve() / "blockrelay"
    cluster = Cluster(program, options.data_directory, options.timeout_s, options.pool_log)
    try:
        record = Record(options.record_directory / "record.jsonl")
        if options.command == "load":
            run_load(cluster, record, options.seed)
        elif options.command == "copy":
            copy_nodes(cluster, options.copy_count)
        elif options.command == "migrate":
            run_migration(cluster, record, options.interval_s)
        elif record.migrated_nodes:
            check_migration(cluster, record)
        else:
            check_nodes(cluster, record)
    except (CheckError, OSError, RelayError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("error: interrupted")

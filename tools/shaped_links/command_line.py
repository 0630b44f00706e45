"""Arguments and exit status of measure_shaped_links.py."""

import argparse
import json
import logging
import signal
import subprocess
import sys
from pathlib import Path

from blockrelay_client import RelayError
from local_node import CheckError

from .host import Host, run_host
from .plan import Plan, create_plan
from .report import create_report


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="create the keys and simulate the network")
    run = commands.add_parser("run", help="run one machine's node, and print its result")
    report = commands.add_parser("report", help="print t95 and the uplink estimates")
    for command in prepare, run, report:
        command.add_argument("--plan-directory", type=Path, required=True)
    for command in prepare, run:
        command.add_argument("--bin-directory", type=Path, required=True)
    prepare.add_argument("--seed", type=int, default=1)
    prepare.add_argument("--node-count", type=int, default=20)
    prepare.add_argument("--uplink-mbps", type=float, nargs=2, default=[50, 200], help="a range")
    prepare.add_argument("--downlink-factor", type=float, default=1)
    prepare.add_argument("--burst-bytes", type=int, default=64_000)
    prepare.add_argument("--queue-ms", type=float, default=100)
    prepare.add_argument("--rtt-ms", type=float, required=True, help="between the machines")
    prepare.add_argument("--jitter-ms", type=float, default=0, help="their one-way, ordered jitter")
    prepare.add_argument("--loss-percent", type=float, default=0, help="their loss")
    prepare.add_argument("--block-count", type=int, default=8)
    prepare.add_argument("--block-interval-s", type=float, default=10)
    prepare.add_argument("--block-bytes", type=int, default=32_000_000)
    prepare.add_argument("--transaction-count", type=int, default=150_000)
    run.add_argument("--hosts", required=True, help="names or IPv4 addresses, separated by commas")
    run.add_argument("--index", type=int, required=True, help="of this machine in --hosts")
    run.add_argument("--interface", required=True, help="leads to the other machines")
    run.add_argument("--port", type=int, default=7400, help="the first of two UDP ports")
    run.add_argument("--start-time", type=float, required=True, help="Unix time of the first block")
    report.add_argument("result_paths", type=Path, nargs="+", help="the output of each run")
    return parser.parse_args()


def prepare_plan(options: argparse.Namespace) -> None:
    keys_by_table = {
        "network": [
            "node_count",
            "uplink_mbps",
            "downlink_factor",
            "burst_bytes",
            "queue_ms",
            "rtt_ms",
            "jitter_ms",
            "loss_percent",
        ],
        "workload": ["block_count", "block_interval_s", "block_bytes", "transaction_count"],
    }
    settings = {
        "seed": options.seed,
        **{
            f"{table}.{key}": getattr(options, key)
            for table, keys in keys_by_table.items()
            for key in keys
        },
        "network.jitter_reorders": False,
        "workload.transaction_sizes": "fixed",
        "workload.producer_selection": "uniform",
    }
    create_plan(options.plan_directory, options.bin_directory, settings)


def main(description: str) -> None:
    options = parse_arguments(description)
    logging.disable(logging.WARNING)  # The client would report the end of the node.
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The exception removes the shaper.
    try:
        if options.command == "prepare":
            return prepare_plan(options)
        plan = Plan(options.plan_directory)
        if options.command == "report":
            results = [json.loads(path.read_text()) for path in options.result_paths]
            print(json.dumps(create_report(plan, results)))
        else:
            program = options.bin_directory.resolve() / "blockrelay"
            hosts = options.hosts.split(",")
            host = Host(
                plan,
                program,
                hosts,
                options.index,
                options.interface,
                options.port,
                options.start_time,
            )
            print(json.dumps(run_host(host)))
    except (CheckError, OSError, RelayError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("error: interrupted")

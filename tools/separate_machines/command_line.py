"""Arguments and exit status of measure_machines.py."""

import argparse
import gzip
import json
import logging
import signal
import socket
import subprocess
import sys
from pathlib import Path

from blockrelay_client import RelayError
from local_node import CheckError

from .machine_run import ScheduledBlock, run_machine
from .plan import create_plan, read_plan
from .report import create_report


def parse_blocks(text: str) -> list[ScheduledBlock]:
    blocks = []
    for item in text.split(","):
        repeat_count, transaction_count, fill_s, observation_s = item.split(":")
        block = ScheduledBlock(int(transaction_count), float(fill_s), float(observation_s))
        blocks += [block] * int(repeat_count)
    return blocks


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="create the keys and the graph")
    run = commands.add_parser("run", help="run one machine's node, and write its result")
    report = commands.add_parser("report", help="print each block's phases and usage as JSON")
    for command in prepare, run, report:
        command.add_argument("--plan-directory", type=Path, required=True)
    for command in prepare, run:
        command.add_argument("--bin-directory", type=Path, required=True)
        command.add_argument("--seed", type=int, default=1)
    prepare.add_argument("--node-count", type=int, required=True)
    add_option = run.add_argument
    add_option("--hosts", type=lambda text: text.split(","), required=True, help="NAME,NAME,...")
    add_option("--index", type=int, required=True, help="of this machine in --hosts")
    add_option("--listen-host", default="0.0.0.0")
    add_option("--port", type=int, default=7400, help="the first of two UDP ports")
    add_option("--interface", required=True, help="leads to the other machines")
    add_option("--mbps", type=float, required=True, help="this machine's uplink, for the report")
    add_option("--downlink-mbps", type=float, help="if it differs from --mbps")
    add_option("--background-mbps", type=float, default=0, help="other traffic, in each direction")
    add_option("--site-index", type=int, default=0, help="on a ring of sites, for the report")
    add_option("--data-directory", type=Path, required=True, help="on the disk to measure")
    add_option("--output", type=Path, required=True, help="receives compressed JSON")
    add_option("--start-time", type=float, required=True, help="Unix time of the first FILL_S")
    add_option(
        "--blocks",
        type=parse_blocks,
        required=True,
        help="REPEAT_COUNT:TRANSACTION_COUNT:FILL_S:OBSERVATION_S,...",
    )
    add_option("--miss-percent", type=float, default=5)
    add_option("--busy-thread-count", type=int, default=0, help="at most one on each core")
    add_option("--handles", action="store_true", help="fill the pools and publish by handles")
    add_option("--producer-indexes", type=int, nargs="+", help="default: every machine")
    add_option("--fault", choices=("kill", "pause"), default="kill")
    add_option("--fault-percent", type=float, default=0, help="of the machines, for each block")
    add_option("--fault-offset-s", type=float, default=0.4, help="after the publish call")
    add_option("--fault-duration-s", type=float, default=3)
    report.add_argument(
        "--site-rtt-ms",
        type=float,
        nargs="+",
        required=True,
        help="by distance on the ring, from 0",
    )
    report.add_argument("result_paths", type=Path, nargs="+", help="the output of each run")
    return parser.parse_args()


def run_command(options: argparse.Namespace) -> None:
    if options.command == "prepare":
        program = options.bin_directory / "blockrelay"
        return create_plan(options.plan_directory, program, options.node_count, options.seed)
    plan = read_plan(options.plan_directory)
    if options.command == "report":
        machines = [json.loads(gzip.decompress(path.read_bytes())) for path in options.result_paths]
        return print(json.dumps(create_report(plan, machines, options.site_rtt_ms), indent=1))
    node_count = len(plan.node_ids)
    if len(options.hosts) != node_count or not 0 <= options.index < node_count:
        raise CheckError(
            f"{len(options.hosts)} hosts and index={options.index} do not match {node_count=}"
        )
    if options.interface not in (name for _, name in socket.if_nameindex()):
        raise CheckError(f"interface={options.interface} does not exist")
    options.output.write_bytes(gzip.compress(json.dumps(run_machine(plan, options)).encode()))


def main(description: str) -> None:
    options = parse_arguments(description)
    logging.disable(logging.WARNING)  # The client would report the end of the node.
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Ends the child processes too.
    try:
        run_command(options)
    except (CheckError, OSError, RelayError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("error: interrupted")

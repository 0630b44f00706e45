#!/usr/bin/env python3
"""Sends one block beside a CUBIC upload through a Linux token bucket, for each queue length, and
prints a table of TCP's share and the node's loss. Creates a network namespace as root."""

import argparse
import contextlib
import ctypes
import os
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(REPOSITORY / "clients/python"))

from blockrelay_client import RelayClient  # noqa: E402
from local_node import CheckError, NodeLauncher, wait_until  # noqa: E402
from shaped_links import loopback  # noqa: E402
from shaped_links.host import get_estimated_mbps, read_metric  # noqa: E402
from shaped_links.shaper import run_command  # noqa: E402

RECEIVER_COUNT = 3
TRANSACTION_BYTES = 10_000
# IP bytes per byte of TCP payload, with timestamps.
TCP_OVERHEAD_FACTOR = 1500 / 1448
TIMEOUT_S = 30


def start_nodes(bin_directory: Path, cleanup: contextlib.ExitStack) -> list[RelayClient]:
    """The first node has the shaped uplink, and the others dial only it."""
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    launcher = NodeLauncher(bin_directory / "blockrelay", directory)
    public_key = launcher.create_producer_key()
    options = ["--no-discovery"]
    clients: list[RelayClient] = []
    for index, address in enumerate([loopback.SHAPED_ADDRESS, *RECEIVER_COUNT * ["127.0.0.1"]]):
        launcher.create_node(f"node-{index}")
        node = cleanup.enter_context(
            launcher.launch_node(f"node-{index}", public_key, *options, address=address)
        )
        wait_until(node.has_started, f"node {index} has started", TIMEOUT_S)
        if index == 0:
            options += node.get_peer_options()
        clients.append(RelayClient(node.directory))
    return clients


def count_bytes(producer: RelayClient, receivers: list[RelayClient]) -> tuple[float, float]:
    """Returns what the producer has sent, and what has arrived."""
    received_bytes = sum(read_metric(node, "received_bytes_total") for node in receivers)
    return read_metric(producer, "sent_bytes_total"), received_bytes


def wait_for_block(
    quantifier: Callable[[Iterable[bool]], bool],
    nodes: list[RelayClient],
    block_id: str,
    timeout_s: float,
) -> None:
    wait_until(
        lambda: quantifier(node.get_status()["tip_id"] == block_id for node in nodes),
        f"block {block_id} was delivered",
        timeout_s,
    )


def measure_row(arguments: argparse.Namespace, queue_ms: float) -> str:
    # The receivers' copies together take duration_s at half of the rate.
    block_bytes = arguments.mbps * 125_000 / 2 * arguments.duration_s / RECEIVER_COUNT
    transactions = [
        os.urandom(TRANSACTION_BYTES) for _ in range(round(block_bytes / TRANSACTION_BYTES))
    ]
    timeout_s = TIMEOUT_S + 5 * arguments.duration_s
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(loopback.shape_uplink(arguments.mbps, 8_000, queue_ms))
        producer, *receivers = start_nodes(arguments.bin_directory, cleanup)
        get_tcp_bytes = cleanup.enter_context(loopback.run_cubic_upload())
        time.sleep(arguments.idle_s)
        estimate_ratio = get_estimated_mbps(producer) / arguments.mbps
        block = producer.publish_block(producer.get_status()["tip_id"], transactions)
        start_time, initial_tcp_bytes = time.monotonic(), get_tcp_bytes()
        initial_sent_bytes, initial_received_bytes = count_bytes(producer, receivers)
        wait_for_block(any, receivers, block["block_id"], timeout_s)
        elapsed_s = time.monotonic() - start_time
        tcp_mbps = (get_tcp_bytes() - initial_tcp_bytes) * TCP_OVERHEAD_FACTOR * 8e-6 / elapsed_s
        wait_for_block(all, receivers, block["block_id"], timeout_s)
        time.sleep(1)  # The queue empties.
        sent_bytes, received_bytes = count_bytes(producer, receivers)
    lost_share = 1 - (received_bytes - initial_received_bytes) / (sent_bytes - initial_sent_bytes)
    return (
        f"| {queue_ms:g} | {estimate_ratio:.2f} | {elapsed_s:.1f} "
        f"| {tcp_mbps / arguments.mbps:.0%} | {lost_share:.1%} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/release/bin")
    parser.add_argument("--mbps", type=float, default=50)
    parser.add_argument("--queue-ms", type=float, nargs="+", default=[2, 5, 20, 50, 200])
    parser.add_argument("--idle-s", type=float, default=5, help="of TCP alone, before the block")
    parser.add_argument("--duration-s", type=float, default=15, help="at a share of one half")
    arguments = parser.parse_args()
    if min(arguments.mbps, arguments.idle_s, arguments.duration_s, *arguments.queue_ms) <= 0:
        parser.error("--mbps, --queue-ms, --idle-s and --duration-s must be positive")
    if ctypes.CDLL(None).unshare(loopback.CLONE_NEWNET) != 0:
        sys.exit("error: creating a network namespace requires root")
    run_command("ip link set lo up mtu 1500 gso_max_segs 1")
    print("| Queue, ms | Estimate / rate | Time, s | TCP's share | Loss |\n|" + 5 * " --- |")
    try:
        for queue_ms in arguments.queue_ms:
            print(measure_row(arguments, queue_ms), flush=True)
    except (CheckError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

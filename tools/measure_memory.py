#!/usr/bin/env python3
"""Relays small blocks between two nodes on loopback, and prints their resident memory. Each round
has one fork, one metrics request and one short connection from a new node ID."""

import argparse
import contextlib
import random
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from local_node import CheckError, LocalNode, NodeLauncher, wait_until

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))

from blockrelay_client import RelayClient, RelayError  # noqa: E402

SAMPLE_COUNT = 10
TRANSACTION_COUNT = 20
TRANSACTION_BYTES = 213
TIMEOUT_S = 60


def read_anonymous_kib(node: LocalNode) -> int:
    """Excludes mapped files, such as the program's code."""
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.findall(r"RssAnon:\s*(\d+)", status)[0])


class MemoryWorkload:
    def __init__(self, launcher: NodeLauncher, cleanup: contextlib.ExitStack) -> None:
        self._launcher = launcher
        self._public_key = launcher.create_producer_key()
        self.nodes: list[LocalNode] = []
        for name in ("producer", "receiver"):
            self.nodes.append(self._start_node(name, cleanup))
        self._clients = [RelayClient(node.directory) for node in self.nodes]

    def run_round(self, height_count: int) -> None:
        producer, receiver = self._clients
        tip_id = producer.get_status()["tip_id"]
        self._publish_block(tip_id)
        for _ in range(height_count):
            tip_id = self._publish_block(tip_id)
        block_count = producer.get_status()["held_block_count"]
        wait_until(
            lambda: receiver.get_status()["held_block_count"] == block_count,
            f"the receiver holds {block_count} blocks",
            TIMEOUT_S,
        )
        for client in self._clients:
            client.get_metrics()
        self._connect_new_node()

    def _publish_block(self, parent_id: str) -> str:
        transactions = [random.randbytes(TRANSACTION_BYTES) for _ in range(TRANSACTION_COUNT)]
        return self._clients[0].publish_block(parent_id, transactions)["block_id"]

    def _connect_new_node(self) -> None:
        with contextlib.ExitStack() as cleanup:
            node = self._start_node("temporary", cleanup)
            client = RelayClient(node.directory)
            wait_until(lambda: client.get_status()["peer_count"] > 0, "a connection", TIMEOUT_S)
            node.process.terminate()
            node.process.wait(TIMEOUT_S)
        shutil.rmtree(node.directory)

    def _start_node(self, name: str, cleanup: contextlib.ExitStack) -> LocalNode:
        self._launcher.create_node(name)
        options = [option for peer in self.nodes for option in peer.get_peer_options()]
        node = cleanup.enter_context(self._launcher.launch_node(name, self._public_key, *options))
        wait_until(node.has_started, f"{name} has started", TIMEOUT_S)
        return node


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, required=True, help="contains blockrelay")
    parser.add_argument("--heights-per-round", type=int, default=10)
    parser.add_argument("--rounds-per-sample", type=int, default=200)
    options = parser.parse_args()
    for name in ("heights_per_round", "rounds_per_sample"):
        if (value := getattr(options, name)) < 1:
            parser.error(f"{name}={value} is below 1")
    program = options.bin_directory.resolve() / "blockrelay"
    try:
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            workload = MemoryWorkload(NodeLauncher(program, Path(directory)), cleanup)
            print("height producer_kib receiver_kib")
            for sample_number in range(1, SAMPLE_COUNT + 1):
                for _ in range(options.rounds_per_sample):
                    workload.run_round(options.heights_per_round)
                height = sample_number * options.rounds_per_sample * options.heights_per_round
                print(height, *map(read_anonymous_kib, workload.nodes), flush=True)
    except (CheckError, OSError, RelayError, subprocess.SubprocessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

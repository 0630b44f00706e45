#!/usr/bin/env python3
"""Starts nodes on loopback that know only one seed, and waits for their mesh. Then kills the seed
and a fifth of the nodes, and checks that a block reaches every survivor and that the mesh heals."""

import argparse
import contextlib
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))

from blockrelay_client import RelayClient, RelayError  # noqa: E402
from local_node import CheckError, LocalNode, NodeLauncher  # noqa: E402

MIN_PEER_COUNT = 8
TRANSACTION_COUNT = 2_000
TRANSACTION_BYTES = 213
POLL_INTERVAL_S = 0.1


@dataclass(frozen=True)
class Node(LocalNode):
    node_id: str
    client: RelayClient


class DiscoveryCheck:
    def __init__(
        self, program: Path, directory: Path, timeout_s: float, cleanup: contextlib.ExitStack
    ) -> None:
        self._launcher = NodeLauncher(program, directory)
        self._timeout_s = timeout_s
        self._cleanup = cleanup
        self._start_time = time.monotonic()
        self._public_key = self._launcher.create_producer_key()
        self._nodes: list[Node] = []

    def start_nodes(self, node_count: int) -> None:
        self._start_node()
        self._wait_for_nodes("the seed has started", Node.has_started)
        while len(self._nodes) < node_count:
            self._start_node(*self._nodes[0].get_peer_options())
        self._wait_for_nodes(f"{node_count} nodes have started", Node.has_started)

    def wait_for_mesh(self) -> None:
        node_ids = {node.node_id for node in self._nodes}
        min_peer_count = min(MIN_PEER_COUNT, len(node_ids) - 1)

        def has_enough_peers(node: Node) -> bool:
            peer_ids = {peer["node_id"] for peer in node.client.list_peers()["peers"]}
            return len(peer_ids & node_ids) >= min_peer_count

        description = f"every node has at least {min_peer_count} running peers"
        self._wait_for_nodes(description, has_enough_peers)

    def kill_nodes(self) -> None:
        killed_nodes = [self._nodes[0], *random.sample(self._nodes[1:], len(self._nodes) // 5)]
        for node in killed_nodes:
            node.process.kill()
            self._nodes.remove(node)
        for node in killed_nodes:
            node.process.wait()
        print("killed", *(node.directory.name for node in killed_nodes))

    def relay_block(self) -> None:
        transactions = [random.randbytes(TRANSACTION_BYTES) for _ in range(TRANSACTION_COUNT)]
        producer = random.choice(self._nodes).client
        block = producer.publish_block(producer.get_status()["tip_id"], transactions)
        self._wait_for_nodes(
            f"{len(self._nodes)} nodes have delivered the block",
            lambda node: node.client.get_status()["tip_id"] == block["block_id"],
        )
        for node in self._nodes:
            if node.client.get_block_transactions(block["block_id"]) != transactions:
                raise CheckError(f"{node.directory.name} returned different transactions")

    def _start_node(self, *options: str) -> None:
        name = f"node{len(self._nodes)}"
        node_id = self._launcher.create_node(name)
        node = self._cleanup.enter_context(
            self._launcher.launch_node(name, self._public_key, *options)
        )
        self._nodes.append(Node(node.directory, node.process, node_id, RelayClient(node.directory)))

    def _wait_for_nodes(self, description: str, condition: Callable[[Node], bool]) -> None:
        start_time = time.monotonic()
        while pending_names := [node.directory.name for node in self._nodes if not condition(node)]:
            if time.monotonic() - start_time > self._timeout_s:
                raise CheckError(
                    f"timeout_s={self._timeout_s:g} passed before {description}: {pending_names}"
                )
            time.sleep(POLL_INTERVAL_S)
        print(f"[{time.monotonic() - self._start_time:5.1f} s] {description}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, required=True, help="contains blockrelay")
    parser.add_argument("--node-count", type=int, default=100, help="including the seed")
    parser.add_argument("--timeout-s", type=float, default=60, help="for each step")
    options = parser.parse_args()
    if options.node_count < 3:
        parser.error(f"node_count={options.node_count} is below 3")
    program = options.bin_directory.resolve() / "blockrelay"
    try:
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            check = DiscoveryCheck(program, Path(directory), options.timeout_s, cleanup)
            check.start_nodes(options.node_count)
            check.wait_for_mesh()
            check.kill_nodes()
            check.relay_block()
            check.wait_for_mesh()
    except (CheckError, OSError, RelayError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

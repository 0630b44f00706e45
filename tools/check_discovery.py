#!/usr/bin/env python3
"""Starts nodes on loopback that know only one seed, and waits for their mesh. Then kills the seed
and a fifth of the nodes, and checks that a block reaches every survivor and that the mesh heals.
With --fill-slots, one party then takes every free slot, and a killed node must still rejoin."""

import argparse
import contextlib
import math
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
MAX_PEER_COUNT = 12
MAX_CONFIGURED_PEER_COUNT = 64
INBOUND_SLOT_COUNT = 8
# Nodes free further slots for a while, by closing surplus outbound links.
FILL_DURATION_S = 20
MIN_REJOINED_PEER_COUNT = 3
TRANSACTION_COUNT = 2_000
TRANSACTION_BYTES = 213
POLL_INTERVAL_S = 0.1


@dataclass(frozen=True)
class Node(LocalNode):
    node_id: str
    client: RelayClient

    def list_peer_ids(self) -> set[str]:
        return {peer["node_id"] for peer in self.client.list_peers()["peers"]}


class DiscoveryCheck:
    def __init__(
        self, programs: list[Path], directory: Path, timeout_s: float, cleanup: contextlib.ExitStack
    ) -> None:
        self._launchers = [NodeLauncher(program, directory) for program in programs]
        self._timeout_s = timeout_s
        self._cleanup = cleanup
        self._start_time = time.monotonic()
        self._public_key = self._launchers[0].create_producer_key()
        self._nodes: list[Node] = []
        self._last_killed_name = ""
        self._members_by_target: dict[str, list[Node]] = {}

    def start_nodes(self, node_count: int) -> None:
        self._nodes.append(self._start_node("node0"))
        self._wait_for_nodes("the seed has started", Node.has_started)
        while len(self._nodes) < node_count:
            index, options = len(self._nodes), self._nodes[0].get_peer_options()
            self._nodes.append(
                self._start_node(
                    f"node{index}", *options, program_index=index % len(self._launchers)
                )
            )
        self._wait_for_nodes(f"{node_count} nodes have started", Node.has_started)

    def wait_for_mesh(self) -> None:
        node_ids = {node.node_id for node in self._nodes}
        min_peer_count = min(MIN_PEER_COUNT, len(node_ids) - 1)

        def has_enough_peers(node: Node) -> bool:
            return len(node.list_peer_ids() & node_ids) >= min_peer_count

        description = f"every node has at least {min_peer_count} running peers"
        self._wait_for_nodes(description, has_enough_peers)

    def kill_nodes(self) -> None:
        killed_nodes = [self._nodes[0], *random.sample(self._nodes[1:], len(self._nodes) // 5)]
        for node in killed_nodes:
            node.process.kill()
            self._nodes.remove(node)
        for node in killed_nodes:
            node.process.wait()
        self._last_killed_name = killed_nodes[-1].directory.name
        print("killed", *(node.directory.name for node in killed_nodes))

    def fill_inbound_slots(self) -> None:
        """The party's nodes relay correctly, so nothing marks them for eviction."""
        party_count = math.ceil(len(self._nodes) / MAX_CONFIGURED_PEER_COUNT)
        for party_index in range(party_count):
            members = [
                self._start_node(f"party{party_index}-{index}", "--no-discovery")
                for index in range(INBOUND_SLOT_COUNT)
            ]
            for node in self._nodes[party_index::party_count]:
                self._members_by_target[node.node_id] = members
        end_time = time.monotonic() + FILL_DURATION_S
        self._wait_for_nodes(
            "a party has taken every free inbound slot",
            lambda node: self._fill_node(node) and time.monotonic() >= end_time,
        )

    def restart_killed_node(self) -> None:
        """The node has only its saved address book, and the party keeps taking freed slots."""
        node_ids = {node.node_id for node in self._nodes}
        self._nodes.append(self._start_node(self._last_killed_name))

        def has_rejoined(node: Node) -> bool:
            if node.node_id in node_ids:
                return self._fill_node(node)
            return (
                node.has_started()
                and len(node.list_peer_ids() & node_ids) >= MIN_REJOINED_PEER_COUNT
            )

        self._wait_for_nodes(
            f"a restarted node has {MIN_REJOINED_PEER_COUNT} peers outside the party", has_rejoined
        )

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

    def _fill_node(self, node: Node) -> bool:
        """Returns whether the node is full, and otherwise lets the party dial it."""
        directions = [peer["direction"] for peer in node.client.list_peers()["peers"]]
        if len(directions) >= MAX_PEER_COUNT or directions.count("inbound") >= INBOUND_SLOT_COUNT:
            return True
        for member in filter(Node.has_started, self._members_by_target[node.node_id]):
            member.client.add_peer(node.get_peer_options()[1])
        return False

    def _start_node(self, name: str, *options: str, program_index: int = 0) -> Node:
        launcher = self._launchers[program_index]
        node_id = launcher.create_node(name)
        node = self._cleanup.enter_context(launcher.launch_node(name, self._public_key, *options))
        return Node(node.directory, node.process, node_id, RelayClient(node.directory))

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
    parser.add_argument(
        "--bin-directory",
        type=Path,
        required=True,
        action="append",
        help="contains blockrelay; repeat the option to mix versions",
    )
    parser.add_argument("--fill-slots", action="store_true", help="needs about 100 nodes")
    parser.add_argument("--node-count", type=int, default=100, help="including the seed")
    parser.add_argument("--timeout-s", type=float, default=60, help="for each step")
    options = parser.parse_args()
    if options.node_count < 3:
        parser.error(f"node_count={options.node_count} is below 3")
    programs = [path.resolve() / "blockrelay" for path in options.bin_directory]
    try:
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
            check = DiscoveryCheck(programs, Path(directory), options.timeout_s, cleanup)
            check.start_nodes(options.node_count)
            check.wait_for_mesh()
            check.kill_nodes()
            check.relay_block()
            check.wait_for_mesh()
            if options.fill_slots:
                check.fill_inbound_slots()
                check.restart_killed_node()
                check.relay_block()
    except (CheckError, OSError, RelayError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

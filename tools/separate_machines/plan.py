"""The directory that all machines share: each node's identity and producer key, and the graph."""

import json
import random
from dataclasses import asdict, dataclass
from pathlib import Path

from local_node import NodeLauncher

MIN_PEER_COUNT, MAX_PEER_COUNT = 8, 12


@dataclass(frozen=True)
class Plan:
    """The lists are indexed by node."""

    node_ids: list[str]
    producer_keys: list[str]
    peer_indexes: list[list[int]]


def generate_graph(node_count: int, seed: int) -> list[list[int]]:
    """Links random pairs of the nodes that have a free slot."""
    generator = random.Random(seed)
    slot_counts = [generator.randint(MIN_PEER_COUNT, MAX_PEER_COUNT) for _ in range(node_count)]
    pairs = [(first, second) for second in range(node_count) for first in range(second)]
    generator.shuffle(pairs)
    peer_indexes: list[list[int]] = [[] for _ in range(node_count)]
    for first, second in pairs:
        if all(len(peer_indexes[index]) < slot_counts[index] for index in (first, second)):
            peer_indexes[first].append(second)
            peer_indexes[second].append(first)
    return peer_indexes


def create_plan(directory: Path, program: Path, node_count: int, seed: int) -> None:
    launchers = [NodeLauncher(program, directory / str(index)) for index in range(node_count)]
    for launcher in launchers:
        launcher.directory.mkdir(parents=True)
    plan = Plan(
        node_ids=[launcher.create_node("node") for launcher in launchers],
        producer_keys=[launcher.create_producer_key() for launcher in launchers],
        peer_indexes=generate_graph(node_count, seed),
    )
    (directory / "plan.json").write_text(json.dumps(asdict(plan)))


def read_plan(directory: Path) -> Plan:
    return Plan(**json.loads((directory / "plan.json").read_text()))

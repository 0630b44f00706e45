"""The directory that all machines share: keys, the scenario and the simulator's report."""

import json
import random
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from local_node import NodeLauncher

MISS_SHARE = 0.05


class Plan:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        scenario = tomllib.loads((directory / "scenario.toml").read_text())
        self.seed: int = scenario["seed"]
        self.network: dict[str, Any] = scenario["network"]
        self.workload: dict[str, Any] = scenario["workload"]
        self.simulation = json.loads((directory / "simulation/report.json").read_text())
        self.topology: dict[str, Any] = self.simulation["topology"]
        self.keys: dict[str, Any] = json.loads((directory / "keys.json").read_text())

    def list_peers(self, node_index: int) -> list[int]:
        links = (link[:2] for link in self.topology["links"])
        return [sum(link) - node_index for link in links if node_index in link]

    def generate_block(self, block_index: int, node_index: int) -> tuple[list[bytes], list[bytes]]:
        """Returns a block's transactions and those to add to a node's pool, as the testnet would.

        Half of the misses are common to all nodes, and the producer has half of those.
        """
        count = self.workload["transaction_count"]
        size = self.workload["block_bytes"] // count
        generator = random.Random(f"{self.seed} {block_index}")
        block = [generator.randbytes(size) for _ in range(count)]
        is_producer = node_index == self.simulation["blocks"][block_index]["producer"]
        common_share = MISS_SHARE / (4 if is_producer else 2)
        pool = [item for item in block if generator.random() >= common_share]
        generator.seed(f"{self.seed} {block_index} {node_index}")
        pool = [item for item in pool if is_producer or generator.random() >= MISS_SHARE / 2]
        pool += [generator.randbytes(size) for _ in range(count)]
        generator.shuffle(pool)
        return block, pool


def create_plan(directory: Path, bin_directory: Path, settings: dict[str, Any]) -> None:
    """settings maps dotted scenario keys to their values."""
    directory.mkdir(parents=True)
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text("".join(f"{key} = {json.dumps(settings[key])}\n" for key in settings))
    launcher = NodeLauncher(bin_directory / "blockrelay", directory)
    indexes = range(settings["network.node_count"])
    keys = {
        "producer": launcher.create_producer_key(),
        "node_ids": [launcher.create_node(f"host-{index}") for index in indexes],
    }
    (directory / "keys.json").write_text(json.dumps(keys))
    command = [str(bin_directory / "blockrelay-testnet"), "simulate", str(scenario_path)]
    subprocess.run([*command, "--output-dir", directory / "simulation"], check=True)

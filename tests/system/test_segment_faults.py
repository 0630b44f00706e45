"""Faults must delay a block's segments no more than they would delay the whole block."""

import json
import subprocess
from pathlib import Path

import pytest

from node_process import BIN_DIRECTORY

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
BLOCK_SETTINGS = [
    "workload.block_count=1",
    "workload.block_bytes=128000000",
    "workload.transaction_count=600064",
]


def simulate_blocks(directory, scenario, settings):
    command = [BIN_DIRECTORY / "blockrelay-testnet", "simulate", SCENARIO_DIRECTORY / scenario]
    command += ["--fidelity=modelled", f"--output-dir={directory}"]
    command += [f"--set={setting}" for setting in BLOCK_SETTINGS + settings]
    assert subprocess.run(command, check=False).returncode in (0, 3)
    for path in directory.glob("blocks/*.txs"):
        path.unlink()
    return json.loads((directory / "report.json").read_text())["blocks"]


@pytest.mark.parametrize(("fault", "max_t95_ms"), [("crash", 1_600), ("withhold", 1_700)])
def test_fault_delays_segments_no_more_than_a_whole_block(tmp_path, fault, max_t95_ms):
    (block,) = simulate_blocks(tmp_path, f"targets/{fault}.toml", ["network.node_count=80"])
    assert block["t95_ms"] < max_t95_ms


def test_first_of_two_lists_is_as_fast_as_a_single_one(tmp_path):
    blocks = simulate_blocks(tmp_path, "targets/fork.toml", ["network.node_count=40"])
    first, second = sorted(block["t95_ms"] / block["limit_ms"] for block in blocks)
    assert first < 1.4
    assert second < 2


def test_crash_beside_a_competitor_stays_within_twice_the_limit(tmp_path):
    settings = ["network.node_count=40", "fork.0.block=0", "fault.0.block=0"]
    blocks = simulate_blocks(tmp_path, "capacity-faults.toml", [*settings, "fault.0.offset_ms=600"])
    assert len(blocks) == 2
    for block in blocks:
        assert block["t95_ms"] < 2 * block["limit_ms"]

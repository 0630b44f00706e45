"""A crash must delay a block's segments once, instead of each of them."""

import json
import subprocess
from pathlib import Path

import pytest

from node_process import BIN_DIRECTORY

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios/targets/crash.toml"
SETTINGS = [
    "network.node_count=80",
    "workload.block_count=1",
    "workload.block_bytes=128000000",
    "workload.transaction_count=600064",
]


@pytest.fixture(scope="module")
def t95_ms(tmp_path_factory):
    directory = tmp_path_factory.mktemp("crash")
    command = [BIN_DIRECTORY / "blockrelay-testnet", "simulate", SCENARIO_PATH]
    command += ["--fidelity=modelled", f"--output-dir={directory}"]
    subprocess.run(command + [f"--set={setting}" for setting in SETTINGS], check=False)
    (block,) = json.loads((directory / "report.json").read_text())["blocks"]
    return block["t95_ms"]


def test_later_segments_do_not_stall_again(t95_ms):
    assert t95_ms < 2_700


@pytest.mark.xfail(strict=True, reason="journal/segments.md: a whole block takes 1.44 s")
def test_crash_delays_segments_no_more_than_a_whole_block(t95_ms):
    assert t95_ms < 1_600

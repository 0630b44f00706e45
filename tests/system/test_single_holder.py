"""Nodes with empty pools must share the work of fetching from one slow holder."""

import json
import subprocess
from pathlib import Path

from node_process import BIN_DIRECTORY

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios/promise-check/single-holder.toml"


def test_single_holder_supplies_restarted_peers(tmp_path):
    program = BIN_DIRECTORY / "blockrelay-testnet"
    subprocess.run([program, "simulate", SCENARIO_PATH, "--output-dir", tmp_path], check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["violations"] == []
    assert report["faults"][0]["recovery_ms"] is not None

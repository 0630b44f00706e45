"""Runs tools/check_discovery.py on a small network."""

import subprocess
import sys

from node_process import BIN_DIRECTORY, REPOSITORY


def test_mesh_from_one_seed_relays_after_the_seed_is_killed():
    command = [sys.executable, REPOSITORY / "tools/check_discovery.py", "--node-count", "8"]
    output = subprocess.check_output([*command, "--bin-directory", BIN_DIRECTORY], text=True)
    assert "every node has at least 7 running peers" in output
    assert "6 nodes have delivered the block" in output

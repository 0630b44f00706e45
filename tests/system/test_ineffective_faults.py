"""A fault that cannot have an effect fails the testnet's run."""

import subprocess

import pytest

from node_process import BIN_DIRECTORY

SCENARIO = """
network = {node_count = 3, peer_count = 2, scale = 1024}
workload = {block_count = 1, producer_count = 1}

[[fault]]
block = 0
"""


@pytest.mark.parametrize(
    ("kind", "settings", "reason"),
    [
        ("partition", "node_count = 1\nduration_s = 0", "its duration_s is 0"),
        ("pause", "node_count = 1\nduration_s = 0", "its duration_s is 0"),
        (
            "partition",
            "selection = 'producer'\nnode_count = 3\nduration_s = 1",
            "it selected every node",
        ),
    ],
)
def test_ineffective_fault_fails_the_run(tmp_path, kind, settings, reason):
    path = tmp_path / "scenario.toml"
    path.write_text(f"{SCENARIO}kind = '{kind}'\n{settings}\n")
    command = [
        BIN_DIRECTORY / "blockrelay-testnet",
        "simulate",
        path,
        "--output-dir",
        tmp_path / "output",
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert f"({kind}) did not take effect: {reason}" in result.stdout + result.stderr
    assert result.returncode == 2

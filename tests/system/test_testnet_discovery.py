"""Both modes of the testnet on a network that forms itself behind NATs."""

import json
import subprocess
import sys

import pytest

from node_process import BIN_DIRECTORY, REPOSITORY

SCENARIO = """
seed = 3

[network]
node_count = 16
topology = "discovery"
rtt_model = "cities"
rtt_ms = [20, 60]
unreachable_percent = 70
unfiltered_nat_percent = 20
formation_s = 8
scale = 8

[workload]
block_count = 2
block_bytes = 2_000_000
transaction_count = 10_000
block_interval_s = 4
producer_count = 2
"""


def run_testnet(directory, mode, *overrides):
    (directory / "scenario.toml").write_text(SCENARIO)
    command = [BIN_DIRECTORY / "blockrelay-testnet", mode, directory / "scenario.toml"]
    command += ["--output-dir", directory, *(f"--set={override}" for override in overrides)]
    return subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)


def read_report(directory):
    return json.loads((directory / "report.json").read_text())


def read_successful_report(directory, mode, result):
    if "needs root or user namespaces" in result.stderr:
        pytest.skip("the host has no user namespaces")
    # Status 3 only means that the host was too slow for promise 5.
    assert result.returncode in ((0, 3) if mode == "run" else (0,)), result.stdout + result.stderr
    return read_report(directory)


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_every_node_gets_every_block_under_churn(tmp_path, mode):
    churn = "percent_per_minute=250", "downtime_s=1", "rebinding_percent_per_minute=200"
    result = run_testnet(tmp_path, mode, *(f"churn.{setting}" for setting in churn))
    report = read_successful_report(tmp_path, mode, result)
    assert {fault["kind"] for fault in report["faults"]} == {"kill", "wipe"}
    assert report["summary"]["seed_handshakes_per_s"] > 0
    for block in report["blocks"]:
        assert None not in block["held_ms"]
        assert block["isolated_count"] == 0
        assert {"public", "nat"} <= block["t95_ms_by_class"].keys()
        assert block["peer_counts"]["cone"]["minimum"] > 0


@pytest.mark.parametrize("mode", ["simulate", "run"])
def test_nodes_without_udp_get_every_block_despite_loss(tmp_path, mode):
    result = run_testnet(tmp_path, mode, "network.udp_blocked_percent=30", "network.loss_percent=1")
    for block in read_successful_report(tmp_path, mode, result)["blocks"]:
        assert None not in block["held_ms"]
        assert block["peer_counts"]["udp_blocked"]["minimum"] > 0
        assert block["t95_ms_by_class"]["tcp"] > 0


def test_several_emulator_threads_carry_udp_and_tcp(tmp_path):
    """At scale 1, the uplinks require several threads, which a host with three cores allows."""
    result = run_testnet(tmp_path, "run", "network.udp_blocked_percent=30", "network.scale=1")
    for block in read_successful_report(tmp_path, "run", result)["blocks"]:
        assert None not in block["held_ms"]
        assert block["peer_counts"]["udp_blocked"]["minimum"] > 0


def test_history_checker_accepts_a_correct_run(tmp_path):
    read_successful_report(tmp_path, "simulate", run_testnet(tmp_path, "simulate"))
    command = [sys.executable, REPOSITORY / "tools/check_history.py", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 0, result.stdout


def test_isolated_nodes_count_against_t95(tmp_path):
    """The seed has 24 slots, and no other node can be dialled."""
    settings = "unreachable_percent=100", "symmetric_nat_percent=100", "unfiltered_nat_percent=0"
    overrides = [f"network.{setting}" for setting in (*settings, "node_count=32")]
    assert run_testnet(tmp_path, "simulate", *overrides).returncode == 3
    report = read_report(tmp_path)
    assert report["violations"] == []
    for block in report["blocks"]:
        assert block["isolated_count"] == block["held_ms"].count(None) > 0
        assert block["t95_ms"] is None
        assert block["t95_ms_by_class"]["symmetric_nat"] is None
        assert block["t95_ms_by_class"]["public"] < 3000


@pytest.mark.parametrize(
    ("override", "expected_text"),
    [
        ("network.peer_count=4", "peer_count"),
        ("network.topology=random", "requires topology"),
        ("network.symmetric_nat_percent=90", "exceed 100"),
    ],
)
def test_contradictory_keys_are_refused(tmp_path, override, expected_text):
    result = run_testnet(tmp_path, "simulate", override)
    assert result.returncode == 2
    assert expected_text in result.stderr

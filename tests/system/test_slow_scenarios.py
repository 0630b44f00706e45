"""Simulated conditions under which every block arrives, but may be too late."""

import json
import subprocess

import pytest

from node_process import BIN_DIRECTORY, REPOSITORY


def simulate_scenario(name, output_directory, *overrides, directory="known-issues"):
    """Raises an error other than AssertionError unless promises 1 to 4 hold."""
    command = [BIN_DIRECTORY / "blockrelay-testnet", "simulate", "--output-dir", output_directory]
    command += [REPOSITORY / f"scenarios/{directory}/{name}.toml", "--fidelity=modelled"]
    command += [f"--set={override}" for override in overrides]
    result = subprocess.run([*command, "--observation-timeout-s=300"], timeout=600)
    # Status 3 means that only promise 5 was missed.
    if result.returncode != 3:
        result.check_returncode()
    return json.loads((output_directory / "report.json").read_text())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the links carry too many bytes")
@pytest.mark.parametrize("name", ["empty-pools-symmetric-links", "unknown-transactions"])
def test_t95_is_within_three_seconds(tmp_path, name):
    [block] = simulate_scenario(name, tmp_path)["blocks"]
    if block["t95_ms"] > 1.3 * block["limit_ms"]:
        pytest.fail(f"t95_ms={block['t95_ms']} exceeds 1.3 times limit_ms={block['limit_ms']}")
    assert block["t95_ms"] <= 3000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nodes share only whole chunks")
def test_peers_of_a_slow_sole_holder_recover_at_a_third_of_its_rate(tmp_path):
    [fault] = simulate_scenario("slow-sole-holder", tmp_path)["faults"]
    assert fault["catch_up_rate_percent"] >= 33


def test_chain_below_the_series_threshold_builds_no_backlog(tmp_path):
    blocks = simulate_scenario("dense-chain", tmp_path, directory="overload")["blocks"]
    assert max(block["t95_ms"] for block in blocks) <= 3000


def test_chain_beside_withholding_nodes_drains_its_backlog(tmp_path):
    overrides = ["workload.block_interval_s=0.5", "workload.block_count=20"]
    overrides += ["fault.0.kind=withhold", "fault.0.node_percent=20", "fault.0.block=3"]
    blocks = simulate_scenario("dense-chain", tmp_path, *overrides, directory="overload")["blocks"]
    assert max(block["t95_ms"] for block in blocks[-3:]) <= 2000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="faulty roots are tried again")
def test_chain_beside_a_third_of_withholding_nodes_stays_within_three_seconds(tmp_path):
    overrides = ["workload.block_interval_s=0.8", "workload.block_count=10"]
    overrides += ["fault.0.kind=withhold", "fault.0.node_percent=33", "fault.0.block=3"]
    blocks = simulate_scenario("dense-chain", tmp_path, *overrides, directory="overload")["blocks"]
    assert max(block["t95_ms"] for block in blocks) <= 3000


def test_large_draft_just_before_the_publish_call_delays_no_block(tmp_path):
    overrides = ["network.node_count=12", "workload.block_interval_s=0.6"]
    overrides += ["workload.block_bytes=200_000_000", "workload.transaction_count=100_000"]
    [block] = simulate_scenario("draft-partial", tmp_path, *overrides, directory="targets")[
        "blocks"
    ]
    assert block["t95_ms"] <= 1.3 * block["limit_ms"]
    assert block["stream_only_count"] == block["traced_count"]


def test_burst_of_small_blocks_requests_no_whole_bodies(tmp_path):
    last_block = simulate_scenario("burst-of-small-blocks", tmp_path)["blocks"][-1]
    assert last_block["t95_ms"] <= 11 * last_block["limit_ms"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every stream has a fixed cost")
def test_burst_of_small_blocks_takes_at_most_twice_its_limit(tmp_path):
    last_block = simulate_scenario("burst-of-small-blocks", tmp_path)["blocks"][-1]
    assert last_block["t95_ms"] <= 2 * last_block["limit_ms"]

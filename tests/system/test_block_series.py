"""A simulated chain whose blocks keep the producer's uplink busy."""

import json
import statistics
import subprocess

from node_process import BIN_DIRECTORY, REPOSITORY


def test_root_of_many_stripes_delays_no_block(tmp_path):
    # With this seed, a root exceeds its share of the producer's uplink until its credit is spent.
    settings = ["seed=921", "network.scale=4"]
    settings += ["workload.block_count=36", "workload.block_interval_s=0.21"]
    command = [BIN_DIRECTORY / "blockrelay-testnet", "simulate", "--output-dir", tmp_path]
    command += [REPOSITORY / "scenarios/overload/sustained.toml", "--fidelity=modelled"]
    for setting in settings:
        command += ["--set", setting]
    subprocess.run(command, check=True, timeout=600)

    blocks = json.loads((tmp_path / "report.json").read_text())["blocks"]
    times_ms = [block["t95_ms"] for block in blocks]
    assert max(times_ms) < 1.5 * statistics.median(times_ms), times_ms

"""Runs the checker on real networks in which one node breaks one promise (see broken_node.py)."""

import json
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from node_process import PROGRAM, REPOSITORY

SCENARIO = """
[network]
node_count = 4
rtt_ms = [20, 40]

[workload]
block_count = 2
block_interval_s = 0.5
block_bytes = 20_000
transaction_count = 100
producer_count = 1
"""

# The producer restarts inside a partition, so it cannot fetch deleted blocks before they are read.
ISOLATED_RESTART = """
[[fault]]
kind = "partition"
selection = "producer"
node_percent = 25
block = 1
offset_ms = 100

[[fault]]
kind = "kill"
selection = "producer"
node_percent = 25
block = 1
offset_ms = 200
duration_s = 0.5
"""

FAULTS_BY_DEFECT = {
    "none": ISOLATED_RESTART,
    "delete_blocks": ISOLATED_RESTART,
    "refuse_blocks": "",
    "alter_bytes": "",
    "reorder_deliveries": "",
    "delay_events": "",
}


def install_programs(directory, defect):
    shutil.copy(PROGRAM.with_name("blockrelay-testnet"), directory)
    wrapper = [sys.executable, str(Path(__file__).with_name("broken_node.py")), defect]
    program = shlex.quote(str(PROGRAM))
    replacement = directory / "blockrelay"  # The testnet starts the program in its own directory.
    replacement.write_text(
        f'#!/bin/sh\n[ "$1" = run ] && exec {shlex.join(wrapper)} {program} "$@"\n'
        f'exec {program} "$@"\n'
    )
    replacement.chmod(0o700)


def run_and_check(directory, defect):
    """Returns the checker's exit code and violations."""
    testnet = directory / "blockrelay-testnet"
    scenario, output_directory = directory / "scenario.toml", directory / "output"
    scenario.write_text(SCENARIO + FAULTS_BY_DEFECT[defect])
    command = [testnet, "run", scenario, "--output-dir", output_directory]
    assert subprocess.run(command, timeout=300).returncode in (0, 1, 3)
    command = [sys.executable, REPOSITORY / "tools/check_history.py", "--json", output_directory]
    result = subprocess.run(command, stdout=subprocess.PIPE, timeout=60)
    return result.returncode, json.loads(result.stdout)["violations"]


def omit_late_blocks(violations):
    """A loaded host can make any block late."""
    return [item for item in violations if item["rule"] != "late-block"]


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """Maps each defect to a future of run_and_check. The runs overlap, as they are mostly idle."""
    directories = {defect: tmp_path_factory.mktemp(defect) for defect in FAULTS_BY_DEFECT}
    for defect, directory in directories.items():  # A concurrent fork would cause ETXTBSY.
        install_programs(directory, defect)
    with ThreadPoolExecutor(max_workers=4) as executor:
        yield {
            defect: executor.submit(run_and_check, directory, defect)
            for defect, directory in directories.items()
        }


def test_accepts_an_unaltered_proxy_and_a_correct_restart(runs):
    _, violations = runs["none"].result()
    assert omit_late_blocks(violations) == []


@pytest.mark.parametrize(
    ("defect", "guarantee", "rule"),
    [
        ("alter_bytes", "promise 1", "wrong-contents"),
        ("delete_blocks", "promise 2", "lost-block"),
        ("reorder_deliveries", "promise 3", "delivery-before-parent"),
        ("refuse_blocks", "promise 4", "missing-block"),
    ],
)
def test_detects_the_broken_promise(runs, defect, guarantee, rule):
    exit_code, violations = runs[defect].result()
    violations = omit_late_blocks(violations)
    assert {(item["guarantee"], item["rule"]) for item in violations} == {(guarantee, rule)}
    assert len({item["node"] for item in violations}) == 1
    assert exit_code == 1


def test_detects_late_held_events(runs):
    exit_code, violations = runs["delay_events"].result()
    assert [item["rule"] for item in violations] == ["late-block"] * 2
    assert exit_code == 3

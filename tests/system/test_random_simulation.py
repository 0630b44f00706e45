"""Checks the histories of random simulations with the independent checker."""

import json
import subprocess

import pytest

from history_checker.command_line import main
from history_checker.records import RECORD_TYPES
from node_process import BIN_DIRECTORY, REPOSITORY

# Even seeds include a life cycle, and odd ones long faults.
SEEDS = (1, 2, 4, 6)
DRAFT_RECORD_TYPES = {"draft_create", "draft_append", "draft_delete"}
# Status 3 only means that a random network was too slow for promise 5.
SAFE_EXIT_STATUSES = (0, 3)

pytestmark = pytest.mark.xdist_group("random_simulation")


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("simulations")
    for seed in SEEDS:
        command = [BIN_DIRECTORY / "blockrelay-testnet", "simulate-random", "--seed-count", "1"]
        command += ["--first-seed", str(seed), "--output-dir", directory]
        subprocess.run(command, check=True, timeout=600)
    return directory


def read_records(directory):
    return [json.loads(line) for line in (directory / "history.jsonl").read_text().splitlines()]


@pytest.mark.parametrize("seed", SEEDS)
def test_history_has_no_violation(output_directory, seed):
    for subdirectory in ".", "long-faults" if seed % 2 else "life-cycle":
        assert main([str(output_directory / f"seed-{seed}" / subdirectory)]) in SAFE_EXIT_STATUSES


def test_drafts_are_recorded_and_checked(tmp_path):
    command = [BIN_DIRECTORY / "blockrelay-testnet", "simulate", "--output-dir", tmp_path]
    command += [REPOSITORY / "scenarios/default.toml", "--set=network={node_count=6,scale=32}"]
    command += ["--set=workload={block_count=2,draft_lead_s=0.5,drafting_producer_count=2}"]
    subprocess.run(command, check=True, timeout=600)
    assert {record["type"] for record in read_records(tmp_path)} >= DRAFT_RECORD_TYPES
    assert main([str(tmp_path)]) == 0


def test_life_cycles_contain_every_operation(output_directory):
    directories = output_directory.glob("seed-*/life-cycle")
    records = [record for directory in directories for record in read_records(directory)]
    absent_types = set(RECORD_TYPES) - {record["type"] for record in records}
    assert absent_types == {"readiness", *DRAFT_RECORD_TYPES}
    assert any("checkpoint_id" in record for record in records)
    assert all(record["signature"] for record in records if record["type"] == "publish_request")
    outcomes = {(record["type"], record.get("status")) for record in records}
    assert {("read", 200), ("read", 410), ("prune", 200), ("set_producers", 200)} <= outcomes


@pytest.mark.parametrize(
    ("omitted_type", "expected_rule"),
    [
        ("prune", "lost-block"),
        ("set_producers", "unauthorized-producer"),
        ("pool_remove", "wrong-pool-count"),
    ],
)
def test_checker_detects_unrecorded_requests(output_directory, capsys, omitted_type, expected_rule):
    rules = set()
    for directory in output_directory.glob("seed-*/life-cycle"):
        records = [record for record in read_records(directory) if record["type"] != omitted_type]
        path = directory / f"without-{omitted_type}.jsonl"
        path.write_text("\n".join(map(json.dumps, records)))
        main([str(path), "--json"])
        rules |= {item["rule"] for item in json.loads(capsys.readouterr().out)["violations"]}
    assert expected_rule in rules

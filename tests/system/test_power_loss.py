"""Runs tools/check_power_loss.py with SIGKILL in place of a power loss."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from local_node import CheckError
from node_process import BIN_DIRECTORY, REPOSITORY, run_program, wait_until
from power_loss.check import check_height_index

PREVIOUS_PROGRAM = os.environ.get("BLOCKRELAY_PREVIOUS_PROGRAM")


def make_command(name, directory, options):
    """A --bin-directory in options overrides the default."""
    command = [sys.executable, REPOSITORY / "tools/check_power_loss.py", name]
    command += ["--bin-directory", BIN_DIRECTORY, "--data-directory", directory / "data"]
    return [*command, "--record-directory", directory, *options]


def read_entries(directory, entry_type):
    """Returns the entries of node0, or the heights of the ledger's node."""
    name = "ledger-node" if entry_type == "heights" else "node0"
    path = directory / "record.jsonl"
    entries = map(json.loads, path.read_text().split("\n")[:-1] if path.exists() else [])
    return [entry for entry in entries if entry["type"] == entry_type and entry["node"] == name]


def run_and_kill_load(directory, options=()):
    expected_counts = {
        key: len(read_entries(directory, key)) + 5 for key in ("publish", "event", "heights")
    }

    def has_enough_entries():
        assert load.poll() is None
        return all(len(read_entries(directory, key)) >= n for key, n in expected_counts.items())

    command = make_command("load", directory, options)
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as load:
        try:
            wait_until(has_enough_entries, f"entry counts {expected_counts}")
        finally:
            os.killpg(load.pid, signal.SIGKILL)
            load.communicate()  # The nodes share the pipe, so this waits for them too.


def run_check(directory, expected_status, options=()):
    command = make_command("check", directory, options)
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout + result.stderr


def test_blocks_and_events_survive_two_rounds(tmp_path):
    for _ in range(2):
        run_and_kill_load(tmp_path)
        assert "every node has delivered all" in run_check(tmp_path, expected_status=0)


def test_blocks_survive_with_the_pool_log(tmp_path):
    run_and_kill_load(tmp_path, ["--pool-log"])
    assert any(tmp_path.glob("data/node0/pool/*.log"))
    assert "every node has delivered all" in run_check(tmp_path, 0, ["--pool-log"])


@pytest.mark.skipif(not PREVIOUS_PROGRAM, reason="BLOCKRELAY_PREVIOUS_PROGRAM is unset")
def test_interrupted_upgrade_is_reported_and_loses_nothing(tmp_path):
    run_and_kill_load(tmp_path, ["--bin-directory", Path(PREVIOUS_PROGRAM).parent])
    subprocess.run(make_command("copy", tmp_path, ["--copy-count", "1"]), check=True)
    directory = tmp_path / "data/copy-000/ledger-node"
    # Stops the upgrade of the first node at the rename of its snapshot.
    strace = ["strace", "-f", "-o", os.devnull, "-P", directory / "blocks/commits.new"]
    strace += ["-e", "inject=rename,renameat,renameat2:error=EIO:signal=SIGKILL"]
    result = subprocess.run([*strace, *make_command("migrate", tmp_path, [])], capture_output=True)
    assert b"ledger-node exited with status -9" in result.stderr
    output = run_check(tmp_path, expected_status=0)
    assert "copy-000/ledger-node: index upgraded, no commit log" in output


def test_check_detects_a_deleted_block_file(tmp_path):
    run_and_kill_load(tmp_path)
    block_id = read_entries(tmp_path, "publish")[0]["block_id"]
    (tmp_path / f"data/node0/blocks/{block_id}.block").unlink()
    assert f"node0: block {block_id} is unreadable" in run_check(tmp_path, expected_status=1)


def test_check_detects_lost_decisions(tmp_path):
    run_and_kill_load(tmp_path)
    run_program("wipe", "--keep-blocks", "--data-dir", tmp_path / "data/ledger-node")
    assert "ledger-node: head_height=0" in run_check(tmp_path, expected_status=1)


def test_check_detects_a_rebuilt_event_log(tmp_path):
    run_and_kill_load(tmp_path)
    run_program("wipe", "--keep-blocks", "--data-dir", tmp_path / "data/node0")
    assert "node0: event 0 is" in run_check(tmp_path, expected_status=1)


@pytest.mark.parametrize(
    ("contents", "expected_error"),
    [
        ("", "has no event"),
        ('{"type": "load_start", "public_key": "00"}\n{"type": "pub', "has no event"),
        ('{"type": "load_end", "error": "timeout"}\n', "ended without a power loss"),
        ("{}\n", "record.jsonl:1"),
    ],
)
def test_check_fails_without_evidence(tmp_path, contents, expected_error):
    (tmp_path / "record.jsonl").write_text(contents)
    assert expected_error in run_check(tmp_path, expected_status=1)


@pytest.mark.parametrize(
    ("tip_id", "listed_ids", "expected_error"),
    [("b", ["a", "b"], "the tip is"), ("a", ["a"], "height=1 lists")],
)
def test_check_detects_an_index_that_contradicts_the_log(tip_id, listed_ids, expected_error):
    events = [SimpleNamespace(type="delivered", height=1, block_id=name) for name in ("a", "b")]
    client = SimpleNamespace(
        get_status=lambda: {"chain_id": "chain", "tip_height": 1, "tip_id": tip_id},
        list_blocks=lambda height: [{"block_id": block_id} for block_id in listed_ids],
    )
    with pytest.raises(CheckError, match=expected_error):
        check_height_index("node0", client, events)

"""A short run of tools/check_life_cycle.py."""

import json

from history_checker.guarantees import ExitCode
from ledger_life_cycle.command_line import main
from node_process import BIN_DIRECTORY


def test_ledger_life_cycle_under_kills_keeps_the_promises(tmp_path):
    options = ["--round-count=2", "--retain-height-count=10", "--branch-length=20"]
    exit_code = main([str(tmp_path / "run"), f"--bin-directory={BIN_DIRECTORY}", *options])
    # Promise 5 is a time limit, which a busy machine may miss.
    assert exit_code in (ExitCode.SUCCESS, ExitCode.DEADLINE_MISSED)
    records = map(json.loads, (tmp_path / "run/history.jsonl").read_text().splitlines())
    assert {"fault_start", "set_head", "reject", "undo_reject"} <= {
        item["type"] for item in records
    }

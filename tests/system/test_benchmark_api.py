import subprocess
import sys

from node_process import BIN_DIRECTORY, REPOSITORY


def list_operations(tool_name):
    command = [sys.executable, REPOSITORY / "tools" / tool_name, "--size-factors", "0.002"]
    output = subprocess.check_output([*command, "--bin-directory", BIN_DIRECTORY], text=True)
    return {line.split(" | ")[1] for line in output.splitlines()[2:]}


def test_command_benchmark_reports_every_decision():
    assert {"import", "reject", "prune", "prune --undo"} <= list_operations("benchmark_commands.py")


def test_benchmark_reports_every_operation():
    operations = list_operations("benchmark_api.py")
    assert len(operations) == 16
    assert {"insert, sequential", "publish", "read from disk", "event replay"} <= operations


def test_handle_benchmark_reports_both_formats_and_clients():
    assert len(list_operations("benchmark_handles.py")) == 11


def test_python_ledger_benchmark_reports_every_stage():
    command = [sys.executable, REPOSITORY / "tools/benchmark_python_ledger.py"]
    options = ["--transaction-count=600", "--slice-interval-s=0", "--bin-directory", BIN_DIRECTORY]
    output = subprocess.check_output([*command, *options], text=True)
    assert [line.split(":")[0] for line in output.splitlines()] == ["held", "resolved", "validated"]

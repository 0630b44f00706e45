import subprocess
import sys

from node_process import BIN_DIRECTORY, REPOSITORY


def test_benchmark_reports_every_operation():
    command = [sys.executable, REPOSITORY / "tools/benchmark_api.py", "--size-factors", "0.002"]
    output = subprocess.check_output([*command, "--bin-directory", BIN_DIRECTORY], text=True)
    operations = {line.split(" | ")[1] for line in output.splitlines()[2:]}
    assert len(operations) == 13
    assert {"insert, sequential", "publish", "read from disk", "event replay"} <= operations

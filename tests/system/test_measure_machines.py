"""tools/measure_machines.py, with one loopback address for each machine."""

import contextlib
import json
import os
import subprocess
import sys
import time

import pytest

from node_process import BIN_DIRECTORY, LISTEN_HOST, REPOSITORY, TIMEOUT_S

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a negative niceness requires root")


@pytest.mark.parametrize("publish_options", [[], ["--handles"]])
def test_reports_the_phases_of_each_block(tmp_path, publish_options):
    tool = [sys.executable, REPOSITORY / "tools/measure_machines.py"]
    plan_options = ["--plan-directory", tmp_path / "plan"]
    options = [*plan_options, "--bin-directory", BIN_DIRECTORY]
    subprocess.run([*tool, "prepare", *options, "--node-count=3"], check=True, timeout=TIMEOUT_S)

    _, second_byte, low_bytes = LISTEN_HOST.split(".", 2)
    hosts = [f"127.{int(second_byte) + 64 * step}.{low_bytes}" for step in range(3)]
    options += [f"--hosts={','.join(hosts)}", "--interface=lo", "--mbps=100", *publish_options]
    options += [f"--data-directory={tmp_path}", "--blocks=2:5000:2:2", "--busy-thread-count=1"]
    options += [f"--start-time={time.time() + 8}"]
    result_paths = [tmp_path / f"{host}.json.gz" for host in hosts]
    with contextlib.ExitStack() as cleanup:
        processes = []
        for index, (host, path) in enumerate(zip(hosts, result_paths, strict=True)):
            own_options = [f"--index={index}", f"--listen-host={host}", f"--output={path}"]
            process = subprocess.Popen([*tool, "run", *options, *own_options])
            processes.append(cleanup.enter_context(process))
            cleanup.callback(process.terminate)
        assert [process.wait(TIMEOUT_S) for process in processes] == [0, 0, 0]

    command = [*tool, "report", *plan_options, "--site-rtt-ms=20", *result_paths]
    first, second = json.loads(subprocess.check_output(command))["blocks"]
    for block in first, second:
        assert block["correct_count"] == 3
        assert 0 < block["first_header_ms"] < block["t95_ms"] == block["phases_ms"]["held"][-1]
        # 10 ms of delay, and about 71 kB of IDs and misses at 100 Mbit/s
        assert block["limit_ms"] == pytest.approx(15.7, abs=1)

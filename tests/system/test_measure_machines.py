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


def measure_blocks(tmp_path, run_options, observation_s=2):
    tool = [sys.executable, REPOSITORY / "tools/measure_machines.py"]
    plan_options = ["--plan-directory", tmp_path / "plan"]
    options = [*plan_options, "--bin-directory", BIN_DIRECTORY]
    subprocess.run([*tool, "prepare", *options, "--node-count=3"], check=True, timeout=TIMEOUT_S)

    _, second_byte, low_bytes = LISTEN_HOST.split(".", 2)
    hosts = [f"127.{int(second_byte) + 64 * step}.{low_bytes}" for step in range(3)]
    options += [f"--hosts={','.join(hosts)}", "--interface=lo", "--mbps=100", *run_options]
    options += [f"--data-directory={tmp_path}", f"--blocks=2:5000:2:{observation_s}"]
    options += [f"--start-time={time.time() + 8}", "--busy-thread-count=1"]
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
    return json.loads(subprocess.check_output(command))["blocks"]


@pytest.mark.parametrize("publish_options", [[], ["--handles"]])
def test_reports_the_phases_of_each_block(tmp_path, publish_options):
    first, second = measure_blocks(tmp_path, publish_options)
    for block in first, second:
        assert block["correct_count"] == 3
        assert 0 < block["first_header_ms"] < block["t95_ms"] == block["phases_ms"]["held"][-1]
        # 10 ms of delay, and about 71 kB of IDs and misses at 100 Mbit/s
        assert block["limit_ms"] == pytest.approx(15.7, abs=1)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_reports_the_recovery_of_a_faulty_machine_apart_from_t95(tmp_path, fault):
    options = [f"--fault={fault}", "--fault-percent=33", "--producer-indexes=1"]
    options += ["--fault-offset-s=-0.5", "--fault-duration-s=3.5"]
    first, second = measure_blocks(tmp_path, options, observation_s=12)
    for block in first, second:
        assert block["correct_count"] == 3
        assert block["t95_ms"] < 3000
        (recovery_ms,) = block["recovery_ms"]
        assert 0 < recovery_ms < 9000

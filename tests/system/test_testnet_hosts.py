"""Runs one scenario on several instances of blockrelay-testnet, which stand for hosts."""

import contextlib
import socket
import subprocess
import sys

import pytest

from node_process import REPOSITORY, wait_until
from test_testnet import (
    RUN_TIMEOUT_S,
    SAFE_EXIT_STATUSES,
    list_leftovers,
    read_history,
    read_report,
    run_testnet,
    start_testnet,
)

FAULT_TABLES = """
[[fork]]
block = 1

[[fault]]
kind = "withhold"
node_count = 1
selection = "producer_peers"
block = 0
offset_ms = -50

[[fault]]
kind = "partition"
node_count = 3
block = 1
offset_ms = 20
duration_s = 0.3

[[fault]]
kind = "kill"
node_count = 2
block = 5
offset_ms = 30
duration_s = 0.3
"""


def allocate_addresses(count):
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [server.getsockname() for server in servers]


def start_host(stack, directory, addresses, index, *arguments, tables=""):
    (directory / str(index)).mkdir()
    hosts = ",".join(f"{host}:{port}" for host, port in addresses)
    arguments = ["--hosts", hosts, "--host-index", str(index), *arguments]
    return stack.enter_context(start_testnet(directory / str(index), *arguments, tables=tables))


def read_outputs(processes):
    return [process.communicate(timeout=RUN_TIMEOUT_S)[0] for process in processes]


def test_three_hosts_prune_and_write_one_report_and_history(tmp_path):
    addresses = allocate_addresses(3)
    arguments = ["--prune", "--set", "workload.block_count=6"]
    with contextlib.ExitStack() as stack:
        processes = [
            start_host(stack, tmp_path, addresses, index, *arguments, tables=FAULT_TABLES)
            for index in (2, 0, 1)
        ]
        outputs = read_outputs(processes)
    assert all(process.returncode in SAFE_EXIT_STATUSES for process in processes), outputs
    assert len({output[output.index("Protocol rateless") :] for output in outputs}) == 1
    assert not any(list_leftovers(directory) for directory in tmp_path.iterdir())
    assert list(tmp_path.glob("*/output/history*")) == [tmp_path / "0/output/history.jsonl"]

    report = read_report(tmp_path / "0")
    assert report["host"]["host_count"] == 3
    assert report["host"]["clock_error_ms"] > 0
    assert len(report["blocks"]) == 7
    for block in report["blocks"]:
        assert block["never_held_count"] == 0
        # No block can arrive before the shortest one-way delay has passed.
        times = [
            time
            for time, is_eligible in zip(block["held_ms"], block["eligible"], strict=True)
            if is_eligible
        ]
        assert all(time >= 10 - 2 * report["host"]["clock_error_ms"] for time in times)
    assert len(read_history(tmp_path / "0", "fault_start")) == 3
    assert len(read_history(tmp_path / "0", "node_start")) == 8 + 2
    command = [sys.executable, REPOSITORY / "tools/check_history.py", tmp_path / "0/output"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=RUN_TIMEOUT_S)
    assert result.returncode in SAFE_EXIT_STATUSES, result.stdout + result.stderr


def test_failed_host_ends_the_run_on_the_others(tmp_path):
    addresses = allocate_addresses(2)
    with contextlib.ExitStack() as stack:
        processes = [start_host(stack, tmp_path, addresses, index) for index in range(2)]
        assert "starting" in processes[1].stdout.readline()
        processes[1].terminate()
        outputs = read_outputs(processes)
    assert [process.returncode for process in processes] == [2, 2]
    assert "host 1 failed" in outputs[0]
    assert not any(list_leftovers(directory) for directory in tmp_path.iterdir())


def test_hosts_ignore_other_programs_and_reject_a_different_scenario(tmp_path):
    def send_http_request():
        with socket.socket() as client:
            return client.connect_ex(addresses[0]) == 0 and client.send(b"GET / HTTP/1.1\r\n" * 9)

    addresses = allocate_addresses(2)
    with contextlib.ExitStack() as stack:
        processes = [start_host(stack, tmp_path, addresses, 0)]
        wait_until(send_http_request, "host 0 to listen")
        processes.append(start_host(stack, tmp_path, addresses, 1, "--set", "seed=2"))
        outputs = read_outputs(processes)
    assert [process.returncode for process in processes] == [2, 2]
    assert "host 1 has a different scenario" in outputs[0]
    assert "host 0 has a different scenario" in outputs[1]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("--hosts 127.0.0.1:1", "requires --host-index"),
        ("--hosts 127.0.0.1:1,127.0.0.1:2 --host-index 2", "host_index=2"),
        ("--hosts 127.0.0.1:1,127.0.0.1 --host-index 0", '"127.0.0.1" must be HOST:PORT'),
        ("--set network.node_count=60000 --set network.scale=1", "GB of memory"),
    ],
)
def test_impossible_run_fails_before_a_node_starts(tmp_path, arguments, expected_message):
    assert expected_message in run_testnet(tmp_path, *arguments.split(), expected_statuses=[2])

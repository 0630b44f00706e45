"""Checks that blockrelay-testnet enforces [machine] on processes, or refuses to run."""

import os
from pathlib import Path

import pytest

from node_process import wait_until
from test_testnet import read_report, run_testnet, start_testnet

BLKIO_PATH = Path("/sys/fs/cgroup/blkio")
TWO_NODES = ("--set=network={node_count=2,scale=16,rtt_ms=20}", "--set=workload.block_count=1")
requires_blkio = pytest.mark.skipif(
    not os.access(BLKIO_PATH, os.W_OK), reason="needs root and the cgroup version 1 controller"
)


def list_node_pids(harness):
    pids = Path(f"/proc/{harness.pid}/task/{harness.pid}/children").read_text().split()
    return [int(pid) for pid in pids if b"\0run\0" in read_command_line(pid)]


def read_command_line(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return b""


def wait_for_nodes(harness):
    for line in harness.stdout:
        if "all nodes are connected" in line:
            return list_node_pids(harness)
    raise AssertionError("the harness ended before its nodes connected")


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 3, reason="two nodes need three cores")
def test_each_node_shares_only_its_own_cores_with_its_busy_threads(tmp_path):
    machine = "--set=machine={core_count=1,busy_thread_count=2}"
    with start_testnet(tmp_path, *TWO_NODES, machine) as harness:
        pids = wait_for_nodes(harness)
        node_cores = [os.sched_getaffinity(pid) for pid in pids]
        assert [len(cores) for cores in node_cores] == [1, 1]
        assert node_cores[0] != node_cores[1]
        busy_cores = []
        for task in Path(f"/proc/{harness.pid}/task").iterdir():
            cores = os.sched_getaffinity(int(task.name))
            if (task / "comm").read_text() == "busy\n":
                busy_cores.append(cores)
            else:
                assert cores.isdisjoint(node_cores[0] | node_cores[1])
        assert sorted(map(list, busy_cores)) == sorted(map(list, 2 * node_cores))
        for pid in pids:
            assert os.getpriority(os.PRIO_PROCESS, pid) == os.getpriority(os.PRIO_PROCESS, 0)


def test_too_many_cores_are_refused(tmp_path):
    output = run_testnet(tmp_path, "--set=machine.core_count=1000", expected_statuses=[2])
    assert "machine.core_count=1000 needs 8001 cores" in output


@requires_blkio
def test_disk_rate_delays_the_save(tmp_path):
    run_testnet(tmp_path, *TWO_NODES, "--set=machine.disk_mb_per_s=1")
    # The block has 2 MB, and the controller lets the first requests pass at once.
    block = read_report(tmp_path)["blocks"][0]
    assert block["t95_ms"] > 1500
    assert block["last_nodes"]["slowest"][0]["disk_mb_per_s"] == 1
    assert block["usage"]["receivers"]["disk"] > 0.1


@requires_blkio
def test_a_rate_above_the_hosts_is_refused(tmp_path):
    rate = "--set=machine.disk_mb_per_s=1e6"
    output = run_testnet(tmp_path, *TWO_NODES, rate, expected_statuses=[2])
    assert "machine.disk_mb_per_s needs 2000000 MB/s" in output


@requires_blkio
@pytest.mark.parametrize("is_killed", [False, True])
def test_no_cgroup_remains(tmp_path, is_killed):
    with start_testnet(tmp_path, *TWO_NODES, "--set=machine.disk_mb_per_s=5") as harness:
        memberships = Path(f"/proc/{wait_for_nodes(harness)[0]}/cgroup").read_text().splitlines()
        path = next(line.split(":")[2] for line in memberships if ":blkio:" in line)
        directory = (BLKIO_PATH / path.lstrip("/")).parent
        assert directory.name.startswith("nodes-")
        assert directory.exists()
        if not is_killed:
            harness.communicate()
    wait_until(lambda: not directory.exists(), "the removal of the cgroups")

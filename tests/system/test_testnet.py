"""Runs blockrelay-testnet on small networks of real processes."""

import contextlib
import hashlib
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from node_process import BIN_DIRECTORY, wait_until

RUN_TIMEOUT_S = 300
# Status 3 only means that the host was too slow for promise 5.
SAFE_EXIT_STATUSES = (0, 3)
SMALL_SCENARIO = """
[network]
node_count = 8
peer_count = [4, 5]
rtt_ms = [20, 60]
scale = 64

[workload]
block_count = 3
block_interval_s = 0.7
"""


@contextlib.contextmanager
def start_testnet(directory, *arguments, tables=""):
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(SMALL_SCENARIO + tables)
    command = [BIN_DIRECTORY / "blockrelay-testnet", "run", scenario_path]
    command += ["--output-dir", directory / "output", "--observation-timeout-s", "120", *arguments]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def run_testnet(directory, *arguments, tables="", expected_statuses=SAFE_EXIT_STATUSES):
    with start_testnet(directory, *arguments, tables=tables) as process:
        output = process.communicate(timeout=RUN_TIMEOUT_S)[0]
    assert process.returncode in expected_statuses, output
    assert not list_leftovers(directory)
    return output


def read_report(directory):
    return json.loads((directory / "output/report.json").read_text())


def read_history(directory, record_type):
    lines = (directory / "output/history.jsonl").read_text().splitlines()
    return [record for record in map(json.loads, lines) if record["type"] == record_type]


def find_process_ids(argument_text):
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.fsencode(argument_text) in (path / "cmdline").read_bytes():
                process_ids.append(int(path.name))
    return process_ids


def list_leftovers(directory):
    return find_process_ids(f"{directory}/output/nodes-") + list(directory.glob("output/nodes-*"))


def wait_for_progress(process, text):
    assert any(text in line for line in process.stdout), f"the run ended before {text!r}"


def format_fault(kind, node_percent=25, offset_ms=-50, duration_s=1.0, selection="random"):
    return f"""
        [[fault]]
        kind = "{kind}"
        node_percent = {node_percent}
        selection = "{selection}"
        offset_ms = {offset_ms}
        duration_s = {duration_s}
    """


@pytest.mark.parametrize("option", ["--protocol=rateless", "--protocol=compact", "--protocol=full"])
def test_every_node_returns_the_published_bytes(tmp_path, option):
    output = run_testnet(tmp_path, option, "--set", "network.uplink_mbps=[400, 800]")
    report = read_report(tmp_path)
    assert "mode processes, 8 nodes, scale 64" in output
    assert report["violations"] == []
    assert report["summary"]["wire_bytes_ratio"] > 0.9
    assert report["summary"]["peak_node_rss_bytes"] > 0
    assert report["host"]["concurrent_save_ms"] > 0
    reads = read_history(tmp_path, "read")
    requests = read_history(tmp_path, "publish_request")
    assert len(requests) == 3
    for block, request in zip(report["blocks"], requests, strict=True):
        times = [time for node, time in enumerate(block["held_ms"]) if node != block["producer"]]
        assert (block["eligible_count"], block["t95_ms"]) == (7, max(times))
        assert min(times) >= 10
        published_list = (tmp_path / "output" / request["transactions_file"]).read_bytes()
        digests = [read["list_sha256"] for read in reads if read["block_id"] == block["block_id"]]
        assert digests == 8 * [hashlib.sha256(published_list).hexdigest()]


@pytest.mark.parametrize("kind", ["kill", "wipe", "pause", "partition", "withhold"])
def test_nodes_recover_from_fault(tmp_path, kind):
    run_testnet(tmp_path, tables=format_fault(kind, selection="producer_peers"))
    report = read_report(tmp_path)
    (fault,) = report["faults"]
    assert (fault["kind"], len(fault["nodes"])) == (kind, 2)
    assert fault["recovery_ms"] is not None
    assert not any(report["blocks"][1]["eligible"][node] for node in fault["nodes"])


@pytest.mark.parametrize(("kind", "expected_status"), [("kill", 200), ("wipe", 410)])
def test_restarted_node_is_asked_for_its_last_event(tmp_path, kind, expected_status):
    # The producer has delivered the parent, so its log is never empty.
    run_testnet(tmp_path, tables=format_fault(kind, 0, offset_ms=2000, selection="producer"))
    subscriptions = read_history(tmp_path, "subscribe")
    statuses = [record["status"] for record in subscriptions if record["last_event_id"]]
    assert statuses == [expected_status]


def test_only_corrupting_nodes_are_banned(tmp_path):
    fault = "fault=[{kind='corrupt_symbols', selection='producer_peers', offset_ms=-50}]"
    run_testnet(tmp_path, "--set", fault)
    summary = read_report(tmp_path)["summary"]
    assert summary["ban_count"] > 0
    assert summary["correct_peer_bans"] == []


def test_corruption_that_ends_during_a_pause_does_not_continue(tmp_path):
    tables = format_fault("pause", 75, -800, 0.6, "fastest_uplink")
    tables += format_fault("corrupt_symbols", 75, -600, 0.2, "fastest_uplink")
    interval = "--set=workload.block_interval_s=3"
    output = run_testnet(tmp_path, interval, tables=tables, expected_statuses=[2])
    assert "had no block data to send" in output
    assert read_report(tmp_path)["summary"]["ban_count"] == 0


def test_report_has_no_first_data_time_beyond_the_traced_blocks(tmp_path):
    workload = "block_count=100, block_interval_s=0.02, block_bytes=64000, transaction_count=640"
    fault = format_fault("kill", 12.5, duration_s=6)
    run_testnet(tmp_path, f"--set=workload={{{workload}, producer_count=1}}", tables=fault)
    (catch_up,) = read_report(tmp_path)["faults"][0]["catch_ups"]
    # A node traces only its latest 64 blocks.
    assert catch_up["recovery_ms"] > 0
    assert catch_up["first_data_ms"] is None


def test_branches_cross_a_healed_partition(tmp_path):
    forks = "fork=[{block=1, across_partition=true}, {block=2, across_partition=true}]"
    insertions = "workload.pool_insertions_per_s=2500"
    partition = format_fault("partition", node_percent=50, duration_s=3)
    run_testnet(tmp_path, "--set", forks, "--set", insertions, tables=partition)
    blocks = read_report(tmp_path)["blocks"]
    assert [block["height"] for block in blocks] == [1, 2, 2, 3, 3]
    assert all(None not in block["held_ms"] for block in blocks)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_signal_leaves_no_process_and_no_node_data(tmp_path, signal_number):
    with start_testnet(tmp_path, tables=format_fault("pause", duration_s=600)) as process:
        wait_for_progress(process, "fault 0 started")
        assert len(list_leftovers(tmp_path)) > 8
        process.send_signal(signal_number)
        exit_status = process.wait(RUN_TIMEOUT_S)
    if signal_number == signal.SIGKILL:
        wait_until(lambda: not list_leftovers(tmp_path), "cleanup after a crash")
    else:
        assert (exit_status, list_leftovers(tmp_path)) == (2, [])


def test_unscheduled_node_exit_fails_the_run(tmp_path):
    with start_testnet(tmp_path, "--set", "workload.block_interval_s=600") as process:
        wait_for_progress(process, "publishing block 0")
        os.kill(find_process_ids(f"--data-dir\0{tmp_path}/output/nodes-")[0], signal.SIGKILL)
        assert process.wait(RUN_TIMEOUT_S) == 2
        assert "was terminated by signal 9" in process.stdout.read()
    assert not list_leftovers(tmp_path)


@pytest.mark.parametrize(
    ("arguments", "tables", "expected_text"),
    [
        ([], "blocks = 1", 'scenario.toml:11: unknown key "workload.blocks"'),
        (["--set", "network.scale=0"], "", "network.scale = 0 must be"),
        (["--protocol", "tcp"], "", "--protocol"),
    ],
)
def test_invalid_input_creates_no_output(tmp_path, arguments, tables, expected_text):
    assert expected_text in run_testnet(tmp_path, *arguments, tables=tables, expected_statuses=[2])
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize(
    "tables",
    [
        'transaction_order = "sorted"\nproducer_notice_s = 0.2\n[[fork]]',
        "draft_lead_s = 0.2\npool_insertions_per_s = 5000",
    ],
)
def test_blocks_are_published_by_handles(tmp_path, tables):
    run_testnet(tmp_path, "--set=workload.publish_format=handles", tables=tables)
    report = read_report(tmp_path)
    assert "handles" in report["conditions"]
    assert {block["publish_format"] for block in report["blocks"]} == {"handles"}


def test_unknown_handles_are_replaced_by_the_whole_list(tmp_path):
    # One-byte transactions repeat, and a repeated transaction loses its earlier handle.
    workload = "workload={publish_format='handles',block_count=1,block_bytes=150000}"
    assert "publishing the whole list" in run_testnet(tmp_path, f"--set={workload}")
    assert read_report(tmp_path)["blocks"][0]["publish_format"] == "list"

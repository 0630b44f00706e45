"""The benchmark and plot tools."""

import json
import subprocess
import sys

import pytest

from node_process import BIN_DIRECTORY, REPOSITORY, TIMEOUT_S


def test_api_benchmark_checks_and_reports_every_operation():
    command = [sys.executable, REPOSITORY / "tools/benchmark_api.py", "--size-factors", "0.001"]
    command += ["--bin-directory", BIN_DIRECTORY, "--repetition-count", "1"]
    output = subprocess.check_output(command, text=True, timeout=TIMEOUT_S)
    for operation in "insert, pipelined", "publish", "read from disk", "event replay":
        assert f"| {operation} |" in output


def test_plots_omit_blocks_that_were_never_published(tmp_path):
    pytest.importorskip("matplotlib")
    import plot_reports

    blocks = [{"published": True, "t95_ms": 500}, {"published": False, "t95_ms": None}]
    path = tmp_path / "report.json"
    path.write_text(json.dumps({"node_count": 8, "blocks": blocks}))
    with path.open() as file:
        report = plot_reports.load_report(file)
    assert plot_reports.compute_t95_curve([report], "node-count") == ([8], [0.5])


def run_target_tool(*arguments):
    command = [sys.executable, REPOSITORY / "tools/measure_targets.py", "--first-seed=1"]
    command += ["--bin-directory", BIN_DIRECTORY, "--seed-count=2", "--max-memory-gb=0.01"]
    command += ["--set=network.node_count=6", "--set=network.scale=64", *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=600)


def test_target_table_compares_each_block_with_its_reference():
    result = run_target_tool("token-bucket", "--set=network.burst_bytes=0")
    assert result.returncode == 0, result.stdout + result.stderr
    row = result.stdout.splitlines()[-1]
    assert row.startswith("| token-bucket | 6 | 64 | 4 | 0 |")
    assert "| 1.00, 1.00 |" in row


def test_target_table_reports_failed_runs():
    result = run_target_tool("fork", "--set=network.unknown=1")
    assert result.returncode == 1
    assert result.stdout.count('unknown key "network.unknown"') == 2


def test_condition_search_reports_the_ratio_to_the_limit(tmp_path):
    command = [sys.executable, REPOSITORY / "tools/search_conditions.py", "--conditions=any"]
    command += ["--bin-directory", BIN_DIRECTORY, "--output-directory", tmp_path, "--first-seed=1"]
    command += ["--run-count=8", "--job-count=1", "--set=network.node_count=12"]
    result = subprocess.run([*command, "--set=network.scale=32"], capture_output=True, text=True)
    assert result.returncode in (0, 3), result.stdout + result.stderr
    reports = [json.loads(path.read_text()) for path in tmp_path.glob("*/report.json")]
    assert len({report["blocks"][0]["transaction_bytes"] for report in reports}) == 8
    ratios = [b["t95_ms"] / b["limit_ms"] for report in reports for b in report["blocks"]]
    listed_ratio = result.stdout.split(" x limit")[0].splitlines()[-1]
    assert f"worst {listed_ratio}," in result.stdout
    assert listed_ratio in [f"{ratio:.2f}" for ratio in ratios]


def run_pair_benchmark(*options):
    command = [sys.executable, REPOSITORY / "tools/measure_pair.py", *options]
    command += ["--bin-directory", BIN_DIRECTORY]
    return subprocess.run(command, text=True, capture_output=True, timeout=TIMEOUT_S)


def test_pair_benchmark_reports_the_stages_of_a_receiver_with_a_slow_disk():
    options = ["--block-mb", "1", "--block-count", "1", "--warmup-count", "0", "--pause-s", "0"]
    result = run_pair_benchmark(*options, "--busy-count", "1", "--disk-mb-per-s", "4")
    assert result.returncode == 0, result.stderr
    rows = [line.split("|") for line in result.stdout.splitlines()[2:]]
    figures = {row[1].strip(): float(row[2].split()[0]) for row in rows}
    assert figures["receiver held_ms"] - figures["receiver verified_ms"] >= 240
    assert figures["receiver cpu_ms"] >= figures["receiver network_cpu_ms"] > 0
    assert figures["receiver peak_memory_mb"] > 1


def test_pair_benchmark_names_an_invalid_option():
    result = run_pair_benchmark("--miss-fraction", "5")
    assert result.returncode == 2
    assert "miss_fraction=5.0 is outside the range [0, 1]" in result.stderr

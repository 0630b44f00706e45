"""The checker's exit codes, output, input errors and checks of the harness."""

import json

import pytest

from history_builder import GENESIS, HistoryBuilder
from history_checker.command_line import main


@pytest.fixture
def run(tmp_path):
    return HistoryBuilder(tmp_path)


def test_accepts_crlf_a_bom_and_unknown_records(run):
    run.add_record("future_type", value=1)
    run.read_block(1, run.relay_block(), future_field=1)
    path = run.finish_run()
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n\r\n"))
    assert main([str(path)]) == 0


@pytest.mark.parametrize(("read_status", "exit_code"), [(200, 3), (404, 1)])
def test_exits_3_only_if_promise_5_alone_is_missed(run, capsys, read_status, exit_code):
    block = run.relay_block(nodes=[0, 1])
    run.time_ms += 3000
    run.read_block(2, run.deliver_block(block, [2]), read_status)
    assert main([str(run.finish_run().parent)]) == exit_code
    assert f"late-block block={block.block_id[:12]}: t95_ms=3006.0" in capsys.readouterr().out


@pytest.mark.parametrize(("list_bytes", "exit_code"), [(18, 2), (17, 1)])
def test_an_interrupted_run_is_checked_for_safety_only(run, list_bytes, exit_code):
    run.read_block(0, run.relay_block(nodes=[0]), list_bytes=list_bytes)
    assert main([str(run.write_history())]) == exit_code


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("{", "Expecting property name"),
        ("[]", "record=[], expected dict"),
        ('{"type": "end"}', "time_ms=null, expected float"),
        ('{"type": "readiness", "time_ms": 1, "node": "x"}', 'node="x", expected int'),
        ('{"type": "readiness", "time_ms": 1, "node": 3, "status": 0}', "node=3 is outside [0, 2]"),
        ('{"type": "fault_end", "time_ms": 1, "fault": 4}', "fault=4 has no fault_start"),
    ],
)
def test_an_input_error_names_the_line_and_field(run, capsys, line, message):
    path = run.write_history()
    path.write_text(path.read_text() + line)
    assert main([str(path)]) == 2
    assert f"history.jsonl:{len(run.records) + 1}: {message}" in capsys.readouterr().err


def test_a_missing_history_is_an_input_error(tmp_path, capsys):
    assert main([str(tmp_path)]) == 2
    assert "No such file" in capsys.readouterr().err


def test_detects_an_omitted_final_read(run, capsys):
    run.relay_block()
    run.finish_run()
    del run.records[-2]
    assert main([str(run.write_history())]) == 2
    assert "missing-final-read node=2" in capsys.readouterr().out


@pytest.mark.parametrize(
    "fields", [{}, {"t95_ms": 4.0}, {"eligible": [False, True, False]}, {"block_id": "00"}]
)
def test_compares_the_report_with_its_own_figures(run, fields):
    entry = {"block_id": run.relay_block().block_id, "t95_ms": 6.0, "eligible": [False, True, True]}
    (run.directory / "report.json").write_text(json.dumps({"blocks": [entry | fields]}))
    assert run.find_violations() == ({("report-mismatch", None)} if fields else set())


def test_detects_a_reported_block_that_the_history_omits(run):
    entry = {"block_id": run.relay_block().block_id, "t95_ms": 6.0, "eligible": [False, True, True]}
    report = {"blocks": [entry, entry | {"block_id": "00"}]}
    (run.directory / "report.json").write_text(json.dumps(report))
    assert run.find_violations() == {("report-mismatch", None)}


def test_detects_a_ban_of_a_correct_peer(run):
    report = {"blocks": [], "summary": {"correct_peer_bans": [{"node": 1, "peer": 2}]}}
    (run.directory / "report.json").write_text(json.dumps(report))
    assert run.find_violations() == {("correct-peer-banned", 1)}


def test_finds_one_wrong_read_among_1000_nodes_and_20_blocks(tmp_path, capsys):
    run = HistoryBuilder(tmp_path, node_count=1000)
    block = GENESIS
    for _ in range(20):
        block = run.relay_block(block)
    run.read_block(777, block, list_bytes=1)
    assert main(["--json", str(run.finish_run())]) == 1
    output = json.loads(capsys.readouterr().out)
    assert [entry["eligible_count"] for entry in output["blocks"]] == [999] * 20
    (violation,) = output["violations"]
    assert (violation["guarantee"], violation["node"]) == ("promise 1", 777)

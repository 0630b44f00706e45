"""Each rule of the five promises, on synthetic histories."""

import pytest

from block_format import compute_root, encode_list
from history_builder import HistoryBuilder, make_block
from history_checker.block_format import compute_commitment
from history_checker.history import load_history
from history_checker.latency import measure_latencies
from history_checker.rules.liveness import check_propagation


@pytest.fixture
def run(tmp_path):
    return HistoryBuilder(tmp_path)


def test_merkle_root_matches_the_recursive_definition():
    for transaction_count in range(70):
        transactions = [bytes([index]) * (index + 1) for index in range(transaction_count)]
        commitment = compute_commitment(encode_list(transactions))
        assert commitment.transaction_root == compute_root(transactions).hex()


def test_accepts_forks_and_children_held_before_parents(run):
    parent = run.relay_block(nodes=[0, 1])
    run.relay_block(extra=b"competitor")
    child = run.relay_block(parent, nodes=[0, 1])
    run.add_event(2, "held", child)
    run.deliver_block(parent, [2])
    run.add_event(2, "delivered", child)
    assert run.find_violations() == set()


def test_detects_a_block_that_nobody_published(run):
    run.deliver_block(make_block(), [1])
    assert run.find_violations() == {("unknown-block", 1)}


@pytest.mark.parametrize(
    "fields",
    [
        {"body": encode_list([b"a", b"bc", b"deg"])},
        {"body": encode_list([b"a", b"bc"])},
        {"body": make_block().body + b"\1"},
        {"signature": "00" * 64},
        vars(make_block(version=2)),
        vars(make_block(height=2)),
        vars(make_block(extra=bytes(513))),
    ],
)
def test_detects_a_held_invalid_block(run, fields):
    block = make_block()
    vars(block).update(fields)
    run.publish_block(block, status=0, is_ledger_signed=True)
    run.add_event(1, "held", block)
    run.start_fault("kill", [1])
    assert run.find_violations() - {("wrong-signature", 1)} == {("invalid-block", 1)}


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        ({"header": make_block(extra=b"x").header}, "wrong-header"),
        ({"signature": make_block(extra=b"x").signature}, "wrong-signature"),
        ({"signature": "not hex"}, "wrong-signature"),
        ({"list_sha256": "00" * 32}, "wrong-contents"),
        ({"list_bytes": 1}, "wrong-contents"),
        *(({"status": status}, "lost-block") for status in (0, 404, 410, 500, 503)),
    ],
)
def test_detects_a_wrong_read(run, fields, rule):
    run.read_block(1, run.relay_block(), **fields)
    assert run.find_violations() == {(rule, 1)}


def test_a_publish_reply_confirms_the_save(run):
    block = run.publish_block(make_block())
    run.restart_node(0)
    run.read_block(0, block, 404)
    assert ("lost-block", 0) in run.find_violations()


def test_accepts_failed_reads_before_the_held_event_during_a_kill_and_after_a_wipe(run):
    block = run.relay_block()
    run.read_block(1, block, 404, requested_at_ms=1)
    run.restart_node(1, wiped=True)
    run.read_block(1, block, 503)
    run.deliver_block(block, [1])
    run.start_fault("kill", [1])
    run.read_block(1, block, 0)
    assert run.find_violations() == set()


def test_detects_delivery_before_the_parent(run):
    parent = run.relay_block(nodes=[0, 1])
    run.relay_block(parent)
    run.deliver_block(parent, [2])
    assert run.find_violations() == {("delivery-before-parent", 2)}


@pytest.mark.parametrize(
    ("event_types", "rule"),
    [
        (["delivered", "held"], "delivery-before-held"),
        (["held", "invalid"], "wrong-event-type"),
        (["held"], "undelivered-block"),
    ],
)
def test_detects_wrong_events_for_a_competitor(run, event_types, rule):
    run.relay_block()
    block = run.relay_block(nodes=[0, 1], extra=b"competitor")
    for event_type in event_types:
        run.add_event(2, event_type, block)
    assert run.find_violations() == {(rule, 2)}


def test_a_wrong_height_requires_an_invalid_event(run):
    block = run.publish_block(make_block(run.relay_block(), height=5), is_ledger_signed=True)
    for node in run.nodes:
        run.add_event(node, "held", block)
        run.add_event(node, "delivered" if node == 1 else "invalid", block)
    assert run.find_violations() == {("wrong-event-type", 1)}


@pytest.mark.parametrize("kind", ["kill", "pause", "partition", "withhold", "corrupt_symbols"])
@pytest.mark.parametrize("has_ended", [False, True])
def test_requires_a_block_only_where_a_correct_path_exists(run, kind, has_ended):
    fault = run.start_fault(kind, [1])
    run.relay_block(nodes=[0])
    if has_ended:
        run.add_record("fault_end", fault=fault)
    expected_nodes = [1, 2] if has_ended else []
    assert run.find_violations() == {("missing-block", node) for node in expected_nodes}


def test_a_block_held_after_the_observation_end_is_missing(run):
    block = run.relay_block(nodes=[0, 1])
    run.finish_run()
    run.deliver_block(block, [2])
    (violation,) = check_propagation(load_history(run.write_history()))
    assert (violation.rule, violation.node) == ("missing-block", 2)


@pytest.mark.parametrize(("holders", "expected"), [([], set()), ([1], {("missing-block", 2)})])
def test_a_killed_producers_block_is_published_once_a_node_holds_it(run, holders, expected):
    block = run.publish_block(make_block(), status=0)
    run.start_fault("kill", [0])
    run.deliver_block(block, holders)
    assert run.find_violations() == expected


@pytest.mark.parametrize(
    ("node_count", "late_count", "is_missed"), [(21, 1, False), (21, 2, True), (20, 1, True)]
)
def test_t95_rounds_the_rank_up(tmp_path, node_count, late_count, is_missed):
    run = HistoryBuilder(tmp_path, node_count)
    block = run.relay_block(nodes=run.nodes[:-late_count])
    run.time_ms += 3000
    run.deliver_block(block, run.nodes[-late_count:])
    assert run.find_violations() == ({("late-block", None)} if is_missed else set())


@pytest.mark.parametrize(
    ("kind", "nodes", "offset_ms", "expected"),
    [
        ("kill", [3], 100, {0, 2}),
        ("kill", [3], 3100, {0, 2, 3, 4}),
        ("partition", [0, 4], 2900, {2, 3}),
        ("withhold", [1], 100, {2, 3, 4}),
    ],
)
def test_eligibility_follows_the_fault_schedule(tmp_path, kind, nodes, offset_ms, expected):
    run = HistoryBuilder(tmp_path, node_count=5)
    run.deliver_block(run.publish_block(make_block(), node=1))
    run.time_ms += offset_ms
    run.start_fault(kind, nodes)
    (latency,) = measure_latencies(load_history(run.finish_run()))
    assert latency.eligible_nodes == expected
    assert latency.is_fault_free == (offset_ms > 3000)


def test_a_node_is_eligible_again_after_it_stops_corrupting(run):
    run.add_record("fault_end", fault=run.start_fault("corrupt_symbols", [2]))
    run.relay_block(nodes=[0, 1])
    (latency,) = measure_latencies(load_history(run.finish_run()))
    assert latency.eligible_nodes == {1, 2}
    assert not latency.is_fault_free


@pytest.mark.parametrize(
    ("delay_ms", "is_paused", "is_late"),
    [(2_000, False, False), (4_000, False, True), (4_000, True, False)],
)
def test_detects_a_missed_delivery_that_a_restart_repairs(run, delay_ms, is_paused, is_late):
    parent = run.relay_block(nodes=[0, 1])
    child = run.relay_block(parent, nodes=[0, 1])
    run.add_event(2, "held", child)
    partition = run.start_fault("partition", [2])
    run.time_ms += 5_000
    run.add_record("fault_end", fault=partition)
    run.deliver_block(parent, [2])
    fault = run.start_fault("pause", [2 if is_paused else 1])
    run.time_ms += delay_ms
    run.add_record("fault_end", fault=fault)
    run.restart_node(2)
    run.open_subscription(2, run.logs[2])
    run.add_event(2, "delivered", child)
    assert run.find_violations() == ({("late-delivery", 2)} if is_late else set())

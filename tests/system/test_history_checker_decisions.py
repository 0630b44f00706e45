"""The rules for the ledger's decisions, pruned events and readiness, on synthetic histories."""

import pytest

from history_builder import GENESIS, HistoryBuilder, make_block


@pytest.fixture
def run(tmp_path):
    return HistoryBuilder(tmp_path)


def relay_chain(run, block_count, parent=GENESIS, **options):
    blocks = [parent]
    for _ in range(block_count):
        blocks.append(run.relay_block(blocks[-1], **options))
    return blocks[1:]


def set_head(run, head, finalized=None, status=200):
    finalized_id = finalized and finalized.block_id
    run.add_reply("set_head", 2, status, head_id=head.block_id, finalized_id=finalized_id)


def add_status(run, tip, **fields):
    run.add_reply("node_status", 2, tip_height=tip.height, tip_id=tip.block_id, **fields)


def check_violation(run, rule):
    assert run.find_violations() == ({(rule, 2)} if rule else set())


@pytest.mark.parametrize("is_correct", [True, False])
@pytest.mark.parametrize(
    ("head", "finalized", "is_valid"),
    [(2, 2, True), (2, None, True), (2, 0, False), (1, 2, False), (3, None, False), (4, 1, False)],
)
def test_a_head_must_be_delivered_and_extend_finality(run, head, finalized, is_valid, is_correct):
    blocks = relay_chain(run, 3)
    blocks.append(run.relay_block(blocks[0], extra=b"fork"))
    blocks.append(run.publish_block(make_block(blocks[2]), status=0))
    set_head(run, blocks[1], blocks[1])
    status = 200 if is_valid == is_correct else 409
    set_head(run, blocks[head], None if finalized is None else blocks[finalized], status)
    check_violation(run, None if is_correct else "wrong-decision-status")


@pytest.mark.parametrize(
    ("status", "head_index", "rule"),
    [(200, 1, None), (200, 0, "wrong-head"), (0, 0, None), (0, 1, None)],
)
def test_the_head_survives_a_restart(run, status, head_index, rule):
    blocks = relay_chain(run, 2)
    set_head(run, blocks[0], blocks[0])
    set_head(run, blocks[1], status=status)
    run.restart_node(2)
    finality = {"finalized_id": blocks[0].block_id, "finalized_height": 1}
    add_status(run, blocks[1], head_id=blocks[head_index].block_id, **finality)
    check_violation(run, rule)


@pytest.mark.parametrize("decision", ["head", "reject"])
@pytest.mark.parametrize(("tip_index", "rule"), [(0, "wrong-tip"), (1, None), (4, "wrong-tip")])
def test_the_tip_ignores_a_longer_branch_that_the_ledger_excludes(run, decision, tip_index, rule):
    blocks = relay_chain(run, 2) + relay_chain(run, 3, extra=b"invalid")
    if decision == "head":
        set_head(run, blocks[0])
    else:
        run.reject_blocks(2, blocks[2:])
    add_status(run, blocks[tip_index])
    check_violation(run, rule)


@pytest.mark.parametrize(("nodes", "rule"), [([0, 1], None), (None, "block-below-finality")])
def test_a_new_block_at_the_finalized_height_is_refused(run, nodes, rule):
    block = run.relay_block()
    set_head(run, block, block)
    run.relay_block(nodes=nodes, extra=b"late")
    check_violation(run, rule)


@pytest.mark.parametrize(("below_height", "rule"), [(2, None), (3, "wrong-decision-status")])
def test_a_prune_stops_at_the_finalized_height(run, below_height, rule):
    blocks = relay_chain(run, 3)
    set_head(run, blocks[2], blocks[1])
    run.prune_blocks(2, below_height)
    check_violation(run, rule)


@pytest.mark.parametrize("has_head", [True, False])
@pytest.mark.parametrize("status", [200, 409])
def test_only_the_accepted_chain_cannot_be_rejected(run, has_head, status):
    blocks = relay_chain(run, 2)
    if has_head:
        set_head(run, blocks[1])
    run.reject_blocks(2, blocks, status)
    check_violation(run, None if has_head == (status == 409) else "wrong-decision-status")


@pytest.mark.parametrize(
    ("reject_status", "block_index", "read_status", "rule"),
    [
        (200, 2, 410, None),
        (200, 2, 200, "rejected-block-status"),
        (200, 0, 410, "lost-block"),
        (0, 2, 200, None),
        (0, 2, 410, None),
        (0, 2, 404, "lost-block"),
    ],
)
def test_a_rejection_covers_the_descendants(run, reject_status, block_index, read_status, rule):
    blocks = relay_chain(run, 3)
    run.reject_blocks(2, blocks[1:], reject_status)
    run.read_block(2, blocks[block_index], read_status)
    check_violation(run, rule)


@pytest.mark.parametrize("nodes", [[0, 1], None])
def test_a_new_child_of_a_rejected_block_is_refused(run, nodes):
    block = run.relay_block()
    run.reject_blocks(2, [block])
    child = run.relay_block(block, nodes)
    run.final_read_statuses[2, child.block_id] = 410
    check_violation(run, None if nodes else "rejected-block-held")


@pytest.mark.parametrize("decision", ["reject", "prune"])
@pytest.mark.parametrize(
    ("first_status", "final_status", "rules"),
    [
        (404, 200, []),
        (404, 404, ["missing-block"]),
        (410, 200, ["lost-block"]),
        (200, 404, ["lost-block", "missing-block"]),
    ],
)
def test_an_undo_restores_the_block(run, decision, first_status, final_status, rules):
    block = run.relay_block()
    if decision == "reject":
        run.reject_blocks(2, [block])
        run.add_reply("undo_reject", 2, block_id=block.block_id)
    else:
        run.prune_blocks(2, below_height=2)
        run.add_reply("undo_prune", 2, from_height=1)
    run.read_block(2, block, first_status)
    run.final_read_statuses[2, block.block_id] = final_status
    assert run.find_violations() == {(rule, 2) for rule in rules}


@pytest.mark.parametrize(("status", "rule"), [(200, None), (400, "valid-publish-refused")])
def test_any_node_accepts_an_import(run, status, rule):
    run.publish_block(run.relay_block(), node=2, status=status, is_ledger_signed=True)
    check_violation(run, rule)


@pytest.mark.parametrize(
    ("delay_ms", "prune_height", "is_correct"),
    [(0, 0, True), (4000, 0, False), (4000, 3, True), (4000, 4, False)],
)
def test_retention_follows_the_finalized_height(run, delay_ms, prune_height, is_correct):
    blocks = relay_chain(run, 5)
    run.restart_node(2, retain_height_count=1)
    set_head(run, blocks[4], blocks[3])
    run.prune_heights[2] = 3
    run.time_ms += delay_ms
    add_status(run, blocks[4], prune_height=prune_height)
    check_violation(run, None if is_correct else "wrong-prune-height")


@pytest.mark.parametrize("was_gap_observed", [True, False])
@pytest.mark.parametrize(
    ("below_height", "rule"), [(3, None), (None, "unreported-prune"), (4, "false-pruned-event")]
)
def test_a_resuming_reader_learns_of_a_prune(run, was_gap_observed, below_height, rule):
    first = run.relay_block()
    if not was_gap_observed:
        run.restart_node(2)
    second = run.relay_block(first)
    run.read_block(2, second)
    run.relay_block(second)
    run.prune_blocks(2, below_height=3)
    events = [{"id": "gap", "below_height": below_height}] * bool(below_height) + run.logs[2][4:]
    run.open_subscription(2, events, last_event_id=run.logs[2][1]["id"])
    run.open_subscription(2, events[1:], last_event_id=events[0]["id"])
    rules = {rule for rule, _ in run.find_violations()}
    # A reader that misses a delivery without notice also sees a child before its parent.
    consequences = set() if was_gap_observed or below_height else {"delivery-before-parent"}
    assert rules == consequences | {rule} - {None}


@pytest.mark.parametrize(("kind", "nodes"), [("kill", [1]), ("partition", [2])])
@pytest.mark.parametrize(
    ("delay_ms", "is_restarted", "is_correct"),
    [(1000, False, True), (21_000, False, False), (1000, True, False)],
)
def test_a_node_without_a_peer_is_not_ready(run, kind, nodes, delay_ms, is_restarted, is_correct):
    run.start_fault(kind, nodes)
    if is_restarted:
        run.restart_node(2)
    run.time_ms += delay_ms
    run.add_reply("readiness", 2)
    check_violation(run, None if is_correct else "isolated-readiness")


@pytest.mark.parametrize(("status", "rule"), [(503, None), (200, "stalled-readiness")])
def test_a_node_behind_a_gap_is_not_ready_while_the_chain_advances(run, status, rule):
    blocks = relay_chain(run, 2)
    run.prune_blocks(1, below_height=2)
    run.restart_node(2, wiped=True)
    run.add_event(2, "held", blocks[1])
    run.time_ms += 30_000
    run.add_event(2, "held", run.relay_block(blocks[1], nodes=[0, 1]))
    run.time_ms += 5000
    run.add_reply("readiness", 2, status)
    check_violation(run, rule)

"""The event log, publish, readiness and tip rules, on synthetic histories."""

import pytest

from history_builder import HistoryBuilder, make_block


@pytest.fixture
def run(tmp_path):
    return HistoryBuilder(tmp_path)


@pytest.mark.parametrize(
    ("resume_index", "indexes", "rule"),
    [
        (None, [0, 1, 2, 3], None),
        (1, [2, 3], None),
        (None, [0, 2, 3], "stream-gap"),
        (None, [1, 0, 2, 3], "stream-gap"),
        (1, [3], "stream-gap"),
        (1, [1, 2, 3], "stream-order"),
        (None, [0, 1], "stream-truncated"),
    ],
)
def test_compares_each_subscription_with_the_log(run, resume_index, indexes, rule):
    run.relay_block(run.relay_block())
    run.restart_node(1)
    log = run.logs[1]
    last_event_id = None if resume_index is None else log[resume_index]["id"]
    run.open_subscription(1, [log[index] for index in indexes], last_event_id)
    assert run.find_violations() == ({(rule, 1)} if rule else set())


@pytest.mark.parametrize("wiped", [False, True])
@pytest.mark.parametrize("status", [200, 410])
def test_resuming_fails_exactly_after_a_wipe(run, wiped, status):
    run.relay_block()
    last_event_id = run.logs[2][-1]["id"]
    run.restart_node(2, wiped)
    run.open_subscription(2, last_event_id=last_event_id, status=status)
    run.start_fault("kill", [2])
    is_correct = wiped == (status == 410)
    assert run.find_violations() == (set() if is_correct else {("wrong-resume-status", 2)})


def test_detects_a_second_held_event(run):
    run.add_event(1, "held", run.relay_block())
    assert run.find_violations() == {("duplicate-event", 1)}


def test_detects_an_event_id_reused_after_a_wipe(run):
    block = run.relay_block()
    event_id = run.logs[1][0]["id"]
    run.restart_node(1, wiped=True)
    run.add_event(1, "held", block, id=event_id)
    run.add_event(1, "delivered", block)
    assert run.find_violations() == {("reused-event-id", 1)}


def test_detects_event_fields_that_contradict_the_header(run):
    block = run.relay_block(nodes=[0, 1])
    run.add_event(2, "held", block, height=7)
    run.add_event(2, "delivered", block)
    assert run.find_violations() == {("wrong-event-fields", 2)}


@pytest.mark.parametrize(
    ("fields", "rule"),
    [
        ({"header": make_block(extra=b"x").header}, "wrong-publish-reply"),
        ({"signature": "00" * 64}, "wrong-publish-reply"),
        ({"status": 200}, "wrong-publish-status"),
        ({"status": 500}, "valid-publish-refused"),
    ],
)
def test_detects_a_wrong_publish_reply(run, fields, rule):
    run.deliver_block(run.publish_block(make_block(), **fields))
    assert run.find_violations() == {(rule, 0)}


@pytest.mark.parametrize(
    ("status", "expected"), [(200, set()), (201, {("wrong-publish-status", 0)})]
)
def test_a_repeated_publish_answers_200(run, status, expected):
    run.publish_block(run.relay_block(), status=status, is_ledger_signed=True)
    assert run.find_violations() == expected


def test_detects_a_refused_block_that_is_held(run):
    parent = run.publish_block(make_block())
    child = run.publish_block(make_block(parent), status=409)
    run.deliver_block(parent)
    run.deliver_block(child)
    assert run.find_violations() == {("refused-block-held", node) for node in run.nodes}


def test_detects_a_publish_on_an_undelivered_parent(run):
    block = run.publish_block(make_block(make_block()))
    for node in run.nodes:
        run.add_event(node, "held", block)
    assert run.find_violations() == {("invalid-publish-accepted", 0)}


@pytest.mark.parametrize("status", [400, 201])
def test_a_wrong_ledger_signature_must_be_refused(run, status):
    block = make_block()
    signature, block.signature = block.signature, "00" * 64
    run.publish_block(block, node=1, status=status, is_ledger_signed=True, signature=signature)
    run.relay_block()
    assert run.find_violations() == ({("invalid-publish-accepted", 1)} if status == 201 else set())


@pytest.mark.parametrize("is_reachable", [True, False])
def test_a_ready_node_has_the_blocks_of_its_reachable_peers(run, is_reachable):
    block = run.relay_block()
    if not is_reachable:
        run.start_fault("partition", [2])
    run.restart_node(2, wiped=True)
    run.add_reply("readiness", 2)
    run.read_block(2, block, 404)
    run.deliver_block(block, [2])
    rule = "premature-readiness" if is_reachable else "isolated-readiness"
    assert run.find_violations() == {(rule, 2)}


@pytest.mark.parametrize(("tip_index", "is_correct"), [(0, False), (1, True), (2, False)])
def test_the_tip_is_the_first_delivery_at_the_greatest_height(run, tip_index, is_correct):
    parent = run.relay_block()
    tip = [parent, run.relay_block(parent), run.relay_block(parent, extra=b"x")][tip_index]
    run.add_reply("node_status", 1, tip_height=tip.height, tip_id=tip.block_id)
    assert run.find_violations() == (set() if is_correct else {("wrong-tip", 1)})


@pytest.mark.parametrize("status", [404, 503, 410, 500])
def test_an_absent_block_is_neither_pruned_nor_an_internal_error(run, status):
    block = run.relay_block(nodes=[0, 1])
    run.read_block(2, block, status)
    run.deliver_block(block, [2])
    assert run.find_violations() == (set() if status in (404, 503) else {("wrong-read-status", 2)})


@pytest.mark.parametrize(
    ("ending", "first_index", "transaction_count", "is_correct"),
    [
        (None, 2, 4, True),
        (None, 0, 2, True),
        (None, 0, 4, False),
        (None, 3, 5, False),
        ("delete", 2, 4, False),
        ("restart", 2, 4, False),
    ],
)
def test_an_append_extends_a_live_draft_once(
    run, ending, first_index, transaction_count, is_correct
):
    run.add_reply("draft_create", 0, 201, draft_id="d")
    fields = {"draft_id": "d", "appended_count": 2}
    run.add_reply("draft_append", 0, first_index=0, transaction_count=2, **fields)
    if ending == "delete":
        run.add_reply("draft_delete", 0, draft_id="d")
    elif ending == "restart":
        run.restart_node(0)
    run.add_reply(
        "draft_append", 0, first_index=first_index, transaction_count=transaction_count, **fields
    )
    assert run.find_violations() == (set() if is_correct else {("wrong-draft-reply", 0)})

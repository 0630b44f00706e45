"""The pruning, checkpoint, producer rotation and pool rules, on synthetic histories."""

import pytest

from history_builder import OTHER_KEY, PRODUCER_KEY, HistoryBuilder, get_public_key

ROTATED_SET = [
    {"key": get_public_key(PRODUCER_KEY), "first_height": None, "last_height": 1},
    {"key": get_public_key(OTHER_KEY), "first_height": 2},
]


@pytest.fixture
def run(tmp_path):
    return HistoryBuilder(tmp_path)


@pytest.mark.parametrize(
    ("prune_status", "height", "read_status", "rule"),
    [
        (200, 1, 410, None),
        (0, 1, 410, None),
        (0, 1, 200, None),
        (503, 1, 410, None),
        (200, 1, 200, "pruned-block-status"),
        (200, 2, 410, "lost-block"),
        (400, 1, 410, "lost-block"),
    ],
)
def test_reads_answer_410_exactly_for_pruned_blocks(run, prune_status, height, read_status, rule):
    parent = run.relay_block()
    blocks = [parent, run.relay_block(parent)]
    run.prune_blocks(1, below_height=2, status=prune_status)
    run.read_block(1, blocks[height - 1], read_status)
    assert run.find_violations() == ({(rule, 1)} if rule else set())


@pytest.mark.parametrize(
    ("start_index", "rule"), [(0, "pruned-event"), (2, None), (3, "stream-gap")]
)
def test_a_replay_omits_exactly_the_pruned_events(run, start_index, rule):
    run.relay_block(run.relay_block())
    run.prune_blocks(1, below_height=2)
    run.open_subscription(1, run.logs[1][start_index:])
    assert run.find_violations() == ({(rule, 1)} if rule else set())


def test_a_pruned_node_is_not_a_path_for_the_pruned_block(run):
    child = run.relay_block(run.relay_block())
    run.prune_blocks(1, below_height=2)
    run.restart_node(2, wiped=True)
    run.add_event(2, "held", child)
    assert run.find_violations() == set()


@pytest.mark.parametrize(
    ("events", "rule"),
    [
        ([("held", 2), ("delivered", 2)], None),
        ([("held", 1), ("held", 2), ("delivered", 2)], "block-below-checkpoint"),
        ([("held", 2)], "undelivered-block"),
        ([], "missing-block"),
    ],
)
def test_a_node_delivers_exactly_the_blocks_above_its_checkpoint(run, events, rule):
    parent = run.relay_block()
    blocks = [parent, run.relay_block(parent)]
    run.restart_node(2, wiped=True, checkpoint_height=1, checkpoint_id=parent.block_id)
    for event_type, height in events:
        run.add_event(2, event_type, blocks[height - 1])
    assert run.find_violations() == ({(rule, 2)} if rule else set())


@pytest.mark.parametrize(
    ("is_updated", "is_delivered", "rule"),
    [
        (False, False, None),
        (True, True, None),
        (False, True, "unauthorized-producer"),
        (True, False, "missing-block"),
    ],
)
def test_a_lagging_node_holds_a_block_once_its_set_admits_it(run, is_updated, is_delivered, rule):
    for node in (0, 1):
        run.add_reply("set_producers", node, producers=ROTATED_SET)
    block = run.relay_block(run.relay_block(), nodes=[0, 1], key=OTHER_KEY)
    if is_updated:
        run.add_reply("set_producers", 2, producers=ROTATED_SET)
    if is_delivered:
        run.deliver_block(block, [2])
    assert run.find_violations() == ({(rule, 2)} if rule else set())


def test_detects_a_block_above_its_producers_last_height(run):
    run.add_reply("set_producers", 2, producers=ROTATED_SET)
    run.relay_block(run.relay_block())
    assert run.find_violations() == {("unauthorized-producer", 2)}


def test_the_producer_set_survives_a_restart(run):
    for node, producers in enumerate([ROTATED_SET[::-1], [{"key": get_public_key(PRODUCER_KEY)}]]):
        run.add_reply("set_producers", node, producers=ROTATED_SET)
        run.restart_node(node)
        run.add_reply("get_producers", node, producers=producers)
    assert run.find_violations() == {("wrong-producer-set", 1)}


@pytest.mark.parametrize(
    ("remove_status", "added_count", "is_correct"),
    [(200, 1, True), (200, 0, False), (200, 2, False), (0, 0, True), (0, 1, True), (400, 1, False)],
)
def test_only_removed_transactions_are_added_again(run, remove_status, added_count, is_correct):
    run.add_reply("pool_add", 1, transaction_ids=["aa", "bb"], added_count=2)
    run.add_reply("pool_remove", 1, remove_status, transaction_ids=["aa"])
    counts = {"added_count": added_count, "duplicate_count": 2 - added_count}
    run.add_reply("pool_add", 1, transaction_ids=["aa", "bb"], **counts)
    assert run.find_violations() == (set() if is_correct else {("wrong-pool-count", 1)})


@pytest.mark.parametrize(
    ("is_restarted", "second_epoch", "rule"),
    [
        (False, "first", None),
        (True, "second", None),
        (False, "second", "unstable-pool-epoch"),
        (True, "first", "reused-pool-epoch"),
    ],
)
def test_pool_epoch_changes_exactly_at_a_restart(run, is_restarted, second_epoch, rule):
    run.add_reply("pool_add", 1, transaction_ids=[], pool_epoch="first")
    if is_restarted:
        run.restart_node(1)
    run.add_reply("node_status", 1, pool_epoch=second_epoch)
    assert run.find_violations() == ({(rule, 1)} if rule else set())

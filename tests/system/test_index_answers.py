"""The answers that follow from the index after decisions, checkpoints and restarts."""

import contextlib
import itertools
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from block_format import CHAIN_ID
from disk_faults import reset_decisions
from ledger_requests import (
    archive_block,
    prune_blocks,
    read_block,
    reject_block,
    set_head,
    undo_rejection,
)
from node_process import wait_until

UNKNOWN_ID = "ab" * 32


def restart_node(node, **options):
    node.stop()
    node.options |= options
    node.start()


def stop_and_reset_decisions(node):
    node.stop()
    reset_decisions(node)


def undo_prune(node, from_height):
    return node.send_request("POST", "/v1/prune/undo", {"from_height": from_height})


def start_with_orphan(start_node):
    """Returns a node without peers that holds only the block at height 2, and both imports."""
    producer = start_node()
    chain = producer.publish_chain(2)
    imports = [archive_block(producer, block_id) for block_id in chain]
    node = start_node(checkpoint=f"1:{UNKNOWN_ID}", peer=[producer.address])
    node.wait_for_transactions(chain[1])
    producer.stop()
    restart_node(node, checkpoint=f"0:{CHAIN_ID}")
    return node, chain, imports


def test_descendant_is_refused_through_headers_below_the_prune_height(start_node):
    producer = start_node()
    node = start_node(producer)
    rejected_id = producer.publish_block([b"invalid"])
    node.wait_for_status(tip_id=rejected_id)
    assert reject_block(node, rejected_id).status == 200
    node.publish_chain(5)
    assert prune_blocks(node, 5).status == 200
    node.stop()
    branch = producer.publish_chain(7, rejected_id)
    restart_node(producer)  # Ends the retained streams.
    node.start()
    statuses = (200, 410)
    wait_until(lambda: read_block(node, branch[-1]).status in statuses, "the last descendant")
    assert [read_block(node, block_id).status for block_id in branch[3:]] == [410] * 4


def test_descendant_is_refused_through_a_pruned_header(start_node):
    producer = start_node()
    node = start_node(producer)
    rejected_id = producer.publish_block([b"invalid"])
    node.wait_for_status(tip_id=rejected_id)
    assert reject_block(node, rejected_id).status == 200
    node.stop()
    descendant_id = producer.publish_chain(2, rejected_id)[-1]
    assert prune_blocks(producer, 3).status == 200
    restart_node(producer)
    node.start()
    statuses = (200, 410)
    wait_until(lambda: read_block(node, descendant_id).status in statuses, "the descendant")
    assert read_block(node, descendant_id).status == 410


def test_recovered_blocks_are_delivered_before_the_api_opens(node):
    tip_id = CHAIN_ID
    for _ in range(100):
        tip_id = node.publish_block([], tip_id)
    stop_and_reset_decisions(node)
    node.start()
    node.publish_block([], tip_id)


def test_undo_of_a_prune_below_the_checkpoint_is_refused(node):
    chain = node.publish_chain(5)
    imports = [archive_block(node, block_id) for block_id in chain[:3]]
    assert prune_blocks(node, 4).status == 200
    stop_and_reset_decisions(node)
    restart_node(node, checkpoint=f"3:{chain[2]}")
    assert "wipe --keep-blocks" in undo_prune(node, 1).get_error_message(409)
    assert undo_prune(node, 4).status == 200
    stop_and_reset_decisions(node)
    restart_node(node, checkpoint=None)
    assert [node.send_request(*request).status for request in imports] == [201] * 3
    node.wait_for_status(tip_id=chain[-1], held_block_count=5)


def test_returning_checkpoint_repeats_no_invalid_event(start_node):
    producer = start_node()
    chain = producer.publish_chain(4)
    assert prune_blocks(producer, 4).status == 200
    node = start_node(producer, checkpoint=f"1:{chain[2]}")
    node.wait_for_status(held_block_count=1)
    producer.stop()
    for checkpoint in f"1:{UNKNOWN_ID}", f"1:{chain[2]}":
        restart_node(node, checkpoint=checkpoint)
    last_id = node.publish_block([], chain[2])
    with node.follow_events() as events:
        earlier_events = itertools.takewhile(lambda event: event["block_id"] != last_id, events)
        event_types = [event["event"] for event in earlier_events if event["block_id"] == chain[3]]
    assert event_types == ["held", "invalid"]


def test_block_that_is_finalized_before_its_return_can_be_imported(node):
    chain = node.publish_chain(3)
    imports = [archive_block(node, block_id) for block_id in chain[1:]]
    assert reject_block(node, chain[1]).status == 200
    assert undo_rejection(node, chain[1]).status == 200
    assert set_head(node, chain[2], chain[2]).status == 200
    for request in imports:
        assert node.send_request(*request).get_json(201)["delivered"]
    node.wait_for_status(tip_id=chain[2], held_block_count=3)


def test_concurrent_decisions_get_their_own_answers(node):
    chain = node.publish_chain(8)

    def list_answered_heads(head_id):
        return {set_head(node, head_id).get_json()["head_id"] for _ in range(40)}

    with ThreadPoolExecutor(len(chain)) as executor:
        assert list(executor.map(list_answered_heads, chain)) == [{item} for item in chain]


def test_restored_orphan_is_not_reported_as_delivered(start_node):
    node, chain, imports = start_with_orphan(start_node)
    assert reject_block(node, chain[1]).status == 200
    assert undo_rejection(node, chain[1]).status == 200
    assert node.send_request(*imports[1]).get_json(201)["delivered"] is False


@pytest.mark.parametrize("is_former_index", [False, True])
def test_rejected_orphan_stays_refused_after_its_parent_is_delivered(start_node, is_former_index):
    node, chain, imports = start_with_orphan(start_node)
    assert reject_block(node, chain[1]).status == 200
    if is_former_index:
        node.stop()
        with contextlib.closing(sqlite3.connect(node.directory / "index.sqlite")) as index:
            index.executescript("UPDATE decisions SET max_refused_height = 0")
        node.start()
    assert node.send_request(*imports[0]).status == 201
    assert "rejected" in node.send_request(*imports[1]).get_error_message(409)


def test_corrected_chain_name_delivers(start_node):
    node = start_node(chain="mistyped")
    restart_node(node, chain="system-test")
    assert node.get_status()["tip_id"] == CHAIN_ID
    node.wait_for_status(tip_id=node.publish_block([]))


@pytest.mark.parametrize("corrected_height", [0, 3])
def test_replaced_checkpoint_is_not_the_tip(node, corrected_height):
    chain = [CHAIN_ID, *node.publish_chain(6)]
    assert set_head(node, chain[5], chain[4]).status == 200
    restart_node(node, checkpoint=f"4000:{UNKNOWN_ID}")
    restart_node(node, checkpoint=f"{corrected_height}:{chain[corrected_height]}")
    status = node.get_status()
    assert [status[f"{name}_id"] for name in ("finalized", "head", "tip")] == chain[4:]


@pytest.mark.parametrize(("height", "field_name"), [(3, "finalized_id"), (5, "head_id")])
def test_checkpoint_that_contradicts_a_decision_is_refused(node, height, field_name):
    chain = node.publish_chain(6)
    assert set_head(node, chain[4], chain[3]).status == 200
    node.stop()
    with pytest.raises(AssertionError, match=f"is not on the chain of {field_name}"):
        restart_node(node, checkpoint=f"{height}:{UNKNOWN_ID}")
    node.process = None
    restart_node(node, checkpoint=f"3:{chain[2]}")
    status = node.get_status()
    assert [status[f"{name}_id"] for name in ("finalized", "head", "tip")] == chain[3:]


def test_second_checkpoint_keeps_the_finality_of_a_delivered_checkpoint(node):
    chain = node.publish_chain(2)
    competitor_id = node.publish_block([b"competitor"], chain[0])
    assert set_head(node, chain[1], chain[1]).status == 200
    restart_node(node, checkpoint=f"2:{chain[1]}")
    with pytest.raises(AssertionError, match="is not on the chain of finalized_id"):
        restart_node(node, checkpoint=f"2:{competitor_id}")
    node.process = None
    restart_node(node, checkpoint=f"2:{chain[1]}")
    assert node.get_status()["finalized_id"] == chain[1]


def test_head_at_a_delivered_checkpoint_is_replaced_with_it(node):
    stale_id, correct_id = (node.publish_block([data], CHAIN_ID) for data in (b"stale", b"correct"))
    restart_node(node, checkpoint=f"1:{stale_id}")
    assert set_head(node, stale_id).status == 200
    restart_node(node, checkpoint=f"1:{correct_id}")
    assert node.get_status()["tip_id"] == correct_id


def start_node_with_a_checkpoint_gap(start_node):
    """Returns the node, and the checkpoint's ancestor below the gap, which was never its tip."""
    producer = start_node()
    node = start_node(producer)
    node.wait_for_transactions(producer.publish_block([b"competitor"], CHAIN_ID))
    ancestor_id = producer.publish_block([b"ancestor"], CHAIN_ID)
    node.wait_for_transactions(ancestor_id)
    node.stop()
    restart_node(node, checkpoint=f"3:{producer.publish_chain(2, ancestor_id)[1]}")
    return node, ancestor_id


def test_ancestor_below_a_checkpoint_gap_cannot_be_rejected(start_node):
    node, ancestor_id = start_node_with_a_checkpoint_gap(start_node)
    assert reject_block(node, ancestor_id).status == 409


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the former tip counts as the ancestor"
)
def test_ancestor_below_a_checkpoint_gap_can_be_finalized(start_node):
    node, ancestor_id = start_node_with_a_checkpoint_gap(start_node)
    assert set_head(node, ancestor_id, ancestor_id).status == 200


def test_import_repairs_damage_that_the_node_has_not_detected(node):
    block_id = node.publish_chain(1)[0]
    request = archive_block(node, block_id)
    node.stop()
    (path,) = node.directory.glob("blocks/*.block")
    transaction = request[2][4:40]
    path.write_bytes(path.read_bytes().replace(transaction, bytes(len(transaction))))
    node.start()
    assert node.send_request(*request).status == 200
    assert node.send_request("GET", f"/v1/blocks/{block_id}/transactions").body == request[2]

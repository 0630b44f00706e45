"""Start-up undoes only the decisions of a stale index, and only those that would delete a file."""

import shutil
import signal

import pytest

from disk_faults import back_up_index, delete_index, restore_index
from ledger_requests import (
    archive_block,
    prune_blocks,
    read_block,
    reject_block,
    undo_rejection,
    wait_for_block_files,
)
from test_start_up_recovery import assert_blocks_are_readable

DECISION_KINDS = ["prune", "reject"]


def delete_block(node, kind, block_ids):
    """Deletes block_ids[1] and one other of the three blocks."""
    (prune_blocks(node, 3) if kind == "prune" else reject_block(node, block_ids[1])).get_json()
    wait_for_block_files(node, 1)


def undo_deletion(node, kind, block_ids):
    if kind == "prune":
        node.send_request("POST", "/v1/prune/undo", {"from_height": 0}).get_json()
    else:
        undo_rejection(node, block_ids[1]).get_json()


def import_blocks(node, requests):
    for request in requests:
        assert node.send_request(*request).status in (200, 201)


def back_up_running_node(node):
    node.stop()
    backup = back_up_index(node)
    node.start()
    return backup


def restart_with_index(node, backup):
    node.stop(signal.SIGKILL)
    restore_index(node, backup)
    node.start()


@pytest.mark.parametrize("kind", DECISION_KINDS)
def test_repeated_decision_supersedes_its_undo(node, kind):
    block_ids = node.publish_chain(3)
    imports = [archive_block(node, block_id) for block_id in block_ids]
    delete_block(node, kind, block_ids)
    first_backup = back_up_running_node(node)
    undo_deletion(node, kind, block_ids)
    delete_block(node, kind, block_ids)
    second_backup = back_up_running_node(node)
    restart_with_index(node, first_backup)
    assert read_block(node, block_ids[1]).status == 410

    # The next undo is later than both backups.
    undo_deletion(node, kind, block_ids)
    import_blocks(node, imports)
    restart_with_index(node, second_backup)
    assert_blocks_are_readable(node, block_ids)


@pytest.mark.parametrize("kind", DECISION_KINDS)
def test_undo_files_of_another_node_have_no_effect(start_node, kind):
    node, other_node = start_node(), start_node()
    block_ids = node.publish_chain(3)
    import_blocks(other_node, [archive_block(node, block_id) for block_id in block_ids])
    delete_block(node, kind, block_ids)
    delete_block(other_node, kind, block_ids)
    undo_deletion(other_node, kind, block_ids)
    node.stop()
    (undo_path,) = other_node.directory.glob("blocks/*.undo")
    shutil.copy(undo_path, node.directory / "blocks")
    node.start()
    assert read_block(node, block_ids[1]).status == 410


@pytest.mark.parametrize("kind", DECISION_KINDS)
@pytest.mark.parametrize("is_saved_again", [False, True])
def test_index_from_before_a_rebuild_deletes_no_block(node, kind, is_saved_again):
    block_ids = node.publish_chain(3)
    imports = [archive_block(node, block_id) for block_id in block_ids]
    delete_block(node, kind, block_ids)
    node.stop()
    backup = back_up_index(node)
    delete_index(node)
    node.start()
    if is_saved_again:
        import_blocks(node, imports)
        block_ids += node.publish_chain(2, block_ids[-1])
    restart_with_index(node, backup)
    if is_saved_again:
        assert_blocks_are_readable(node, block_ids)
    else:
        assert read_block(node, block_ids[1]).status == 410


def test_decision_during_a_downgrade_supersedes_an_undo(node, tmp_path):
    block_ids = node.publish_chain(3)
    backup = back_up_running_node(node)
    delete_block(node, "reject", block_ids)
    undo_deletion(node, "reject", block_ids)
    (undo_path,) = node.directory.glob("blocks/*.undo")
    # Without the file, the node behaves like version 0.4.0.
    moved_path = undo_path.rename(tmp_path / "undo")
    restart_with_index(node, backup)
    reject_block(node, block_ids[1]).get_json()
    node.stop()
    moved_path.rename(undo_path)
    node.start()
    assert read_block(node, block_ids[1]).status == 410

"""An older index beside the blocks of a longer history of decisions."""

import pytest

from disk_faults import back_up_index, delete_index, wipe_storage
from ledger_requests import (
    archive_block,
    prune_blocks,
    reject_block,
    undo_rejection,
    wait_for_block_files,
)
from test_start_up_recovery import assert_blocks_are_readable
from test_undo_files import back_up_running_node, import_blocks, restart_with_index

OPEN_BUG = pytest.mark.xfail(strict=True, reason="a start without block files records no rebuild")


@pytest.mark.parametrize("is_parent_rejected_again", [False, True])
def test_restored_index_repeats_the_undo_of_a_nested_rejection(node, is_parent_rejected_again):
    block_ids = node.publish_chain(3)
    imports = [archive_block(node, block_id) for block_id in block_ids]
    _, parent_id, child_id = block_ids
    reject_block(node, child_id).get_json()
    reject_block(node, parent_id).get_json()
    wait_for_block_files(node, 1)
    backup = back_up_running_node(node)
    undo_rejection(node, parent_id).get_json()
    undo_rejection(node, child_id).get_json()
    if is_parent_rejected_again:
        reject_block(node, parent_id).get_json()
        undo_rejection(node, parent_id).get_json()
    import_blocks(node, imports)
    block_ids += node.publish_chain(2, child_id)
    restart_with_index(node, backup)
    assert_blocks_are_readable(node, block_ids)


@pytest.mark.parametrize(
    ("prune_height", "delete_files"),
    [
        (3, delete_index),
        pytest.param(4, delete_index, marks=OPEN_BUG),
        pytest.param(3, wipe_storage, marks=OPEN_BUG),
    ],
)
def test_index_from_before_a_start_without_blocks_deletes_no_block(
    node, prune_height, delete_files
):
    block_ids = node.publish_chain(3)
    imports = [archive_block(node, block_id) for block_id in block_ids]
    prune_blocks(node, prune_height).get_json()
    wait_for_block_files(node, 4 - prune_height)
    node.stop()
    backup = back_up_index(node)
    delete_files(node)
    node.start()
    import_blocks(node, imports)
    restart_with_index(node, backup)
    assert_blocks_are_readable(node, block_ids)

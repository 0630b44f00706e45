"""An older index beside the blocks of a longer history of decisions."""

import shutil

import pytest

from disk_faults import back_up_index, delete_index, restore_index, wipe_storage
from ledger_requests import (
    archive_block,
    prune_blocks,
    read_block,
    reject_block,
    set_head,
    undo_rejection,
    wait_for_block_files,
)
from test_start_up_recovery import assert_blocks_are_readable, get_block_path, start_with_errors
from test_undo_files import (
    DECISION_KINDS,
    back_up_running_node,
    delete_block,
    import_blocks,
    restart_with_index,
    undo_deletion,
)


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
    ("prune_height", "delete_files"), [(3, delete_index), (4, delete_index), (3, wipe_storage)]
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


def copy_running_node(node, backup_directory):
    node.stop()
    shutil.copytree(node.directory, backup_directory)
    node.start()


@pytest.mark.parametrize("kind", DECISION_KINDS)
def test_index_from_before_a_full_restore_deletes_no_block(node, kind, tmp_path):
    block_ids = node.publish_chain(3)
    copy_running_node(node, tmp_path / "backup")
    delete_block(node, kind, block_ids)
    node.stop()
    backup = back_up_index(node)
    shutil.rmtree(node.directory)
    (tmp_path / "backup").rename(node.directory)
    node.start()
    block_ids += node.publish_chain(1, block_ids[-1])
    restart_with_index(node, backup)
    assert_blocks_are_readable(node, block_ids)


@pytest.mark.parametrize("kind", DECISION_KINDS)
def test_older_block_directory_reverses_no_decision(node, kind, tmp_path):
    block_ids = node.publish_chain(3)
    copy_running_node(node, tmp_path / "backup")
    delete_block(node, kind, block_ids)
    node.stop()
    shutil.copytree(tmp_path / "backup/blocks", node.directory / "blocks", dirs_exist_ok=True)
    node.start()
    assert read_block(node, block_ids[1]).status == 410
    wait_for_block_files(node, 1)
    assert len(list(node.directory.glob("blocks/*.undo"))) == 1


@pytest.mark.parametrize("kind", DECISION_KINDS)
def test_snapshot_from_before_an_undo_keeps_blocks_with_temporary_names(node, kind):
    block_ids = node.publish_chain(3)
    imports = [archive_block(node, block_id) for block_id in block_ids]
    delete_block(node, kind, block_ids)
    backup = back_up_index(node)  # The node is idle.
    undo_deletion(node, kind, block_ids)
    import_blocks(node, imports)
    node.stop()
    # A power loss may revert the renames.
    for index, path in enumerate(sorted(node.directory.glob("blocks/*.block"))):
        path.rename(path.with_name(f"{index}.incoming"))
    restore_index(node, backup)
    node.start()
    assert_blocks_are_readable(node, block_ids)


@pytest.mark.parametrize("is_start_interrupted", [False, True])
def test_restored_index_holds_a_later_block_below_its_finalized_height(node, is_start_interrupted):
    head_id = node.publish_chain(2)[-1]
    set_head(node, head_id, head_id).get_json()
    node.stop()
    backup = back_up_index(node)
    delete_index(node)
    node.start()
    side_id = node.publish_block([b"side"])
    node.stop()
    restore_index(node, backup)
    if is_start_interrupted:
        with pytest.raises(AssertionError, match="Input/output error"):
            start_with_errors(node, get_block_path(node, side_id), "fdatasync")
    node.start()
    assert read_block(node, side_id).status == 200
    node.wait_for_status(tip_id=head_id, finalized_id=head_id)

"""A restored index changes nothing, and a restored or lost commit log loses no block."""

import shutil

import pytest

from disk_faults import (
    back_up_index,
    back_up_running_node,
    delete_index,
    get_commit_log,
    get_start_error,
    recover_storage,
    reset_decisions,
    restart_with_index,
    restore_index,
    wipe_storage,
)
from ledger_requests import (
    DECISION_KINDS,
    archive_block,
    delete_block,
    import_blocks,
    prune_blocks,
    read_block,
    reject_block,
    set_head,
    undo_deletion,
    undo_rejection,
    wait_for_block_files,
)
from test_start_up_recovery import assert_blocks_are_readable, start_with_errors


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
def test_commit_log_of_another_node_is_refused(start_node, kind):
    node, other_node = start_node(), start_node()
    block_ids = node.publish_chain(3)
    import_blocks(other_node, [archive_block(node, block_id) for block_id in block_ids])
    delete_block(node, kind, block_ids)
    delete_block(other_node, kind, block_ids)
    undo_deletion(other_node, kind, block_ids)
    node.stop()
    other_log = get_commit_log(other_node)
    shutil.copy(other_log, node.directory / "blocks")
    assert other_log.name in get_start_error(node)
    (node.directory / "blocks" / other_log.name).unlink()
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
    reset_decisions(node)
    node.start()
    if is_saved_again:
        import_blocks(node, imports)
        block_ids += node.publish_chain(2, block_ids[-1])
    restart_with_index(node, backup)
    if is_saved_again:
        assert_blocks_are_readable(node, block_ids)
    else:
        assert read_block(node, block_ids[1]).status == 404
        wait_for_block_files(node, 1)


def test_restored_index_keeps_a_rejection_that_followed_an_undo(node):
    block_ids = node.publish_chain(3)
    backups = [back_up_running_node(node)]
    delete_block(node, "reject", block_ids)
    undo_deletion(node, "reject", block_ids)
    backups.append(back_up_running_node(node))
    reject_block(node, block_ids[1]).get_json()
    for backup in backups:
        restart_with_index(node, backup)
        assert read_block(node, block_ids[1]).status == 410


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
    [(3, reset_decisions), (4, reset_decisions), (3, wipe_storage)],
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
    assert "ends before the index" in get_start_error(node)
    recover_storage(node)
    node.start()
    assert read_block(node, block_ids[1]).status == 410
    prune_blocks(node, 0).get_json()
    assert node.get_status()["held_block_count"] == 1


@pytest.mark.parametrize("kind", DECISION_KINDS)
def test_backup_copied_over_newer_blocks_deletes_none(node, kind, tmp_path):
    block_ids = node.publish_chain(3)
    imports = [archive_block(node, block_id) for block_id in block_ids]
    delete_block(node, kind, block_ids)
    copy_running_node(node, tmp_path / "backup")
    undo_deletion(node, kind, block_ids)
    import_blocks(node, imports)
    block_ids += node.publish_chain(2, block_ids[-1])
    node.stop()
    shutil.copytree(tmp_path / "backup", node.directory, dirs_exist_ok=True)
    node.start()
    node.wait_for_log("blockrelay recover")
    undo_deletion(node, kind, block_ids)
    node.stop()
    recover_storage(node)
    node.start()
    assert_blocks_are_readable(node, block_ids)


@pytest.mark.parametrize("has_index", [False, True])
def test_lost_commit_log_names_a_remedy_that_works(node, has_index):
    block_ids = node.publish_chain(3)
    events = node.read_events(6)
    node.stop()
    get_commit_log(node).unlink()
    if not has_index:
        delete_index(node)
    assert f"blockrelay recover --data-dir {node.directory}" in get_start_error(node)
    recover_storage(node)
    node.start()
    assert_blocks_are_readable(node, block_ids)
    assert (node.read_events(6) == events) == has_index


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


def test_older_log_deletes_no_block_with_a_temporary_name(node, tmp_path):
    copy_running_node(node, tmp_path / "backup")
    (block_id,) = node.publish_chain(1)
    node.stop()
    path = node.directory / f"blocks/{block_id}.block"
    path.rename(path.with_name("99.incoming"))  # A power loss has reverted the rename.
    shutil.copytree(tmp_path / "backup", node.directory, dirs_exist_ok=True)
    node.start()
    assert path.stat().st_size > 0
    assert read_block(node, block_id).status == 404
    node.stop()
    recover_storage(node)
    node.start()
    assert_blocks_are_readable(node, [block_id])


def test_recovery_before_the_start_keeps_a_block_with_a_temporary_name(node, tmp_path):
    copy_running_node(node, tmp_path / "backup")
    (block_id,) = node.publish_chain(1)
    node.stop()
    (node.directory / f"blocks/{block_id}.block").rename(node.directory / "blocks/99.incoming")
    shutil.copytree(tmp_path / "backup", node.directory, dirs_exist_ok=True)
    recover_storage(node)
    node.start()
    assert_blocks_are_readable(node, [block_id])


@pytest.mark.parametrize("is_start_interrupted", [False, True])
def test_restored_index_keeps_a_later_block_below_its_finalized_height(node, is_start_interrupted):
    head_id = node.publish_chain(2)[-1]
    set_head(node, head_id, head_id).get_json()
    node.stop()
    backup = back_up_index(node)
    reset_decisions(node)
    node.start()
    side_id = node.publish_block([b"side"])
    node.stop()
    restore_index(node, backup)
    if is_start_interrupted:
        with pytest.raises(AssertionError, match="Input/output error"):
            start_with_errors(node, get_commit_log(node), "fdatasync")
    node.start()
    assert read_block(node, side_id).status == 200
    node.wait_for_status(tip_id=head_id, finalized_id=None)

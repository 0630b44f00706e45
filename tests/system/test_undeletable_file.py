"""A block file that cannot be deleted affects no other block."""

from ledger_requests import archive_block, import_blocks, prune_blocks, undo_deletion
from node_process import wait_until
from test_start_up_recovery import assert_blocks_are_readable, get_block_path


def make_undeletable(path):
    """unlink fails for a directory, even as root."""
    path.unlink()
    path.mkdir()


def test_undeletable_file_prevents_no_other_deletion_and_no_start(node):
    paths = [get_block_path(node, block_id) for block_id in node.publish_chain(5)]
    make_undeletable(paths[1])
    for below_height in (4, 5):
        assert paths[1].name in prune_blocks(node, below_height).get_error_message(503)
    assert [path.exists() for path in paths] == [False, True, False, False, True]
    node.stop()
    node.start()
    node.publish_chain(1, paths[-1].stem)
    node.wait_for_status(ready=True)
    assert paths[1].name in prune_blocks(node, 6).get_error_message(503)
    paths[1].rmdir()
    wait_until(lambda: prune_blocks(node, 6).status == 200, "a successful prune")


def test_undo_cancels_a_failed_deletion(node):
    block_ids = node.publish_chain(3)
    imports = [archive_block(node, block_id) for block_id in block_ids]
    path = get_block_path(node, block_ids[1])
    make_undeletable(path)
    assert prune_blocks(node, 3).status == 503
    undo_deletion(node, "prune", block_ids)
    path.rmdir()
    import_blocks(node, imports)
    prune_blocks(node, 2).get_json()
    assert path.is_file()
    assert_blocks_are_readable(node, block_ids[1:])

"""`blockrelay import` with blocks that the node refuses."""

from ledger_requests import prune_blocks, reject_block
from node_process import run_program


def test_refused_blocks_do_not_prevent_the_import_of_later_ones(start_node):
    source, node = start_node(), start_node(producer_key=None)
    chain = source.publish_chain(4)
    side_id = source.publish_block([b"side"], chain[1])

    def import_blocks(block_ids, expected_status):
        command = ("get-block", "--data-dir", source.directory, "--export", "-")
        archive = b"".join(run_program(*command, block_id).stdout for block_id in block_ids)
        command = ("import", "--data-dir", node.directory, "-")
        return run_program(*command, stdin=archive, expected_status=expected_status)

    import_blocks([*chain[:2], side_id], 0)
    assert reject_block(node, side_id).status == 200
    assert prune_blocks(node, 2).status == 200
    result = import_blocks([*chain[:2], side_id, *chain[2:]], 1)
    assert result.stdout.decode().split() == chain[1:]
    for block_id in chain[0], side_id:
        assert f"cannot import block_id={block_id}" in result.stderr.decode()
    assert node.get_status()["tip_id"] == chain[-1]

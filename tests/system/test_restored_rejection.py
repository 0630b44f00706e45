"""A restored index neither brings back an undone rejection nor loses a current one."""

import shutil
import signal

import pytest

from blockrelay_client import RelayClient
from disk_faults import back_up_index, delete_index, reset_decisions, restore_index
from ledger_requests import (
    archive_block,
    import_blocks,
    prune_blocks,
    read_block,
    reject_block,
    undo_rejection,
    wait_for_block_files,
)
from node_process import get_program_output
from test_producer_limits import set_producers


def test_restored_rejection_deletes_no_block_above_a_pruned_range(start_node):
    peer = start_node()
    node = start_node(peer)
    client = RelayClient(node.directory)
    (rejected_id,) = peer.publish_chain(1)
    node.wait_for_status(tip_height=1)
    client.reject_block(rejected_id)
    node.stop()
    backup = back_up_index(node)
    node.start()
    client.undo_rejection(rejected_id)
    tip_id = peer.publish_chain(4, rejected_id)[-1]
    node.wait_for_status(tip_id=tip_id)
    client.prune_blocks(5)
    wait_for_block_files(node, 1)
    node.stop()
    restore_index(node, backup)
    node.start()
    node.wait_for_status(peer_count=1, ready=True)
    assert read_block(node, rejected_id).get_json(410)["error"]["code"] == "block_pruned"
    assert node.send_request("GET", f"/v1/blocks/{tip_id}").status == 200


def test_restored_rejection_deletes_no_block_above_a_damaged_file(start_node):
    peer = start_node()
    node = start_node(peer)
    (rejected_id,) = peer.publish_chain(1)
    node.wait_for_status(tip_height=1)
    reject_block(node, rejected_id).get_json()
    node.stop()
    backup = back_up_index(node)
    node.start()
    undo_rejection(node, rejected_id).get_json()
    *_, lowest_id, tip_id = peer.publish_chain(5, rejected_id)
    node.wait_for_status(tip_id=tip_id)
    prune_blocks(node, 5).get_json()
    wait_for_block_files(node, 2)
    node.stop()
    (path,) = (node.directory / "blocks").glob(f"{lowest_id}*")
    path.write_bytes(bytes(path.stat().st_size))
    restore_index(node, backup)
    node.start()
    node.wait_for_status(peer_count=1, ready=True)
    assert read_block(node, tip_id).status == 200


@pytest.mark.parametrize("history", ["restart", "repeated_rejection", "rebuild"])
def test_restored_index_does_not_fetch_the_blocks_of_a_revoked_key(
    start_node, producer_key, tmp_path, history
):
    key_path = tmp_path / "second.key"
    keys = [producer_key.public_key, get_program_output("keygen", "--output", key_path)]
    peer = start_node(producer=keys)
    node = start_node(peer, producer=keys, producer_key=key_path)
    valid_id, *revoked_ids = peer.publish_chain(6)
    node.wait_for_status(tip_height=6)
    set_producers(node, {"key": keys[0], "last_height": 1}, {"key": keys[1]})
    reject_block(node, revoked_ids[0]).get_json()
    wait_for_block_files(node, 1)
    node.stop()
    backup = back_up_index(node)
    if history == "rebuild":
        delete_index(node)
    node.start()
    node.wait_for_status(ready=True)
    if history == "repeated_rejection":
        undo_rejection(node, revoked_ids[0]).get_json()
        reject_block(node, revoked_ids[0]).get_json()
    tip_id = node.publish_chain(3, valid_id)[-1]
    peer.wait_for_transactions(tip_id)
    prune_blocks(node, 4).get_json()
    wait_for_block_files(node, 1)
    node.stop()
    restore_index(node, backup)
    node.start()
    node.wait_for_status(peer_count=1, ready=True)
    is_held = read_block(node, revoked_ids[-1]).status == 200
    assert (is_held, node.get_status()["tip_height"]) == (False, 4)


@pytest.mark.parametrize("history", ["restart", "rebuild", "checkpoint", "merged_copy"])
def test_rejection_below_a_gap_stays_unless_it_was_undone(start_node, tmp_path, history):
    producer, node = start_node(), start_node()
    block_ids = producer.publish_chain(5)
    imports = [archive_block(producer, block_id) for block_id in block_ids]
    import_blocks(node, imports[:1])
    reject_block(node, block_ids[0]).get_json()
    node.stop()
    backup = back_up_index(node)
    ignore_log = shutil.ignore_patterns("*.commits")
    shutil.copytree(node.directory / "blocks", tmp_path / "blocks", ignore=ignore_log)
    if history == "rebuild":
        reset_decisions(node)
    elif history == "checkpoint":
        node.options["checkpoint"] = f"4:{block_ids[3]}"
    node.start()
    node.options.pop("checkpoint", None)
    if history == "merged_copy":
        undo_rejection(node, block_ids[0]).get_json()
    if history == "restart":
        block_ids[-1] = node.publish_chain(4, node.publish_block([b"other"]))[-1]
    else:
        import_blocks(node, imports[-1:] if history == "checkpoint" else imports)
    prune_blocks(node, 5).get_json()
    wait_for_block_files(node, 1)
    for _ in range(2):
        node.stop(signal.SIGKILL)
        if history == "merged_copy":
            shutil.copytree(tmp_path / "blocks", node.directory / "blocks", dirs_exist_ok=True)
        restore_index(node, backup)
        node.start()
        code = read_block(node, block_ids[0]).get_json(410)["error"]["code"]
        assert (code == "block_rejected") == (history in ("restart", "checkpoint"))
        assert read_block(node, block_ids[-1]).status == 200

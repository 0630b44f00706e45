"""After a write has failed, the node's answers agree with the state that a restart finds."""

import signal

import pytest

from block_format import encode_list
from disk_faults import get_commit_log
from ledger_requests import prune_blocks, read_block, reject_block, set_head, undo_rejection
from node_process import CHAIN_ID, run_program
from system_call_faults import inject_errors

SYNC_CALLS = "fsync,fdatasync"


def undo_prune(node, from_height):
    return node.send_request("POST", "/v1/prune/undo", {"from_height": from_height})


def set_producer(node, key):
    return node.send_request("PUT", "/v1/producers", {"producers": [{"key": key}]})


def read_state(node, block_ids):
    status = node.get_status()
    keys = ("head_id", "finalized_id", "prune_height")
    statuses = [read_block(node, block_id).status for block_id in block_ids]
    return [status[key] for key in keys], statuses, node.get_json("/v1/producers")


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("kind", ["prune", "reject", "head", "producers"])
def test_failed_decision_has_no_effect_after_a_restart(node, producer_key, kind, is_reversed):
    block_ids = node.publish_chain(5)
    side_id = node.publish_block([b"side"], block_ids[2])
    set_head(node, block_ids[3]).get_json()
    set_producer(node, producer_key.public_key).get_json()
    send_decision, send_reversal = {
        "prune": (lambda: prune_blocks(node, 4), lambda: undo_prune(node, 0)),
        "reject": (
            lambda: reject_block(node, block_ids[4]),
            lambda: undo_rejection(node, block_ids[4]),
        ),
        "head": (lambda: set_head(node, side_id, side_id), lambda: set_head(node, block_ids[3])),
        "producers": (
            lambda: set_producer(node, "ab" * 32),
            lambda: set_producer(node, producer_key.public_key),
        ),
    }[kind]
    expected_state = read_state(node, block_ids)
    with inject_errors(node, get_commit_log(node), SYNC_CALLS):
        assert send_decision().status == 503
        # A failed commit may be on the disk, so a request that changes nothing needs a sync too.
        assert not is_reversed or send_reversal().status == 503
    if is_reversed:
        send_reversal().get_json()
    assert read_state(node, block_ids) == expected_state
    node.stop(signal.SIGKILL)
    node.start()
    assert read_state(node, block_ids) == expected_state


def test_decision_that_the_index_refuses_has_no_effect_after_a_restart(node):
    block_ids = node.publish_chain(3)
    expected_state = read_state(node, block_ids)
    with inject_errors(node, node.directory / "index.sqlite-wal", "pwrite64"):
        assert reject_block(node, block_ids[2]).status == 503
    node.stop(signal.SIGKILL)
    node.start()
    assert read_state(node, block_ids) == expected_state


def test_save_with_a_failed_rename_is_repeated(node):
    # A start creates 16 temporary files, and uses the last one first.
    with inject_errors(node, node.directory / "blocks/15.incoming", "rename,renameat,renameat2"):
        response = node.send_request("POST", f"/v1/blocks?parent={CHAIN_ID}", encode_list([b"a"]))
        assert response.status == 503
    node.wait_for_status(tip_height=1)
    first_id = node.get_status()["tip_id"]
    assert read_block(node, first_id).status == 200
    assert {path.stem for path in node.directory.glob("blocks/*.block")} == {first_id}


def test_repeated_prune_needs_a_sync_after_a_failed_commit(node):
    block_ids = node.publish_chain(3)
    with inject_errors(node, get_commit_log(node), SYNC_CALLS):
        assert set_head(node, block_ids[0]).status == 503
        assert prune_blocks(node, 0).status == 503
    prune_blocks(node, 0).get_json()


def test_revocation_is_saved_after_a_failed_admission(node, producer_key):
    set_producer(node, "ab" * 32).get_json()
    with inject_errors(node, get_commit_log(node), SYNC_CALLS):
        assert set_producer(node, producer_key.public_key).status == 503
    set_producer(node, "ab" * 32).get_json()
    node.stop(signal.SIGKILL)
    run_program("wipe", "--data-dir", node.directory)
    node.start()
    target = f"/v1/blocks?parent={node.get_status()['tip_id']}"
    assert b"not in the producer set" in node.send_request("POST", target, encode_list([b"a"])).body

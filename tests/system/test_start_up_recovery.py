"""Startup keeps every block that may have been held."""

import contextlib
import shutil
import signal

import pytest

from disk_faults import (
    back_up_index,
    delete_index,
    get_commit_log,
    recover_storage,
    reset_decisions,
    restore_index,
)
from ledger_requests import (
    archive_block,
    prune_blocks,
    read_block,
    reject_block,
    set_head,
    undo_rejection,
    wait_for_block_files,
)
from node_process import PROGRAM, wait_until
from system_call_faults import count_injections, inject_errors, make_strace_command


def get_block_path(node, block_id):
    return node.directory / f"blocks/{block_id}.block"


def read_transactions(node, block_id):
    return node.send_request("GET", f"/v1/blocks/{block_id}/transactions")


def assert_blocks_are_readable(node, block_ids):
    assert {read_transactions(node, block_id).status for block_id in block_ids} == {200}
    node.wait_for_status(tip_id=block_ids[-1])


def start_with_errors(node, path, system_calls, injection="error=EIO"):
    # With -D, the node remains the child process.
    node.launcher = (*make_strace_command(node, path, system_calls, injection), "-D", PROGRAM)
    try:
        node.start()
    except AssertionError:
        node.process = None
        raise
    finally:
        node.launcher = (PROGRAM,)


@pytest.mark.parametrize("is_incoming", [False, True])
def test_read_error_at_start_up_deletes_no_block(node, is_incoming):
    block_ids = node.publish_chain(3)
    node.stop()
    path = get_block_path(node, block_ids[1])
    if is_incoming:  # A power loss has reverted the rename.
        path = path.rename(path.with_name("99.incoming"))
    else:
        reset_decisions(node)
    with pytest.raises(AssertionError, match=f"{path.name}.*Input/output error.*make it readable"):
        start_with_errors(node, path, "pread64")
    start_with_errors(node, path, "pread64", "error=EIO:when=1")
    wait_until(lambda: count_injections(node), "the injected error")
    node.stop()
    node.start()
    assert_blocks_are_readable(node, block_ids)


def test_read_error_of_the_index_loses_nothing(node):
    node.publish_chain(3)
    events = node.read_events(6)
    node.stop()
    for call_index in range(1, 30, 4):
        with contextlib.suppress(AssertionError):
            injection = f"error=EIO:when={call_index}+"
            start_with_errors(node, node.directory / "index.sqlite", "pread64", injection)
        node.stop()
        node.start()
        assert node.read_events(6) == events
        node.stop()


def test_read_error_of_the_commit_log_is_no_evidence_of_its_end(node):
    node.publish_chain(3)
    events = node.read_events(6)
    node.stop()
    delete_index(node)
    with pytest.raises(AssertionError, match="commits.*Input/output error.*blockrelay recover"):
        start_with_errors(node, get_commit_log(node), "pread64", "error=EIO:when=9+")
    node.start()
    assert node.read_events(6) == events


def test_rebuilt_index_holds_a_block_whose_rename_was_reverted(node):
    block_ids = node.publish_chain(3)
    node.stop()
    get_block_path(node, block_ids[2]).rename(node.directory / "blocks/99.incoming")
    delete_index(node)
    node.start()
    assert_blocks_are_readable(node, block_ids)


@pytest.mark.parametrize("has_missing_file", [False, True])
def test_file_that_cannot_be_opened_is_fetched_again(start_node, has_missing_file):
    producer = start_node()
    node = start_node(producer)
    block_ids = producer.publish_chain(3)
    node.wait_for_status(tip_id=block_ids[-1])
    node.stop()
    path = get_block_path(node, block_ids[0])
    path.unlink()
    path.symlink_to(path)  # open fails with ELOOP, even for root.
    if has_missing_file:
        get_block_path(node, block_ids[1]).unlink()
    node.start()
    for block_id in block_ids:
        assert node.wait_for_transactions(block_id) == producer.wait_for_transactions(block_id)


@pytest.mark.parametrize("system_call", ["openat", "pread64"])
def test_only_holder_serves_a_block_again_after_a_transient_error(start_node, system_call):
    holder = start_node()
    block_ids = holder.publish_chain(3)
    holder.stop()  # Empties the cache of recent blocks.
    holder.start()
    with inject_errors(holder, get_block_path(holder, block_ids[0]), system_call):
        assert read_transactions(holder, block_ids[0]).status == 503
    peer = start_node(holder)
    wait_until(lambda: peer.get_status()["tip_id"] == block_ids[-1], "the tip", timeout_s=20)


def test_only_holder_serves_a_file_that_was_missing_at_start_up(start_node, tmp_path):
    holder = start_node()
    block_ids = holder.publish_chain(3)
    holder.stop()
    path = get_block_path(holder, block_ids[1])
    moved_path = path.rename(tmp_path / "moved")
    holder.start()
    moved_path.rename(path)
    peer = start_node(holder)
    wait_until(lambda: peer.get_status()["tip_id"] == block_ids[-1], "the tip", timeout_s=20)


def test_damaged_file_can_be_replaced_by_a_rename(node, tmp_path):
    block_id = node.publish_chain(3)[1]
    node.stop()
    path = get_block_path(node, block_id)
    copy_path = shutil.copy(path, tmp_path / "copy")
    with path.open("r+b") as file:
        file.seek(4096)  # The start of the transaction list.
        file.write(b"xxxx")
    node.start()
    assert read_transactions(node, block_id).status == 503
    copy_path.rename(path)
    wait_until(lambda: read_transactions(node, block_id).status == 200, "a read", timeout_s=20)


def test_lack_of_descriptors_is_not_reported_as_damage(node):
    block_id = node.publish_chain(2)[0]
    node.stop()  # Empties the cache of recent blocks.
    node.start()
    with inject_errors(node, get_block_path(node, block_id), "openat", "error=EMFILE"):
        assert read_transactions(node, block_id).get_json(503)["error"]["code"] == "storage_failure"


@pytest.mark.parametrize("kind", ["prune", "reject"])
def test_restored_index_keeps_the_blocks_of_a_later_undo(node, kind):
    block_ids = node.publish_chain(4)
    imports = [archive_block(node, block_id) for block_id in block_ids]
    send_decision, send_undo = {
        "prune": (
            lambda: prune_blocks(node, 4),
            lambda: node.send_request("POST", "/v1/prune/undo", {"from_height": 1}),
        ),
        "reject": (
            lambda: reject_block(node, block_ids[1]),
            lambda: undo_rejection(node, block_ids[1]),
        ),
    }[kind]
    send_decision().get_json()
    node.stop()
    backup = back_up_index(node)
    node.start()
    send_undo().get_json()
    for request in imports:
        assert node.send_request(*request).status in (200, 201)
    block_ids += node.publish_chain(2, block_ids[-1])
    for _ in range(2):
        node.stop()
        restore_index(node, backup)
        node.start()
        assert_blocks_are_readable(node, block_ids)

    send_decision().get_json()
    node.stop(signal.SIGKILL)
    node.start()
    assert read_block(node, block_ids[1]).status == 410
    wait_for_block_files(node, 3 if kind == "prune" else 1)


@pytest.mark.parametrize("kind", ["prune", "reject"])
def test_peer_fetches_a_side_block_that_a_restore_brings_back(start_node, tmp_path, kind):
    source = start_node()
    side_id = source.publish_block([b"side"])  # Not the latest block, which a start streams again.
    block_ids = source.publish_chain(2)
    source.stop()
    shutil.copytree(source.directory, tmp_path / "backup")
    source.start()
    first_import = archive_block(source, block_ids[0])
    (prune_blocks(source, 2) if kind == "prune" else reject_block(source, side_id)).get_json()
    peer = start_node(source)
    assert peer.send_request(*first_import).status in (200, 201)
    peer.wait_for_status(tip_id=block_ids[-1], ready=True)
    source.stop()
    source.directory = tmp_path / "backup"
    source.start()
    peer.wait_for_transactions(source.publish_block([b"new"], block_ids[-1]))
    wait_until(lambda: read_block(peer, side_id).status == 200, "the side block", timeout_s=10)


def test_unindexed_competitor_of_a_finalized_block_is_not_held(start_node):
    node, other_node = start_node(), start_node()
    block_ids = node.publish_chain(2)
    set_head(node, block_ids[1], block_ids[1]).get_json()
    competitor_id = other_node.publish_block([b"competitor"])
    node.stop()
    shutil.copy(get_block_path(other_node, competitor_id), node.directory / "blocks")
    recover_storage(node)
    node.start()
    assert [block["block_id"] for block in node.get_json("/v1/blocks?height=1")["blocks"]] == [
        block_ids[0]
    ]

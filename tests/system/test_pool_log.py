"""Blocks that are held by references to the pool log, on real processes."""

import re
import shutil
import signal

import pytest

from block_format import encode_list, make_transactions
from disk_faults import delete_index, wipe_storage
from ledger_requests import archive_block, prune_blocks, reject_block, wait_for_block_files
from node_process import run_program, wait_until

TRANSACTIONS = make_transactions(3_000)
MISS_INTERVAL = 20


def read_metric(node, name):
    metrics = node.send_request("GET", "/metrics").body.decode()
    return float(re.search(rf"^blockrelay_{name} (\S+)$", metrics, re.MULTILINE)[1])


def log_transactions(node, transactions):
    known = [data for index, data in enumerate(transactions) if index % MISS_INTERVAL]
    node.add_transactions(known)
    known_bytes = len(encode_list(known))
    wait_until(lambda: read_metric(node, "pool_log_written_bytes_total") > known_bytes, "the log")
    return len(known)


@pytest.fixture
def source(node):
    node.block_id = node.publish_block(TRANSACTIONS)
    return node


@pytest.fixture
def logged_node(start_node, source):
    """Holds the source's block by references, because a directory has the block file's name."""
    node = start_node(pool_log="on")
    node.block_path = node.directory / f"blocks/{source.block_id}.block"
    node.block_path.mkdir()
    log_transactions(node, TRANSACTIONS)
    node.send_request(*archive_block(source, source.block_id)).get_json(201)
    assert node.block_path.with_suffix(".references").stat().st_size < 100_000
    return node


def kill_node(node):
    node.stop(signal.SIGKILL)
    node.block_path.rmdir()
    for path in node.directory.glob("blocks/*.incoming"):
        path.unlink()  # One may be the complete block file.


def check_completed_block(node, block_id):
    assert node.wait_for_transactions(block_id) == encode_list(TRANSACTIONS)
    # A refetched block is served from the cache before its save has replaced the references.
    wait_until(lambda: not any(node.directory.glob(f"blocks/{block_id}.references")), "the save")
    wait_until(lambda: read_metric(node, "deferred_block_bytes") == 0, "the block file")
    assert [path.suffix for path in node.directory.glob(f"blocks/{block_id}.*")] == [".block"]
    assert node.wait_for_transactions(block_id) == encode_list(TRANSACTIONS)


def test_deferred_block_is_exported_and_served_to_a_peer(logged_node, source, start_node, tmp_path):
    for node, name in (source, "expected"), (logged_node, "actual"):
        arguments = ["--data-dir", node.directory, source.block_id]
        run_program("get-block", *arguments, "--export", tmp_path / name)
    assert (tmp_path / "actual").read_bytes() == (tmp_path / "expected").read_bytes()
    kill_node(logged_node)
    logged_node.block_path.mkdir()
    logged_node.start()
    peer = start_node(logged_node)
    assert peer.wait_for_transactions(source.block_id) == encode_list(TRANSACTIONS)
    assert read_metric(logged_node, "deferred_block_bytes") == len(encode_list(TRANSACTIONS))


@pytest.mark.parametrize("mode", ["on", "off"])
def test_killed_node_completes_its_block(logged_node, source, mode):
    events = logged_node.read_events(2)
    kill_node(logged_node)
    logged_node.options["pool_log"] = mode
    logged_node.start()
    check_completed_block(logged_node, source.block_id)
    assert logged_node.read_events(2) == events
    if mode == "off":
        wait_until(lambda: not any(logged_node.directory.glob("pool/*")), "the log's deletion")


def test_clean_stop_writes_the_block_file(logged_node, source):
    logged_node.block_path.rmdir()
    logged_node.stop()
    shutil.rmtree(logged_node.directory / "pool")
    logged_node.start()
    check_completed_block(logged_node, source.block_id)


def test_restarted_node_has_its_pool_in_a_new_epoch(logged_node):
    status = logged_node.get_status()
    kill_node(logged_node)
    logged_node.start()
    count = status["pool_transaction_count"]
    wait_until(lambda: read_metric(logged_node, "restored_transactions_total") == count, "the pool")
    new_status = logged_node.get_status()
    assert new_status["pool_epoch"] != status["pool_epoch"]
    # The ledger cannot remove what it has not added in this epoch.
    assert (new_status["pool_transaction_count"], new_status["pool_bytes"]) == (0, 0)
    assert logged_node.add_transactions(TRANSACTIONS)["added_count"] == len(TRANSACTIONS)


def test_backup_contains_the_deferred_block(logged_node, source, tmp_path):
    kill_node(logged_node)
    logged_node.directory = shutil.copytree(logged_node.directory, tmp_path / "backup")
    logged_node.start()
    check_completed_block(logged_node, source.block_id)


def test_rebuilt_index_holds_the_deferred_block(logged_node, source):
    kill_node(logged_node)
    delete_index(logged_node)
    logged_node.start()
    check_completed_block(logged_node, source.block_id)


def test_block_without_its_log_is_damaged_and_fetched_again(logged_node, source):
    kill_node(logged_node)
    shutil.rmtree(logged_node.directory / "pool")
    logged_node.start()
    response = logged_node.send_request("GET", f"/v1/blocks/{source.block_id}/transactions")
    assert response.get_json(503)["error"]["code"] == "block_damaged"
    logged_node.send_request("POST", "/v1/peers", {"address": source.address}).get_json()
    check_completed_block(logged_node, source.block_id)


def test_wiped_node_fetches_the_block_again(logged_node, source):
    kill_node(logged_node)
    wipe_storage(logged_node)
    logged_node.options["peer"] = source.address
    logged_node.start()
    check_completed_block(logged_node, source.block_id)


@pytest.mark.parametrize("is_pruned", [False, True])
def test_decision_deletes_the_references(logged_node, source, is_pruned):
    if is_pruned:
        logged_node.publish_chain(1, source.block_id)
    logged_node.block_path.rmdir()
    if is_pruned:
        prune_blocks(logged_node, 2).get_json()
    else:
        reject_block(logged_node, source.block_id).get_json()
    wait_for_block_files(logged_node, int(is_pruned))
    logged_node.stop(signal.SIGKILL)
    logged_node.start()
    assert logged_node.send_request("GET", f"/v1/blocks/{source.block_id}").status == 410


@pytest.mark.parametrize("transaction_bytes", [500, 10_000], ids=["whole", "segments"])
def test_streamed_block_is_held_by_references_and_survives_a_kill(start_node, transaction_bytes):
    producer = start_node(pool_log="on")
    receiver = start_node(producer, pool_log="on")
    transactions = [index.to_bytes(4, "big") * (transaction_bytes // 4) for index in range(5_000)]
    for node in producer, receiver:
        log_transactions(node, transactions)
        node.wait_for_status(peer_count=1, ready=True)
    block_id = producer.publish_block(transactions)
    receiver.wait_for_status(tip_id=block_id)
    for node in receiver, producer:
        assert read_metric(node, "reference_saves_total") == 1
        node.stop(signal.SIGKILL)
    for node in receiver, producer:
        node.start()
        response = node.send_request("GET", f"/v1/blocks/{block_id}/transactions")
        assert response.body == encode_list(transactions)
        node.stop()

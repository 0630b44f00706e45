"""The answers for blocks that a node knows but does not hold."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import blockrelay_client as relay
from block_format import CHAIN_ID, encode_list
from ledger_requests import read_block, reject_block
from node_process import get_program_output, wait_until

UNKNOWN_ID = "ab" * 32
# Takes over 2 s at 2 Mbit/s.
SLOW_TRANSACTIONS = [random.Random(index).randbytes(6_000) for index in range(100)]


def list_pending_ids(node, height):
    return relay.RelayClient(node.directory).list_known_blocks(height)["pending_ids"]


def start_slow_pair(start_node):
    producer = start_node(max_upload_mbps=2)
    receiver = start_node(producer)
    for process in (producer, receiver):
        process.wait_for_status(ready=True, peer_count=1)
    return producer, receiver


def assert_block_is_pending(node, block_id, height):
    for suffix in ("", "/transactions"):
        response = node.send_request("GET", f"/v1/blocks/{block_id}{suffix}")
        assert response.get_json(503)["error"]["code"] == "not_held"
        assert response.headers["Retry-After"] == "1"
    assert node.get_json(f"/v1/blocks?height={height}") == {"blocks": [], "pending_ids": [block_id]}
    assert list_pending_ids(node, height + 1) == []
    assert read_block(node, UNKNOWN_ID).status == 404


def test_arriving_block_gets_503_until_it_is_held(start_node):
    producer, receiver = start_slow_pair(start_node)
    block_id = producer.publish_block(SLOW_TRANSACTIONS)
    wait_until(lambda: read_block(receiver, block_id).status != 404, "the header")
    assert_block_is_pending(receiver, block_id, 1)
    client = relay.RelayClient(receiver.directory)
    with pytest.raises(relay.BlockNotHeldError, match=f"not_held: block_id={block_id}"):
        client.get_block(block_id)

    def list_held_blocks():
        result = client.list_known_blocks(1)
        held_ids = [block["block_id"] for block in result["blocks"]]
        assert held_ids + result["pending_ids"] == [block_id]
        assert read_block(receiver, block_id).status in (200, 503)
        return held_ids

    wait_until(list_held_blocks, "the block")


def test_block_of_an_arriving_delta_gets_503(start_node):
    producer, receiver = start_slow_pair(start_node)
    client = relay.RelayClient(producer.directory)
    drafted_transactions = [random.Random(-index).randbytes(6_000) for index in range(1, 201)]
    receiver.add_transactions(drafted_transactions)
    draft_id = client.create_draft(1)
    client.append_to_draft(draft_id, 0, drafted_transactions)
    receiver.wait_for_status(draft_count=1)
    block_id = client.publish_block(CHAIN_ID, SLOW_TRANSACTIONS, draft_id=draft_id)["block_id"]
    wait_until(lambda: read_block(receiver, block_id).status != 404, "the delta")
    assert_block_is_pending(receiver, block_id, 1)
    assert relay.RelayClient(receiver.directory).get_block(block_id, wait_s=60)["delivered"]
    assert list_pending_ids(receiver, 1) == []


def test_delayed_block_gets_503(node, start_node):
    receiver = start_node(node, max_producer_bytes_per_s=1_000, max_producer_burst_bytes=1_000_000)
    receiver.wait_for_status(ready=True)
    time.sleep(3)  # Ends the exemption of the first catch-up from the storage rate limit.

    def count_held_or_delayed_blocks():
        status = receiver.get_status()
        return status["held_block_count"] + status["delayed_block_count"]

    block_ids = set()
    for index in range(6):
        block_ids.add(node.publish_block([bytes([index]) * 600_000]))
        # The limit does not delay a block that was admitted before the previous one was saved.
        wait_until(lambda: count_held_or_delayed_blocks() == len(block_ids), "the block's outcome")
    wait_until(lambda: receiver.get_status()["delayed_block_count"], "a delayed block")

    def list_known_ids():
        result = receiver.get_json("/v1/blocks?height=1")
        return {block["block_id"] for block in result["blocks"]} | set(result["pending_ids"])

    wait_until(lambda: list_known_ids() == block_ids, "all headers")
    assert {read_block(receiver, block_id).status for block_id in block_ids} == {200, 503}


def test_height_without_a_held_block_gets_503_during_a_catch_up(node, start_node):
    block_id = node.publish_block([b"a"])
    receiver = start_node(node)
    receiver.wait_for_status(tip_id=block_id)
    for process in (receiver, node):
        process.stop()
    receiver.start()
    response = receiver.send_request("GET", "/v1/blocks?height=2")
    assert response.get_json(503)["error"]["code"] == "catching_up"
    assert response.headers["Retry-After"] == "1"
    assert len(receiver.get_json("/v1/blocks?height=1")["blocks"]) == 1
    response = receiver.send_request("GET", "/v1/blocks?extra=01")
    assert response.get_json(503)["error"]["code"] == "catching_up"
    assert len(receiver.get_json("/v1/blocks?extra=")["blocks"]) == 1


def test_wait_ends_when_the_block_is_held(node, start_node):
    block_id = node.publish_block([b"a"])
    receiver = start_node()
    target = f"/v1/blocks/{block_id}/transactions?wait_s=60"
    arguments = ("get-block", "--data-dir", receiver.directory, "--wait", "60", block_id)
    with ThreadPoolExecutor() as executor:
        response = executor.submit(receiver.send_request, "GET", target)
        output = executor.submit(get_program_output, *arguments)
        time.sleep(0.3)
        assert not response.done() and not output.done()
        receiver.send_request("POST", "/v1/peers", {"address": node.address}).get_json()
        assert response.result(30).body == encode_list([b"a"])
        assert block_id in output.result(30)


def test_wait_ends_at_its_timeout_or_with_a_final_answer(node):
    start_time = time.monotonic()
    with pytest.raises(relay.ApiError, match="404 block_not_found"):
        relay.RelayClient(node.directory, timeout_s=0.9).get_block(UNKNOWN_ID, wait_s=1)
    assert time.monotonic() - start_time >= 1
    block_id = node.publish_block([b"a"])
    reject_block(node, block_id).get_json()
    assert node.send_request("GET", f"/v1/blocks/{block_id}?wait_s=60").status == 410
    assert time.monotonic() - start_time < 30
    for value in ("61", "-1", "soon"):
        response = node.send_request("GET", f"/v1/blocks/{block_id}?wait_s={value}")
        assert "wait_s" in response.get_error_message(400)


def test_wait_does_not_delay_a_stop(node):
    with node.open_connection() as connection:
        headers = {"Authorization": f"Bearer {node.token}"}
        connection.request("GET", f"/v1/blocks/{UNKNOWN_ID}?wait_s=60", headers=headers)
        time.sleep(0.2)
        node.stop()
        assert connection.getresponse().status == 503


def test_pending_block_is_imported_with_its_listed_header(node):
    client = relay.RelayClient(node.directory)
    block = client.publish_block(CHAIN_ID, [b"a"])
    client.publish_block(block["block_id"], [b"b"])
    assert client.list_pending_blocks(1) == []
    client.prune_blocks(2)
    assert client.list_pending_blocks(1) == []
    client.undo_prune(1)
    (pending,) = client.list_pending_blocks(1)
    assert pending == block | {"delivered": False}
    client.import_block(pending, [b"a"])
    assert client.list_pending_blocks(1) == []
    assert client.get_block_transactions(block["block_id"]) == [b"a"]

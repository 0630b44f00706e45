"""Blocks above 40 MiB, which the producer streams in segments while it reads them."""

import contextlib
import hashlib
import json
import random

import pytest
from nacl.signing import SigningKey

from block_format import CHAIN_ID, SIGNATURE_DOMAIN, encode_header, encode_list
from node_process import wait_until
from test_handles import add_entries, publish_handles
from test_upgrade import PREVIOUS_PROGRAM

TRANSACTION_COUNT = 45_000
MISS_INTERVAL = 20
LONGEST_LIST = encode_list([bytes([index]) for index in range(256)]) * (4_194_304 // 256)


@pytest.fixture(scope="module")
def transactions():
    generator = random.Random(1)
    return [generator.randbytes(900 + index % 150) for index in range(TRANSACTION_COUNT)]


@pytest.fixture
def start_receiver(start_node, transactions):
    def start_process(peer, **options):
        receiver = start_node(peer, **options)
        receiver.add_transactions(
            [data for index, data in enumerate(transactions) if index % MISS_INTERVAL]
        )
        receiver.wait_for_status(ready=True, peer_count=1)
        return receiver

    return start_process


def get_counters(node):
    return node.get_json("/v1/diagnostics")["counters"]


@contextlib.contextmanager
def start_publish_request(producer, receiver, body, query=""):
    """Sends half of body, and waits until the receiver has a segment."""
    with producer.open_connection() as connection:
        connection.putrequest("POST", f"/v1/blocks?parent={CHAIN_ID}{query}")
        connection.putheader("Authorization", f"Bearer {producer.token}")
        connection.putheader("Content-Length", len(body))
        connection.endheaders(body[: len(body) // 2])
        wait_until(lambda: receiver.get_status()["draft_bytes"] > len(body), "a segment arrives")
        yield connection


@pytest.mark.parametrize("options", [{}, {"max_draft_bytes": 0}])
def test_block_spreads_while_its_request_is_being_sent(node, start_receiver, transactions, options):
    receiver = start_receiver(node, **options)
    body = encode_list(transactions)
    with start_publish_request(node, receiver, body) as connection:
        connection.send(body[len(body) // 2 :])
        block_id = json.loads(connection.getresponse().read())["block_id"]
    assert receiver.wait_for_transactions(block_id) == body
    (summary,) = receiver.get_json("/v1/diagnostics")["blocks"]
    assert summary["origin"] == "stream"
    assert summary["missing_transaction_count"] == TRANSACTION_COUNT // MISS_INTERVAL
    for process in node, receiver:
        process.stop()
        process.start()
        assert process.wait_for_transactions(block_id) == body


def create_spread_draft(producer, transactions):
    draft_id = producer.send_request("POST", "/v1/drafts?height=1").get_json(201)["draft_id"]
    target = f"/v1/drafts/{draft_id}/transactions?first_index=0"
    producer.send_request("POST", target, encode_list(transactions)).get_json()
    return draft_id


@pytest.mark.parametrize("drafted_count", [0, 1_001])
def test_large_remainder_spreads_while_its_request_is_being_sent(
    node, start_receiver, transactions, drafted_count
):
    receiver = start_receiver(node)
    query = f"&draft={create_spread_draft(node, transactions[:drafted_count])}"
    body = encode_list(transactions[drafted_count:])
    with start_publish_request(node, receiver, body, query) as connection:
        connection.send(body[len(body) // 2 :])
        block_id = json.loads(connection.getresponse().read())["block_id"]
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)
    assert get_counters(receiver)["composed_block_count"] == 1
    target = f"/v1/blocks?parent={CHAIN_ID}{query}"
    assert node.send_request("POST", target, body).get_json(200)["block_id"] == block_id
    receiver.stop()
    receiver.start()
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)


def test_interrupted_remainder_can_be_repeated(node, start_receiver, transactions):
    receiver = start_receiver(node)
    query = f"&draft={create_spread_draft(node, transactions[:1_001])}"
    body = encode_list(transactions[1_001:])
    with start_publish_request(node, receiver, body, query):
        pass
    receiver.wait_for_status(draft_bytes=0)
    response = node.send_request("POST", f"/v1/blocks?parent={CHAIN_ID}{query}", body)
    block_id = response.get_json(201)["block_id"]
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)
    assert get_counters(receiver)["composed_block_count"] == 1


def test_interrupted_request_leaves_nothing_and_can_be_repeated(node, start_receiver, transactions):
    receiver = start_receiver(node)
    with start_publish_request(node, receiver, encode_list(transactions)):
        pass
    for process in node, receiver:
        process.wait_for_status(draft_bytes=0, held_block_count=0)
    block_id = node.publish_block(transactions)
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)


def test_block_of_handles_is_streamed_in_segments(node, start_receiver, transactions):
    receiver = start_receiver(node)
    add_entries(node, enumerate(transactions, 1)).get_json()
    block_id = publish_handles(node, range(1, TRANSACTION_COUNT + 1)).get_json(201)["block_id"]
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)
    assert get_counters(receiver)["composed_block_count"] == 1


def test_ledger_signed_block_is_streamed_in_segments(start_node, start_receiver, transactions):
    ledger_key = SigningKey(bytes(range(32)))
    producer_key = bytes(ledger_key.verify_key).hex()
    node = start_node(producer=producer_key, producer_key=None)
    receiver = start_receiver(node, producer=producer_key)
    stream_key = node.get_status()["stream_key"]
    header = encode_header(transactions, producer_key=producer_key, stream_key=stream_key)
    block_id = hashlib.sha256(header).digest()
    signature = ledger_key.sign(SIGNATURE_DOMAIN + block_id).signature
    target = f"/v1/blocks?header={header.hex()}&signature={signature.hex()}"

    response = node.send_request("POST", target, encode_list(transactions[::-1]))
    assert "transaction_root" in response.get_error_message(400)
    for process in node, receiver:
        process.wait_for_status(draft_bytes=0, held_block_count=0)
    node.send_request("POST", target, encode_list(transactions)).get_json(201)
    assert receiver.wait_for_transactions(block_id.hex()) == encode_list(transactions)
    assert get_counters(receiver)["composed_block_count"] == 1


def test_block_beyond_the_limits_of_wire_version_2_is_streamed_and_fetched(node, start_node):
    receiver = start_node(node)
    receiver.wait_for_status(peer_count=1)
    body = LONGEST_LIST
    block_id = node.send_request("POST", f"/v1/blocks?parent={CHAIN_ID}", body).get_json(201)[
        "block_id"
    ]
    assert receiver.wait_for_transactions(block_id) == body
    assert start_node(receiver).wait_for_transactions(block_id) == body


@pytest.mark.skipif(not PREVIOUS_PROGRAM, reason="BLOCKRELAY_PREVIOUS_PROGRAM is unset")
def test_previous_release_is_not_sent_a_block_beyond_its_limits(node, start_node):
    previous = start_node(node, launcher=(PREVIOUS_PROGRAM,))
    node.wait_for_status(peer_count=1)
    node.send_request("POST", f"/v1/blocks?parent={CHAIN_ID}", LONGEST_LIST).get_json(201)
    block_id = node.publish_block([b"sibling"])
    assert previous.wait_for_transactions(block_id) == encode_list([b"sibling"])
    assert previous.get_status()["held_block_count"] == 1
    assert "banned" not in previous.read_log()


@pytest.mark.skipif(not PREVIOUS_PROGRAM, reason="BLOCKRELAY_PREVIOUS_PROGRAM is unset")
def test_previous_release_is_not_asked_for_a_block_beyond_its_limits(start_node):
    holder = start_node(max_upload_mbps=40)
    response = holder.send_request("POST", f"/v1/blocks?parent={CHAIN_ID}", LONGEST_LIST)
    holder.stop()
    holder.start()
    receiver = start_node(holder)
    wait_until(lambda: get_counters(receiver)["fetch_received_bytes"] > 2**20, "the fetch starts")
    previous = start_node(receiver, launcher=(PREVIOUS_PROGRAM,))
    assert receiver.wait_for_transactions(response.get_json(201)["block_id"]) == LONGEST_LIST
    assert "banned" not in previous.read_log()


@pytest.mark.skipif(not PREVIOUS_PROGRAM, reason="BLOCKRELAY_PREVIOUS_PROGRAM is unset")
def test_previous_release_gets_the_block_and_bans_nobody(node, start_receiver, transactions):
    relay = start_receiver(node)
    previous = start_receiver(relay, launcher=(PREVIOUS_PROGRAM,))
    tip_id = CHAIN_ID
    for producer in node, relay:
        tip_id = producer.publish_block(transactions, tip_id)
        for process in node, relay, previous:
            assert process.wait_for_transactions(tip_id) == encode_list(transactions)
    # The relay has streamed its own block whole, because half of its peers are of that release.
    assert [get_counters(process)["composed_block_count"] for process in (node, relay)] == [0, 1]
    assert "banned" not in previous.read_log()

"""The draft requests, and that a draft is only a hint."""

import signal

from nacl.signing import SigningKey

from block_format import CHAIN_ID, encode_list, make_transactions
from history_builder import make_block
from node_process import wait_until


def create_draft(node, height=1):
    return node.send_request("POST", f"/v1/drafts?height={height}").get_json(201)["draft_id"]


def append_to_draft(node, draft_id, first_index, transactions):
    target = f"/v1/drafts/{draft_id}/transactions?first_index={first_index}"
    return node.send_request("POST", target, encode_list(transactions))


def publish_draft(node, draft_id, remainder):
    target = f"/v1/blocks?parent={CHAIN_ID}&draft={draft_id}"
    return node.send_request("POST", target, encode_list(remainder))


def get_received_bytes(node):
    return node.get_json("/v1/diagnostics")["counters"]["received_bytes"]


def test_drafted_transactions_are_not_reported_and_not_sent_again(start_node):
    producer = start_node()
    receiver = start_node(producer)
    receiver.wait_for_status(ready=True)
    transactions = make_transactions(3000)
    draft_id = create_draft(producer)
    for first_index, end_index in (0, 1000), (1000, 2990), (1000, 2990):
        response = append_to_draft(
            producer, draft_id, first_index, transactions[first_index:end_index]
        )
        assert response.get_json() == {"transaction_count": end_index}
    draft_bytes = len(encode_list(transactions[:2990]))
    wait_until(lambda: receiver.get_status()["draft_bytes"] >= draft_bytes, "the draft")
    wait_until(lambda: get_received_bytes(receiver) >= draft_bytes, "the draft's symbols")
    for node in producer, receiver:
        assert {
            "held_block_count": 0,
            "pool_transaction_count": 0,
        }.items() <= node.get_status().items()

    block = publish_draft(producer, draft_id, transactions[2990:]).get_json(201)
    assert receiver.wait_for_transactions(block["block_id"]) == encode_list(transactions)
    assert receiver.read_events(1)[0]["block_id"] == block["block_id"]
    assert receiver.get_json("/v1/diagnostics")["blocks"][-1]["missing_transaction_count"] < 100
    assert publish_draft(producer, draft_id, transactions[2990:]).get_json(200) == block


def test_block_may_reorder_and_omit_drafted_transactions(start_node):
    producer = start_node()
    receiver = start_node(producer)
    receiver.wait_for_status(ready=True)
    transactions = make_transactions(1000)
    assert append_to_draft(producer, create_draft(producer), 0, transactions[:900]).status == 200
    block_id = producer.publish_block(transactions[:100:-1])
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions[:100:-1])


def test_draft_errors(node):
    assert "height" in node.send_request("POST", "/v1/drafts").get_error_message(400)
    assert "999" in node.send_request("POST", "/v1/drafts?height=999").get_error_message(409)
    draft_id = create_draft(node)
    assert append_to_draft(node, draft_id, 0, [b"a"]).status == 200
    for first_index in 0, 2, 2**64 - 1:
        response = append_to_draft(node, draft_id, first_index, [b"b"])
        assert f"first_index={first_index}" in response.get_error_message(409)
    assert "length" in append_to_draft(node, draft_id, 1, [b"b", b""]).get_error_message(400)
    assert append_to_draft(node, draft_id, 1, []).get_json() == {"transaction_count": 1}
    assert node.send_request("DELETE", f"/v1/drafts/{draft_id}").status == 200
    assert append_to_draft(node, draft_id, 1, [b"b"]).status == 404
    draft_id = create_draft(node)
    node.stop(signal.SIGKILL)
    node.start()
    assert create_draft(node) != draft_id
    assert publish_draft(node, draft_id, [b"b"]).get_json(404)["error"]["code"] == "draft_not_found"
    assert node.get_status()["tip_height"] == 0


def test_ledger_authorizes_a_draft_and_signs_its_block(start_node):
    key = SigningKey(bytes(32))
    public_key = bytes(key.verify_key).hex()
    options = {"chain": "test", "producer": public_key, "producer_key": None}
    node = start_node(**options)
    receiver = start_node(node, **options)
    receiver.wait_for_status(ready=True)
    chain_id, stream_key = (
        bytes.fromhex(node.get_status()[name]) for name in ("chain_id", "stream_key")
    )
    message = b"blockrelay/draft/v1" + chain_id + (1).to_bytes(8, "little") + stream_key
    target = f"/v1/drafts?producer_key={public_key}&signature={key.sign(message).signature.hex()}"
    assert "signature" in node.send_request("POST", f"{target}&height=2").get_error_message(400)
    assert node.send_request("POST", "/v1/drafts?height=1").status == 409
    draft_id = node.send_request("POST", f"{target}&height=1").get_json(201)["draft_id"]
    assert append_to_draft(node, draft_id, 0, [b"a", b"bc"]).status == 200
    block = make_block(key=key, stream_key=stream_key)
    target = f"/v1/blocks?header={block.header}&signature={block.signature}&draft={draft_id}"
    assert "transaction_count" in node.send_request("POST", target, block.body).get_error_message(
        400
    )
    assert node.send_request("POST", target, encode_list([b"def"])).status == 201
    assert receiver.wait_for_transactions(block.block_id) == block.body

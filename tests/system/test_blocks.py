"""The pool, block, producer and prune endpoints of one node."""

import hashlib

import pytest
from nacl.signing import SigningKey, VerifyKey

from block_format import (
    CHAIN_ID,
    SIGNATURE_DOMAIN,
    compute_root,
    encode_header,
    encode_list,
    make_transactions,
)


def test_pool_counts_and_epoch(node):
    epoch = node.get_status()["pool_epoch"]
    expected = {"added_count": 2, "duplicate_count": 1, "evicted_count": 0, "pool_epoch": epoch}
    assert node.add_transactions([b"a", b"b", b"a"]) == expected
    ids = compute_root([b"a"]) + compute_root([b"absent"])
    assert "65" in node.send_request(
        "POST", "/v1/transactions/remove", ids + b"x"
    ).get_error_message(400)
    assert (
        node.send_request("POST", "/v1/transactions/remove", ids).get_json()["removed_count"] == 1
    )
    assert node.get_status()["pool_transaction_count"] == 1
    node.stop()
    node.start()
    assert node.add_transactions([])["pool_epoch"] != epoch
    assert node.get_status()["pool_transaction_count"] == 0


def test_full_pool_evicts_the_oldest(start_node):
    node = start_node(max_pool_bytes=10_000)
    transactions = make_transactions(100)
    assert node.add_transactions(transactions)["evicted_count"] > 0
    assert node.add_transactions(transactions[-1:])["duplicate_count"] == 1
    assert node.add_transactions(transactions[:1])["added_count"] == 1


@pytest.mark.parametrize("target", ["/v1/transactions", f"/v1/blocks?parent={CHAIN_ID}"])
def test_malformed_list_changes_nothing(node, target):
    status = node.get_status()
    for suffix in b"\1", b"\5\0\0\0abc", encode_list([b""]), encode_list([bytes(4 * 2**20 + 1)]):
        response = node.send_request("POST", target, encode_list([b"valid"]) + suffix)
        assert "transaction" in response.get_error_message(400)
    assert node.get_status() == status


def test_block_object_matches_the_documented_format(node, producer_key):
    transactions = make_transactions(700)
    key = producer_key.public_key
    header = encode_header(transactions, producer_key=key, stream_key=key, extra=b"\xab\xcd")
    block_id = hashlib.sha256(header).hexdigest()
    request = "POST", f"/v1/blocks?parent={CHAIN_ID.upper()}&extra=ABcd", encode_list(transactions)
    block = node.send_request(*request).get_json(201)
    assert block == {
        "block_id": block_id,
        "version": 1,
        "chain_id": CHAIN_ID,
        "height": 1,
        "parent_id": CHAIN_ID,
        "transaction_count": 700,
        "transaction_bytes": sum(map(len, transactions)),
        "transaction_root": compute_root(transactions).hex(),
        "producer_key": key,
        "stream_key": key,
        "extra_length": 2,
        "extra": "abcd",
        "header": header.hex(),
        "signature": block["signature"],
        "delivered": True,
    }
    message = SIGNATURE_DOMAIN + bytes.fromhex(block_id)
    VerifyKey(bytes.fromhex(key)).verify(message, bytes.fromhex(block["signature"]))
    assert node.send_request(*request).get_json(200) == block
    assert node.get_json(f"/v1/blocks/{block_id.upper()}") == block
    assert node.get_json("/v1/blocks?height=1") == {"blocks": [block], "pending_ids": []}


def test_tip_is_the_first_competitor(node):
    block_ids = [node.publish_block([bytes([index])]) for index in range(3)]
    blocks = node.get_json("/v1/blocks?height=1")["blocks"]
    assert [block["block_id"] for block in blocks if block["delivered"]] == block_ids
    assert node.get_status()["tip_id"] == block_ids[0]


def test_publish_errors(node, start_node):
    unknown_id = "12" * 32
    for query, expected_status, expected_text in [
        ("", 400, "parent"),
        ("parent=12", 400, "parent"),
        (f"parent={CHAIN_ID}&extra=f", 400, "extra"),
        (f"parent={CHAIN_ID}&extra={'00' * 513}", 400, "513"),
        (f"parent={unknown_id}", 409, unknown_id),
        ("header=00", 400, "signature"),
        (f"header=00&signature={'00' * 64}", 400, "header"),
        (f"header=00&parent={CHAIN_ID}", 400, "combined"),
    ]:
        response = node.send_request("POST", f"/v1/blocks?{query}", b"")
        assert expected_text in response.get_error_message(expected_status)
    assert node.get_status()["held_block_count"] == 0
    for target in f"/v1/blocks/{unknown_id}", f"/v1/blocks/{unknown_id}/transactions":
        assert unknown_id in node.send_request("GET", target).get_error_message(404)
    response = start_node(producer_key=None).send_request("POST", f"/v1/blocks?parent={CHAIN_ID}")
    assert "producer" in response.get_error_message(409)


def test_ledger_signed_header(start_node):
    ledger_key = SigningKey(bytes(range(32)))
    public_key = bytes(ledger_key.verify_key).hex()
    node = start_node(producer=public_key, producer_key=None)
    receiver = start_node(node, producer=public_key)
    transactions = make_transactions(300)
    keys = {"producer_key": public_key, "stream_key": node.get_status()["stream_key"]}

    def publish_signed_block(body=transactions, signing_key=ledger_key, **fields):
        header = encode_header(transactions, **keys | fields)
        signature = signing_key.sign(SIGNATURE_DOMAIN + hashlib.sha256(header).digest()).signature
        target = f"/v1/blocks?header={header.hex()}&signature={signature.hex()}"
        return node.send_request("POST", target, encode_list(body))

    for changes, expected_text in [
        ({"body": transactions[::-1]}, "transaction_root"),
        ({"body": transactions[1:]}, "transaction_count"),
        ({"signing_key": SigningKey(bytes(32))}, "signature"),
        ({"chain_id": "34" * 32}, "chain"),
        ({"height": 2}, "height"),
    ]:
        assert expected_text in publish_signed_block(**changes).get_error_message(400)
    assert node.get_status()["held_block_count"] == 0
    block_id = publish_signed_block().get_json(201)["block_id"]
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)


def test_producer_set_applies_by_height_and_survives_restart(node, producer_key):
    assert node.get_json("/v1/producers") == {"producers": [{"key": producer_key.public_key}]}
    producers = {
        "producers": [{"key": producer_key.public_key, "first_height": 1, "last_height": 1}]
    }
    assert node.send_request("PUT", "/v1/producers", producers).get_json() == producers
    node.stop()
    node.start()
    assert node.get_json("/v1/producers") == producers
    response = node.send_request("POST", f"/v1/blocks?parent={node.publish_block([])}")
    assert producer_key.public_key in response.get_error_message(400)


def test_malformed_json_changes_nothing(node):
    producers = node.get_json("/v1/producers")
    key = "ab" * 32
    for body, expected_text in [
        (b"", "JSON"),
        (b'{"producers": "\xff"}', "JSON"),
        (b'{"producers": ' + b"[" * 200_000 + b"]" * 200_000 + b"}", "producers[0]"),
        ({}, "producers"),
        ({"producers": 5}, "producers=5"),
        ({"producers": [{"key": key}, {"key": "zz"}]}, "producers[1].key"),
        ({"producers": [{"key": key, "last": 3}]}, "last"),
        ({"producers": [{"key": key, "first_height": -1}]}, "first_height=-1"),
        ({"producers": [{"key": key, "first_height": 5, "last_height": 4}]}, "height"),
    ]:
        assert expected_text in node.send_request("PUT", "/v1/producers", body).get_error_message(
            400
        )
    assert node.get_json("/v1/producers") == producers


def test_prune_deletes_blocks_and_events(node):
    block_ids = node.publish_chain(3)
    assert "1.5" in node.send_request("POST", "/v1/prune", {"below_height": 1.5}).get_error_message(
        400
    )
    assert "99" in node.send_request("POST", "/v1/prune", {"below_height": 99}).get_error_message(
        409
    )
    body = b'\xef\xbb\xbf{"below_height": 3}\r\n'
    assert node.send_request("POST", "/v1/prune", body).get_json() == {"prune_height": 3}
    for _ in range(2):
        for target in f"/v1/blocks/{block_ids[1]}", f"/v1/blocks/{block_ids[1]}/transactions":
            assert "pruned" in node.send_request("GET", target).get_error_message(410)
        assert node.get_json("/v1/blocks?height=2") == {"blocks": [], "pending_ids": []}
        assert node.read_events(1)[0]["block_id"] == block_ids[2]
        node.stop()
        node.start()

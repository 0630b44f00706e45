"""Checks docs/test-vectors.json against an independent implementation and against a node."""

import hashlib
import json

import pytest
from nacl.signing import SigningKey

from block_format import SIGNATURE_DOMAIN, compute_root, encode_list
from blockrelay_client import ApiError, RelayClient, compute_transaction_id
from node_process import REPOSITORY

VECTORS = json.loads((REPOSITORY / "docs/test-vectors.json").read_text())


def test_vectors_follow_the_specification():
    key = SigningKey(bytes.fromhex(VECTORS["producer_seed"]))
    for block in VECTORS["blocks"]:
        transactions = list(map(bytes.fromhex, block["transactions"]))
        block_id = hashlib.sha256(bytes.fromhex(block["header"])).digest()
        assert block["transaction_ids"] == [
            compute_transaction_id(item).hex() for item in transactions
        ]
        assert block["transaction_list"] == encode_list(transactions).hex()
        assert block["transaction_root"] == compute_root(transactions).hex()
        assert block["block_id"] == block_id.hex()
        assert block["signature"] == key.sign(SIGNATURE_DOMAIN + block_id).signature.hex()


def test_node_accepts_exactly_the_valid_vectors(start_node):
    first_block = VECTORS["blocks"][0]
    node = start_node(chain=VECTORS["chain"], producer=first_block["producer_key"])
    client = RelayClient(node.directory)
    for signature in VECTORS["invalid_signatures_of_first_block"].values():
        with pytest.raises(ApiError, match="400 .*signature"):
            client.import_block(first_block | {"signature": signature}, [])
    for block in VECTORS["blocks"]:
        result = client.import_block(block, map(bytes.fromhex, block["transactions"]))
        for name in block.keys() - {"transactions", "transaction_ids", "transaction_list"}:
            assert result[name] == block[name]

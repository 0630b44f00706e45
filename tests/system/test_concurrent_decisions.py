"""A publish request that overlaps a decision takes effect either before or after it."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from block_format import CHAIN_ID, encode_list
from ledger_requests import reject_block, set_head
from test_producer_limits import OTHER_KEY, set_producers

DELAYS_S = [index * 0.0002 for index in range(40)]


@pytest.fixture
def start_publish(node):
    with ThreadPoolExecutor(1) as executor:

        def submit_request(parent_id, delay_s):
            body = encode_list([os.urandom(100_000) for _ in range(10)])
            path = f"/v1/blocks?parent={parent_id}"
            future = executor.submit(node.send_request, "POST", path, body)
            time.sleep(delay_s)
            return future

        yield submit_request


def count_blocks(node, height):
    return len(node.list_held_blocks(height))


def test_publish_overlaps_the_rejection_of_its_parent(node, start_publish):
    for delay_s in DELAYS_S:
        parent_id = node.publish_block([os.urandom(8)], CHAIN_ID)
        future = start_publish(parent_id, delay_s)
        assert reject_block(node, parent_id).status == 200
        response = future.result()
        assert response.status == 409 or response.get_json(201)["delivered"]


def test_publish_overlaps_the_finalization_of_a_competitor(node, start_publish):
    parent_id = CHAIN_ID
    for height, delay_s in enumerate(DELAYS_S, 1):
        finalized_id = node.publish_block([b"finalized"], parent_id)
        future = start_publish(parent_id, delay_s)
        assert set_head(node, finalized_id, finalized_id).status == 200
        assert (count_blocks(node, height), future.result().status) in [(2, 201), (1, 409)]
        parent_id = finalized_id


def test_publish_overlaps_the_revocation_of_its_key(node, start_publish, producer_key):
    parent_id = CHAIN_ID
    for height, delay_s in enumerate(DELAYS_S, 1):
        future = start_publish(parent_id, delay_s)
        set_producers(node, {"key": OTHER_KEY})
        assert (count_blocks(node, height), future.result().status) in [(1, 201), (0, 400)]
        set_producers(node, {"key": producer_key.public_key})
        parent_id = node.publish_block([b"parent"], parent_id)

"""When a draft that a block has used ends."""

import time

import pytest

import blockrelay_client as relay
from block_format import CHAIN_ID, encode_list
from node_process import wait_until
from test_draft_requests import get_received_bytes

TRANSACTIONS = [index.to_bytes(4, "little") * 250 for index in range(600)]


@pytest.fixture
def nodes(start_node):
    """The memory for drafts suffices for TRANSACTIONS once."""
    producer = start_node(max_draft_bytes=2_000_000)
    receiver = start_node(producer)
    receiver.wait_for_status(ready=True)
    return producer, receiver


def publish_spread_draft(nodes, height):
    """Returns the ID of a draft at height, whose transactions are the block at height 1."""
    producer, receiver = nodes
    client = relay.RelayClient(producer.directory)
    draft_id = client.create_draft(height)
    client.append_to_draft(draft_id, 0, TRANSACTIONS)
    list_bytes = len(encode_list(TRANSACTIONS))
    wait_until(lambda: get_received_bytes(receiver) >= list_bytes, "the draft's symbols")
    # A block does not use a part that its producer estimates to be in transit.
    time.sleep(2)
    block_id = client.publish_block(CHAIN_ID, [], draft_id=draft_id)["block_id"]
    assert receiver.wait_for_transactions(block_id) == encode_list(TRANSACTIONS)
    assert receiver.get_json("/v1/diagnostics")["blocks"][-1]["missing_transaction_count"] < 100
    return draft_id


def test_published_draft_ends_only_when_the_next_needs_its_memory(nodes):
    client = relay.RelayClient(nodes[0].directory)
    published_id = publish_spread_draft(nodes, 1)
    draft_id = client.create_draft(2)
    client.append_to_draft(draft_id, 0, [b"small"])
    assert client.publish_block(CHAIN_ID, [], draft_id=published_id)["height"] == 1
    assert client.append_to_draft(draft_id, 1, TRANSACTIONS) == 1 + len(TRANSACTIONS)
    with pytest.raises(relay.ApiError, match="404 draft_not_found"):
        client.publish_block(CHAIN_ID, [], draft_id=published_id)


def create_draft_before_link(start_node):
    """Returns a client and a draft with TRANSACTIONS, which no delta uses: the peer lacks it."""
    producer = start_node(max_draft_bytes=2_000_000)
    client = relay.RelayClient(producer.directory)
    draft_id = client.create_draft(1)
    client.append_to_draft(draft_id, 0, TRANSACTIONS)
    start_node(producer).wait_for_status(ready=True)
    return client, draft_id


def test_draft_published_without_a_delta_yields_its_memory(start_node):
    client, published_id = create_draft_before_link(start_node)
    client.append_to_draft(published_id, len(TRANSACTIONS), [b"last"])
    block_id = client.publish_block(CHAIN_ID, [], draft_id=published_id)["block_id"]
    draft_id = client.create_draft(2)
    client.append_to_draft(draft_id, 0, [b"small"])
    assert client.publish_block(CHAIN_ID, [], draft_id=published_id)["block_id"] == block_id
    assert client.append_to_draft(draft_id, 1, TRANSACTIONS) == 1 + len(TRANSACTIONS)


def test_draft_of_a_stored_block_yields_its_memory(start_node):
    client = relay.RelayClient(start_node(max_draft_bytes=2_000_000).directory)
    client.publish_block(CHAIN_ID, TRANSACTIONS)
    draft_id = client.create_draft(1)
    client.append_to_draft(draft_id, 0, TRANSACTIONS)
    client.publish_block(CHAIN_ID, [], draft_id=draft_id)
    assert client.append_to_draft(client.create_draft(2), 0, TRANSACTIONS) == len(TRANSACTIONS)


@pytest.mark.parametrize("is_extended", [False, True])
def test_draft_with_an_unpublished_transaction_keeps_its_memory(start_node, is_extended):
    client, draft_id = create_draft_before_link(start_node)
    if is_extended:
        client.publish_block(CHAIN_ID, TRANSACTIONS)
        client.append_to_draft(draft_id, len(TRANSACTIONS), [b"unpublished"])
    else:
        client.publish_block(CHAIN_ID, [b"other", *TRANSACTIONS[1:]])
    with pytest.raises(relay.ApiError, match="409.*max_draft_bytes"):
        client.append_to_draft(client.create_draft(2), 0, TRANSACTIONS)
    assert client.publish_block(CHAIN_ID, [], draft_id=draft_id)["height"] == 1


def test_deletion_of_a_used_draft_releases_it_on_every_node(nodes):
    relay.RelayClient(nodes[0].directory).delete_draft(publish_spread_draft(nodes, 2))
    wait_until(lambda: all(node.get_status()["draft_bytes"] == 0 for node in nodes), "release")

"""Repeating a request, or a part of one, has no further effect."""

import pytest

import blockrelay_client as relay
from block_format import CHAIN_ID


@pytest.fixture
def client(node):
    return relay.RelayClient(node.directory)


def test_published_draft_accepts_no_further_transaction(client):
    draft_id = client.create_draft(1)
    client.append_to_draft(draft_id, 0, [b"first"])
    block = client.publish_block(CHAIN_ID, [], draft_id=draft_id)
    with pytest.raises(relay.ConflictError, match="parent"):
        client.publish_block("11" * 32, [], draft_id=draft_id)
    with pytest.raises(relay.ConflictError, match="is published with transaction_count=1"):
        client.append_to_draft(draft_id, 1, [b"second"])
    assert client.append_to_draft(draft_id, 0, [b"first"]) == 1
    assert client.publish_block(CHAIN_ID, [], draft_id=draft_id) == block
    assert client.list_blocks(1) == [block]


def test_refused_publish_leaves_the_draft_open(client):
    draft_id = client.create_draft(1)
    with pytest.raises(relay.ConflictError, match="parent"):
        client.publish_block("11" * 32, [], draft_id=draft_id)
    assert client.append_to_draft(draft_id, 0, [b"first"]) == 1


def test_draft_stays_sealed_while_others_are_published_and_deleted(client):
    sealed_id = client.create_draft(1)
    client.publish_block(CHAIN_ID, [], draft_id=sealed_id)
    for _ in range(20):
        draft_id = client.create_draft(1)
        client.publish_block(CHAIN_ID, [], draft_id=draft_id)
        client.delete_draft(draft_id)
    with pytest.raises(relay.ConflictError, match="is published"):
        client.append_to_draft(sealed_id, 0, [b"first"])


def test_repeated_creation_does_not_exhaust_the_drafts(client):
    empty_id, used_id = client.create_draft(1), client.create_draft(2)
    client.append_to_draft(used_id, 0, [b"first"])
    repeated_id = [client.create_draft(2) for _ in range(12)][-1]
    other_ids = [client.create_draft(height) for height in range(3, 8)]
    with pytest.raises(relay.ConflictError, match="draft_count=8 is the limit"):
        client.create_draft(8)
    for draft_id in (empty_id, used_id, repeated_id, *other_ids):
        assert client.append_to_draft(draft_id, 0, [b"first"]) == 1


def test_draft_ends_as_soon_as_the_tip_passes_it(client):
    parent_id = client.publish_block(CHAIN_ID, [])["block_id"]
    for height in range(1, 6):
        draft_id = client.create_draft(height)
        parent_id = client.publish_block(parent_id, [])["block_id"]
        with pytest.raises(relay.ApiError, match="404 draft_not_found"):
            client.append_to_draft(draft_id, 0, [b"first"])


def test_json_followed_by_a_nul_byte_is_refused(node):
    node.publish_chain(3)
    response = node.send_request("POST", "/v1/prune", b'{"below_height":3}\0{"below_height":1}')
    assert "NUL byte" in response.get_error_message(400)
    assert node.get_status()["held_block_count"] == 3


def test_repeated_json_key_is_refused(node, producer_key):
    node.publish_chain(3)
    key = producer_key.public_key
    producers = f'{{"producers":[{{"key":"{key}","last_height":1,"last_height":9}}]}}'
    for method, target, body, message in [
        (
            "POST",
            "/v1/prune",
            '{"below_height":1,"below_height":3}',
            "repeats the key below_height",
        ),
        ("PUT", "/v1/producers", producers, "producers[0] repeats the key last_height"),
    ]:
        assert message in node.send_request(method, target, body).get_error_message(400)
    assert node.get_status()["held_block_count"] == 3

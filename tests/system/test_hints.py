"""Hints, and reading a draft before its block."""

import hashlib
import itertools
import random

import pytest

import blockrelay_client as relay
from block_format import CHAIN_ID, make_transactions
from node_process import parse_events, wait_until
from test_openapi import DOCUMENT, expand_references, validate_value


@pytest.fixture
def receiver(node, start_node):
    process = start_node(node)
    for peer in (node, process):
        peer.wait_for_status(ready=True, peer_count=1)
    return process


def test_draft_is_readable_as_its_hints_say(node, receiver, producer_key):
    sender, client = relay.RelayClient(node.directory), relay.RelayClient(receiver.directory)
    transactions = make_transactions(900, 1)
    client.add_with_handles(list(enumerate(transactions, 1))[::2])
    draft_id = sender.create_draft(1)
    with client.open_hints() as hints:
        for first_index in range(0, 900, 300):
            count = sender.append_to_draft(draft_id, first_index, transactions[first_index:][:300])
            assert sender.get_draft_transactions(draft_id) == transactions[:count]
            assert next(hints) == relay.DraftHint(draft_id, 1, producer_key.public_key, count)
            assert client.get_draft_transactions(draft_id) == transactions[:count]
        for first_index, end_index in itertools.combinations_with_replacement(
            [0, 1, 299, 300, 301, 600, 899, 900], 2
        ):
            options = {"first_index": first_index, "count": end_index - first_index}
            expected = transactions[first_index:end_index]
            assert client.get_draft_transactions(draft_id, **options) == expected
            received = client.get_draft_handles(draft_id, **options)
            assert received.transactions == expected[1 - first_index % 2 :: 2]
            assert (
                received.resolve_transactions(lambda handle: transactions[handle - 1]) == expected
            )
        block = sender.publish_block(CHAIN_ID, [b"last"], draft_id=draft_id)
        assert next(hints) == relay.HeaderHint(
            block["block_id"], CHAIN_ID, 1, block["header"], block["signature"]
        )


def test_hints_match_their_schemas_and_precede_the_block(start_node):
    producer = start_node(max_upload_mbps=2)
    receiver = start_node(producer)
    for process in (producer, receiver):
        process.wait_for_status(ready=True, peer_count=1)
    with receiver.open_response("GET", "/v1/hints") as response:
        hints = parse_events(response)
        client = relay.RelayClient(producer.directory)
        client.append_to_draft(client.create_draft(5), 0, [b"drafted"])
        draft_hint = next(hints)
        block_id = producer.publish_block([random.Random(1).randbytes(2_000_000)])
        header_hint = next(hints)
    assert receiver.send_request("GET", f"/v1/blocks/{block_id}").status == 503
    assert hashlib.sha256(bytes.fromhex(header_hint["header"])).hexdigest() == block_id
    for hint, name in ((draft_hint, "Draft"), (header_hint, "Header")):
        assert hint.pop("event") == name.lower()
        validate_value(hint, expand_references(DOCUMENT["components"]["schemas"][name + "Hint"]))


def test_segments_of_a_large_block_are_readable(node, receiver):
    transactions = [index.to_bytes(4, "little") * 2_500 for index in range(5_000)]
    client = relay.RelayClient(receiver.directory)
    receiver.add_transactions(transactions[10:])
    with client.open_hints() as hints:
        node.publish_block(transactions)
        hint = next(hint for hint in hints if isinstance(hint, relay.DraftHint))
    count = hint.transaction_count
    assert client.get_draft_transactions(hint.draft_id, count=count) == transactions[:count]


def test_own_draft_stays_readable_while_its_appends_become_parts(node, receiver):
    client = relay.RelayClient(node.directory)
    transactions = [bytes([index]) * 1_000_000 for index in range(30)]
    receiver.add_transactions(transactions)
    draft_id = client.create_draft(1)
    with relay.RelayClient(receiver.directory).open_hints() as hints:
        for index, transaction in enumerate(transactions):
            client.append_to_draft(draft_id, index, [transaction])
        with node.open_response("GET", f"/v1/drafts/{draft_id}/transactions") as response:
            next(hint for hint in hints if hint.transaction_count == len(transactions))
            assert relay.decode_transaction_list(response.read()) == transactions


def test_invalid_read_of_a_draft_names_its_cause(node, receiver):
    client = relay.RelayClient(node.directory)
    draft_id = client.create_draft(1)
    target = f"/v1/drafts/{draft_id}/transactions"
    assert client.get_draft_transactions(draft_id) == []
    assert len(client.get_draft_handles(draft_id).handles) == 0
    client.append_to_draft(draft_id, 0, [b"a", b"b"])
    wait_until(lambda: receiver.send_request("GET", target).status == 200, "the draft")
    for query in ("first_index=3", "count=3", "count=-1", "format=json", "wait_s=1"):
        message = receiver.send_request("GET", f"{target}?{query}").get_error_message(400)
        assert query.partition("=")[0] in message
    assert "draft_id" in node.send_request("GET", "/v1/drafts/1/transactions").get_error_message(
        400
    )
    client.delete_draft(draft_id)
    for process in (node, receiver):
        wait_until(lambda: process.send_request("GET", target).status == 404, "the draft's end")  # noqa: B023


def test_stop_of_the_node_ends_the_hints(node):
    client = relay.RelayClient(node.directory)
    with pytest.raises(relay.RelayUnavailableError), client.open_hints() as hints:
        node.stop()
        next(hints)

"""Reads of a block's list by index and as handles, from memory and from disk."""

import pytest

import blockrelay_client as relay
from block_format import encode_list, make_transactions
from blockrelay_client.handles import decode_handle_list


@pytest.mark.parametrize("is_stored", [False, True])
def test_every_range_reads_as_bytes_and_as_handles(node, is_stored):
    transactions = make_transactions(6_000, 1)
    # These make one chunk larger than a batch of the reader.
    transactions[300:303] = [bytes([index]) * (4 << 20) for index in range(3)]
    transactions[-1] = transactions[1]
    block_id = node.publish_block(transactions)
    if is_stored:
        node.stop()
        node.start()
    client = relay.RelayClient(node.directory)
    client.add_transactions(transactions[:10])
    pool = {index: transactions[index] for index in range(5_000) if index % 5 in (1, 2)}
    pool_epoch = client.add_with_handles(pool.items())["pool_epoch"]
    expected_handles = [index if index in pool else 0 for index in range(5_999)] + [1]

    bounds = [0, 1, 255, 256, 301, 303, 512, 5_999, 6_000]
    for first_index, end in [(begin, end) for begin in bounds for end in bounds if begin <= end]:
        options = {"first_index": first_index, "count": end - first_index if end < 6_000 else None}
        assert client.get_block_transactions(block_id, **options) == transactions[first_index:end]
        received = client.get_block_handles(block_id, **options)
        assert received.pool_epoch == pool_epoch
        assert list(received.handles) == expected_handles[first_index:end]
        for lookup in (pool, pool.__getitem__):
            assert received.resolve_transactions(lookup) == transactions[first_index:end]
            assert list(received.iterate_transactions(lookup)) == transactions[first_index:end]


def test_handle_list_has_the_documented_bytes(node):
    block_id = node.publish_block([b"a", b"bc"])
    pool_epoch = relay.RelayClient(node.directory).add_with_handles([(258, b"a")])["pool_epoch"]
    response = node.send_request("GET", f"/v1/blocks/{block_id}/transactions?format=handles")
    assert response.headers["Blockrelay-Pool-Epoch"] == pool_epoch
    assert response.body == b"\2\0\0\0" + b"\2\1" + bytes(14) + encode_list([b"bc"])
    for length in range(len(response.body)):
        with pytest.raises(relay.MalformedDataError):
            decode_handle_list(pool_epoch, response.body[:length])
    empty_id = node.publish_block([], block_id)
    target = f"/v1/blocks/{empty_id}/transactions?format=handles"
    assert node.send_request("GET", target).body == bytes(4)


@pytest.mark.parametrize("format_query", ["", "&format=handles"])
def test_range_beyond_the_block_gets_400(node, format_query):
    target = f"/v1/blocks/{node.publish_block([b'a', b'b'])}/transactions"
    for query, expected_text in [
        ("first_index=3", "first_index=3 is outside the range [0, 2]"),
        ("first_index=1&count=2", "count=2 is outside the range [0, 1]"),
        (f"first_index=1&count={2**64 - 1}", "count="),
        ("first_index=-1", "first_index"),
        ("count=", "count"),
    ]:
        response = node.send_request("GET", f"{target}?{query}{format_query}")
        assert expected_text in response.get_error_message(400)


@pytest.mark.parametrize("query", ["format=handles", "first_index=700&count=300"])
def test_damaged_block_is_not_served_in_any_form(node, query):
    transactions = make_transactions(1_000, 1)
    block_id = node.publish_block(transactions)
    node.stop()
    (path,) = (node.directory / "blocks").rglob(f"{block_id}*")
    path.write_bytes(path.read_bytes().replace(transactions[900], transactions[900][::-1]))
    node.start()
    response = node.send_request("GET", f"/v1/blocks/{block_id}/transactions?{query}")
    assert response.get_json(503)["error"]["code"] == "block_damaged"

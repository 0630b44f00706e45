"""Pool handles, through raw requests and the Python client."""

import struct
import time
from array import array

import pytest

import blockrelay_client as relay
from block_format import CHAIN_ID, encode_list, make_transactions
from ledger_requests import archive_block

MAX_HANDLE = 2**64 - 1


def encode_entries(entries):
    return b"".join(struct.pack("<Q", handle) + encode_list([data]) for handle, data in entries)


def encode_handle_list(handles, transactions=()):
    return struct.pack(f"<I{len(handles)}Q", len(handles), *handles) + encode_list(transactions)


def add_entries(node, entries, query=""):
    target = f"/v1/transactions?format=handles{query}"
    return node.send_request("POST", target, encode_entries(entries))


def remove_handles(node, handles, query=""):
    target = f"/v1/transactions/remove?format=handles{query}"
    return node.send_request("POST", target, struct.pack(f"<{len(handles)}Q", *handles))


def post_handle_list(node, target, body, pool_epoch=None):
    pool_epoch = pool_epoch or node.get_status()["pool_epoch"]
    return node.send_request("POST", f"{target}&format=handles&pool_epoch={pool_epoch}", body)


def publish_handles(node, handles, transactions=(), query="", pool_epoch=None):
    body = encode_handle_list(handles, transactions)
    return post_handle_list(node, f"/v1/blocks?parent={CHAIN_ID}{query}", body, pool_epoch)


def get_error(response, expected_status, expected_code):
    error = response.get_json(expected_status)["error"]
    assert error["code"] == expected_code
    return error


@pytest.mark.parametrize("count", [0, 3, 30_000])
def test_handles_give_the_block_that_the_list_gives(node, start_node, count):
    peer = start_node(node)
    transactions = make_transactions(count, 1)
    entries = [(MAX_HANDLE - index, data) for index, data in enumerate(transactions)]
    assert add_entries(node, entries[::-1]).get_json()["added_count"] == count
    handles = [handle if index % 7 else 0 for index, (handle, _) in enumerate(entries)]
    block = publish_handles(node, handles + handles[1:2], transactions[::7]).get_json(201)
    expected_list = encode_list(transactions + transactions[1:2])
    repetition = node.send_request("POST", f"/v1/blocks?parent={CHAIN_ID}", expected_list)
    assert repetition.get_json(200) == block
    assert peer.wait_for_transactions(block["block_id"]) == expected_list


def test_signed_block_by_handles_must_match_its_header(node, start_node):
    source = start_node()
    block_id = source.publish_block([b"a", b"b"])
    _, target, expected_list = archive_block(source, block_id)
    add_entries(node, [(1, b"a"), (2, b"b")]).get_json()
    response = post_handle_list(node, target, encode_handle_list([2, 1]))
    assert "transaction_root" in response.get_error_message(400)
    post_handle_list(node, target, encode_handle_list([1, 2])).get_json(201)
    assert node.wait_for_transactions(block_id) == expected_list


def test_known_bytes_take_the_new_handle_and_other_bytes_get_409(node):
    node.add_transactions([b"a"])
    assert add_entries(node, [(1, b"a"), (2, b"a")]).get_json()["duplicate_count"] == 2
    node.add_transactions([b"a"])
    for entries in ([(3, b"b"), (2, b"c")], [(2, b"a"), (2, b"c")]):
        assert "handle=2" in get_error(add_entries(node, entries), 409, "conflict")["message"]
    error = get_error(publish_handles(node, [3, 1, 2, 3, MAX_HANDLE]), 409, "unknown_handle")
    assert error["handles"] == [1, 3, MAX_HANDLE]
    assert "handle=1, 3" in error["message"]
    assert remove_handles(node, [1, 2, 2]).get_json()["removed_count"] == 1
    assert get_error(publish_handles(node, [2]), 409, "unknown_handle")["handles"] == [2]
    node.wait_for_status(pool_transaction_count=0, pool_bytes=0, held_block_count=0)


def test_handles_of_an_earlier_epoch_are_refused(node):
    old_epoch = add_entries(node, [(1, b"a")]).get_json()["pool_epoch"]
    node.stop()
    node.start()
    new_epoch = add_entries(node, [(1, b"other")]).get_json()["pool_epoch"]
    query = f"&pool_epoch={old_epoch}"
    for response in (
        publish_handles(node, [1], pool_epoch=old_epoch),
        add_entries(node, [(2, b"b")], query),
        remove_handles(node, [1], query),
        node.send_request("POST", f"/v1/transactions?{query}", encode_list([b"b"])),
    ):
        assert new_epoch in get_error(response, 409, "stale_pool_epoch")["message"]
    node.wait_for_status(pool_transaction_count=1, held_block_count=0)


def test_malformed_requests_name_the_cause_and_change_nothing(node):
    add_entries(node, [(1, b"a"), (2, bytes(4 << 20))]).get_json()
    publish_target = f"/v1/blocks?parent={CHAIN_ID}"
    for body, expected_text in [
        (b"", "handle_count"),
        (b"\1\0", "handle_count"),
        (encode_handle_list([1, 1])[:-1], "handle_count=2 exceeds the 15 bytes"),
        (struct.pack("<I", 2**32 - 1), "handle_count=4294967295"),
        (encode_handle_list([0, 1, 0], [b"b"]), "zero_handle_count=2, but transaction_count=1"),
        (encode_handle_list([9], [b"b"]), "zero_handle_count=0, but transaction_count=1"),
        (encode_handle_list([0], [b"bb"])[:-1], "transaction 0 at offset 0: length=2"),
        (encode_handle_list([2] * 1025), f"transaction_bytes={1025 << 22}"),
    ]:
        assert expected_text in post_handle_list(node, publish_target, body).get_error_message(400)
    entry = encode_entries([(3, b"b")])
    for target, body, expected_text in [
        (f"{publish_target}&format=handles", encode_handle_list([1]), "pool_epoch"),
        (f"{publish_target}&format=ids", b"", "ids"),
        (f"{publish_target}&prefix_count=1", encode_list([b"b"]), "draft"),
        ("/v1/transactions?format=handles", entry + entry[:-1], "entry 1 at offset 13"),
        ("/v1/transactions?format=handles", entry + entry[:5], "entry 1 at offset 13: handle"),
        ("/v1/transactions?format=handles", entry + encode_entries([(4, b"")]), "length=0"),
        ("/v1/transactions?format=handles", entry + encode_entries([(0, b"c")]), "handle=0"),
        ("/v1/transactions/remove?format=handles", struct.pack("<QB", 1, 1), "body_bytes=9"),
        ("/v1/transactions/remove?format=handles", struct.pack("<QQ", 1, 0), "handle=0"),
    ]:
        assert expected_text in node.send_request("POST", target, body).get_error_message(400)
    node.wait_for_status(pool_transaction_count=2, held_block_count=0)


def test_chunked_handle_list_is_accepted(node):
    add_entries(node, [(1, b"a")]).get_json()
    body = encode_handle_list([1, 0], [b"b"])
    chunks = (body[index : index + 3] for index in range(0, len(body), 3))
    block = post_handle_list(node, f"/v1/blocks?parent={CHAIN_ID}", chunks).get_json(201)
    assert node.wait_for_transactions(block["block_id"]) == encode_list([b"a", b"b"])


@pytest.mark.parametrize("prefix_count", [0, 1, 3])
def test_draft_takes_handles_and_a_prefix(node, start_node, prefix_count):
    peer = start_node(node)
    node.wait_for_status(peer_count=1)
    peer.wait_for_status(ready=True)  # A node that is catching up ignores drafts.
    drafted, remainder = make_transactions(2_000, 1), [b"header", b"coinbase", b"last"]
    client = relay.RelayClient(node.directory)
    pool_epoch = client.add_with_handles(enumerate(drafted + remainder, 1))["pool_epoch"]
    draft_id = client.create_draft(1)
    selection = relay.PoolSelection(pool_epoch, range(1, 2_001), drafted.__getitem__)
    assert client.append_to_draft(draft_id, 0, selection) == 2_000
    peer.wait_for_status(draft_count=1)
    time.sleep(1)  # A block does not use the parts that its producer estimates to be in transit.

    # A refused publish call does not seal the draft.
    response = publish_handles(node, [2_001], query=f"&draft={draft_id}&prefix_count=2")
    assert "prefix_count=2" in response.get_error_message(400)
    get_error(publish_handles(node, [9_999], query=f"&draft={draft_id}"), 409, "unknown_handle")
    assert client.append_to_draft(draft_id, 2_000, [b"appended"]) == 2_001

    selection = relay.PoolSelection(pool_epoch, [2_001, 0, 2_003], remainder.__getitem__)
    block = client.publish_block(CHAIN_ID, selection, draft_id=draft_id, prefix_count=prefix_count)
    expected = [*remainder[:prefix_count], *drafted, b"appended", *remainder[prefix_count:]]
    assert peer.wait_for_transactions(block["block_id"]) == encode_list(expected)
    assert peer.get_json("/v1/diagnostics")["counters"]["composed_block_count"] == 1


def test_client_repeats_the_same_block_with_the_bytes_that_the_node_lacks(node):
    client = relay.RelayClient(node.directory)
    transactions = [b"a", b"b", b"c", b"d"]
    # The high bytes of the first handle and the low bytes of the second form a run of zeros.
    handles = array("Q", [1, 1 << 56, 0, 4])
    pool_epoch = client.add_with_handles([(1, b"a"), (1 << 56, b"b"), (4, b"d")])["pool_epoch"]
    requested_indexes = set()

    def get_transaction(index):
        requested_indexes.add(index)
        return transactions[index]

    selection = relay.PoolSelection(pool_epoch, handles, get_transaction)
    block = client.publish_block(CHAIN_ID, selection)
    assert client.get_block_transactions(block["block_id"]) == transactions
    assert requested_indexes == {2}
    assert client.remove_handles([4], pool_epoch)["removed_count"] == 1
    assert client.publish_block(CHAIN_ID, selection) == block
    assert requested_indexes == {2, 3}

    node.stop()
    node.start()
    client.add_with_handles([(1, b"other")])
    assert client.publish_block(CHAIN_ID, selection) == block
    with pytest.raises(relay.StalePoolEpochError):
        client.remove_handles([1], pool_epoch)
    for handle in (-1, 2**64, "1"):
        with pytest.raises(relay.MalformedDataError, match="handle"):
            client.remove_handles([handle])
        with pytest.raises(relay.MalformedDataError, match="handle"):
            client.add_with_handles([(handle, b"a")])

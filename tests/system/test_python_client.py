"""The Python client against real nodes."""

import hashlib
import shutil
import signal

import pytest
from nacl.signing import SigningKey

import blockrelay_client as relay
from block_format import CHAIN_ID, SIGNATURE_DOMAIN, encode_header, make_transactions
from blockrelay_client.event_stream import parse_events
from disk_faults import wipe_storage
from node_process import wait_until


@pytest.fixture
def client(node):
    return relay.RelayClient(node.directory)


def assert_has_fields(value, model):
    assert set(value) == set(model.__annotations__)


def test_pool_requests(client):
    added = client.add_transactions([b"first", b"second"])
    assert_has_fields(added, relay.PoolAddResult)
    removed = client.remove_transactions([relay.compute_transaction_id(b"first")])
    assert removed == {"removed_count": 1, "pool_epoch": added["pool_epoch"]}
    assert client.get_status()["pool_transaction_count"] == 1
    with pytest.raises(ValueError, match=r"transaction_ids\[0\] has 64 bytes"):
        client.remove_transactions([bytes(64)])


def test_block_requests(client):
    transactions = make_transactions(50)
    block = client.publish_block(CHAIN_ID, transactions, extra=b"\1")
    assert_has_fields(block, relay.Block)
    assert block["extra"] == "01"
    assert client.list_blocks(1) == [client.get_block(block["block_id"])] == [block]
    assert client.get_block_transactions(block["block_id"]) == transactions
    with pytest.raises(relay.ConflictError):
        client.publish_block("11" * 32, [])
    assert client.prune_blocks(2) == 2
    with pytest.raises(relay.BlockPrunedError, match=f"410 .*{block['block_id']}"):
        client.get_block_transactions(block["block_id"])


def test_blocks_are_found_by_extra(client, node):
    extras = [b"", b"ab"] + [b"a"] * 257  # The last one is on a second page.
    block_ids = [CHAIN_ID]
    for extra in extras:
        block_ids.append(client.publish_block(block_ids[-1], [], extra=extra)["block_id"])

    def list_ids(extra):
        return [block["block_id"] for block in client.list_blocks_by_extra(extra)]

    assert list_ids(b"") == block_ids[1:2]
    assert list_ids(b"ab") == block_ids[2:3]
    assert list_ids(b"a") == block_ids[3:]
    assert list_ids(b"b") == []
    events = client.follow_events(from_height=1)
    assert [next(events).extra for _ in range(6)] == ["", "", "6162", "6162", "61", "61"]
    client.set_head(block_ids[-2])
    client.prune_blocks(3)
    client.reject_block(block_ids[-1])
    assert list_ids(b"ab") == []
    assert list_ids(b"a") == block_ids[3:-1]
    for query in ("extra=6", "extra=61&height=1", "height=1&after=1", "extra=61&after=x"):
        node.send_request("GET", f"/v1/blocks?{query}").get_json(400)


def test_ledger_signed_block(client):
    key = SigningKey.generate()
    producer = {"key": bytes(key.verify_key).hex(), "last_height": 9}
    client.set_producers([producer])
    assert client.get_producers() == [producer]
    stream_key = client.get_status()["stream_key"]
    header = encode_header([b"body"], producer_key=producer["key"], stream_key=stream_key)
    block_id = hashlib.sha256(header).digest()
    signature = key.sign(SIGNATURE_DOMAIN + block_id).signature
    assert client.publish_signed_block(header, signature, [b"body"])["block_id"] == block_id.hex()


def test_ledger_decisions(client):
    head = client.publish_block(CHAIN_ID, [b"valid"])
    competitor = client.publish_block(CHAIN_ID, [b"invalid"])
    assert_has_fields(client.set_head(head["block_id"]), relay.ChainState)
    assert list(client.list_side_blocks()) == [competitor]
    client.reject_block(competitor["block_id"])
    with pytest.raises(relay.BlockRejectedError):
        client.get_block(competitor["block_id"])
    client.undo_rejection(competitor["block_id"])
    assert client.import_block(competitor, [b"invalid"]) == competitor

    child_id = client.publish_block(head["block_id"], [])["block_id"]
    assert client.set_head(child_id, child_id)["finalized_height"] == 2
    assert client.prune_blocks(2) == 2
    assert client.undo_prune(1) == 1
    assert client.import_block(head, [b"valid"]) == head


def test_draft_requests(client):
    draft_id = client.create_draft(1)
    assert client.append_to_draft(draft_id, 0, [b"a", b"b"]) == 2
    block = client.publish_block(CHAIN_ID, [b"c"], draft_id=draft_id)
    assert client.get_block_transactions(block["block_id"]) == [b"a", b"b", b"c"]

    key = SigningKey.generate()
    producer_key = bytes(key.verify_key).hex()
    client.set_producers([{"key": producer_key}])
    message = CHAIN_ID + (2).to_bytes(8, "little").hex() + client.get_status()["stream_key"]
    signature = key.sign(b"blockrelay/draft/v1" + bytes.fromhex(message)).signature
    draft_id = client.create_signed_draft(2, producer_key, signature)
    client.delete_draft(draft_id)
    with pytest.raises(relay.ApiError, match="404 draft_not_found"):
        client.append_to_draft(draft_id, 0, [b"d"])


def test_copied_data_directory_does_not_reach_the_original_node(node, tmp_path):
    for name in ("addresses.json", "api.token"):
        shutil.copy(node.directory / name, tmp_path)
    with pytest.raises(relay.RelayUnavailableError, match="421 wrong_node"):
        relay.RelayClient(tmp_path).publish_block(CHAIN_ID, [])
    assert node.get_status()["tip_height"] == 0


def test_unix_socket(start_node, tmp_path):
    node = start_node(api_socket=tmp_path / "api.socket")
    client = relay.RelayClient(relay.Endpoint(f"unix:{tmp_path}/api.socket", node.token))
    assert client.get_status()["node_id"] == node.node_id


def test_peer_requests(client, start_node):
    peer = start_node()
    assert client.add_peer(peer.address)["node_id"] == peer.node_id
    (connected_peer,) = wait_until(lambda: client.list_peers()["peers"], "a connection")
    assert_has_fields(connected_peer, relay.ConnectedPeer)
    client.remove_peer(peer.node_id)
    wait_until(lambda: not client.list_peers()["peers"], "a disconnection")


def test_monitoring_requests(client, node):
    assert_has_fields(client.get_status(), relay.Status)
    assert "hop_delay" in client.get_diagnostics()
    assert "blockrelay_ready 1" in client.get_metrics()
    assert client.is_live() and client.is_ready()
    node.stop()
    assert not client.is_live() and not client.is_ready()
    with pytest.raises(relay.RelayUnavailableError, match="no node is running"):
        next(client.follow_events(reconnect_timeout_s=0))


def test_wrong_token_is_reported_even_during_a_large_upload(node):
    client = relay.RelayClient(relay.Endpoint(node.api_address, "wrong"))
    with pytest.raises(relay.ApiError, match="401 unauthorized"):
        client.add_transactions([bytes(1 << 20)] * 32)
    with pytest.raises(relay.ApiError, match="401 unauthorized"):
        next(client.follow_events())


def test_event_stream_resumes_after_restarts_and_reports_a_wipe(client, node):
    events = client.follow_events()
    block_id = CHAIN_ID
    for stop_signal in (signal.SIGTERM, signal.SIGKILL, signal.SIGTERM):
        node.stop(stop_signal)
        node.start()
        block_id = client.publish_block(block_id, [])["block_id"]
        for expected_type in ("held", "delivered"):
            event = next(events)
            assert (event.type, event.block_id) == (expected_type, block_id)
    assert next(client.follow_events(from_height=3)).block_id == block_id
    node.stop()
    wipe_storage(node)
    node.start()
    with pytest.raises(relay.UnknownEventIdError, match=f"410 .*{event.id}"):
        next(events)


def test_truncated_event_is_discarded():
    stream = (
        b': comment\n\nid: 7\nevent: held\ndata: {"block_id":"b","parent_id":"a","height":1}\n\n'
    )
    assert list(parse_events(stream.splitlines(True))) == [relay.Event("7", "held", "b", "a", 1)]
    for length in range(len(stream)):
        assert not list(parse_events(stream[:length].splitlines(True)))


def test_malformed_arguments_are_named():
    with pytest.raises(ValueError, match="offset=5"):
        relay.decode_transaction_list(b"\1\0\0\0a\0")
    with pytest.raises(ValueError, match="is not HOST:PORT"):
        relay.Endpoint("http://127.0.0.1:7341", "token")

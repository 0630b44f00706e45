"""Several nodes on loopback."""

import json
import signal
import socket

import pytest

from block_format import CHAIN_ID, encode_list, make_transactions
from udp_proxy import open_delaying_proxy


def test_extreme_blocks_cross_two_hops_and_survive_a_crash(start_node):
    producer = start_node()
    receiver = start_node(start_node(producer))
    blocks = {}
    parent_id = CHAIN_ID
    for transactions in [], [b"x"], [bytes(range(256)) * 2**14, b"y"], [b"repeated"] * 600:
        parent_id = producer.publish_block(transactions, parent_id)
        blocks[parent_id] = encode_list(transactions)
        assert receiver.wait_for_transactions(parent_id) == blocks[parent_id]
    receiver.stop(signal.SIGKILL)
    receiver.options |= {"peer": [], "listen": "127.0.0.1:0"}
    receiver.start()
    assert receiver.get_status()["tip_id"] == parent_id
    for block_id, expected_list in blocks.items():
        assert receiver.wait_for_transactions(block_id) == expected_list


@pytest.fixture
def distant_producer(node):
    """Without a round-trip time, a fetch outruns the symbols of a sanitized build."""
    with open_delaying_proxy(node, rtt_s=0.25) as address:
        yield node, address


def test_streamed_block_appears_in_diagnostics_metrics_and_log(start_node, distant_producer):
    producer, address = distant_producer
    receiver = start_node(peer=address, log_format="json")
    transactions = make_transactions(5000)
    receiver.add_transactions([item for index, item in enumerate(transactions) if index % 20])
    receiver.wait_for_status(peer_count=1, ready=True)
    block_id = producer.publish_block(transactions)
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)
    receiver.wait_for_status(tip_id=block_id)

    diagnostics = receiver.get_json("/v1/diagnostics")
    [block] = diagnostics["blocks"]
    assert (block["block_id"], block["missing_transaction_count"]) == (block_id, 250)
    assert 0 < block["stage_ms"]["verified"] <= block["stage_ms"]["held"]

    lines = receiver.send_request("GET", "/metrics").body.decode().splitlines()
    metrics = dict(line.split() for line in lines if not line.startswith("#"))
    assert metrics["blockrelay_tip_height"] == "1"
    assert metrics["blockrelay_missing_transactions_total"] == "250"
    assert metrics['blockrelay_block_stage_seconds_count{stage="held"}'] == "1"
    is_on_time = block["stage_ms"]["held"] <= 3000
    assert int(metrics['blockrelay_block_stage_seconds_bucket{stage="held",le="3"}']) == is_on_time

    # On a slow host, the fetch may complete a block before its first symbol is generated.
    block_ids = [block_id]
    while diagnostics["counters"]["accepted_symbol_count"] == 0:
        assert len(block_ids) < 20, "no block was streamed"
        block_ids.append(producer.publish_block(transactions, block_ids[-1]))
        receiver.wait_for_status(tip_id=block_ids[-1])
        diagnostics = receiver.get_json("/v1/diagnostics")
    hop_delay = diagnostics["hop_delay"]
    assert 0 < hop_delay["count"] == sum(bucket["count"] for bucket in hop_delay["buckets"])
    assert diagnostics["deferral_delay"]["count"] <= hop_delay["count"]

    receiver.stop()
    records = map(json.loads, receiver.read_log().splitlines())
    assert [item["block_id"] for item in records if item["message"] == "block held"] == block_ids


def test_late_joiner_is_not_ready_until_it_has_caught_up(start_node):
    producer = start_node()
    block_ids = producer.publish_chain(6)
    block_ids.append(producer.publish_block([b"competitor"], block_ids[1]))
    producer.process.send_signal(signal.SIGSTOP)
    try:
        joiner = start_node(producer)
        assert joiner.send_request("GET", "/readyz").get_error_message(503)
        assert joiner.send_request("GET", f"/v1/blocks/{block_ids[0]}").get_error_message(503)
    finally:
        producer.process.send_signal(signal.SIGCONT)
    joiner.wait_for_status(ready=True)
    assert joiner.get_status()["tip_height"] == 6
    delivered_ids = {CHAIN_ID}
    for event in joiner.read_events(14):
        if event["event"] == "delivered":
            assert event["parent_id"] in delivered_ids
            delivered_ids.add(event["block_id"])
    assert delivered_ids == {CHAIN_ID, *block_ids}


def test_checkpoint_joins_a_pruned_peer(start_node):
    producer = start_node()
    block_ids = producer.publish_chain(5)
    producer.send_request("POST", "/v1/prune", {"below_height": 3}).get_json()
    joiner = start_node(producer, checkpoint=f"3:{block_ids[2]}")
    joiner.wait_for_status(tip_id=block_ids[4], held_block_count=2, ready=True)


def test_refused_block_arrives_once_its_producer_is_admitted(start_node):
    producer = start_node()
    receiver = start_node(producer, producer=[], producer_key=None)
    block_id = producer.publish_block([b"a"])
    receiver.wait_for_log("reason=unknown_producer")
    assert receiver.get_status()["held_block_count"] == 0
    receiver.send_request("PUT", "/v1/producers", producer.get_json("/v1/producers")).get_json()
    receiver.wait_for_status(tip_id=block_id)


@pytest.mark.parametrize("crashed_index", [0, 1], ids=["server", "client"])
def test_link_returns_after_a_crash(start_node, crashed_index):
    server = start_node()
    nodes = [server, start_node(server)]
    server.wait_for_status(peer_count=1)
    crashed_node = nodes.pop(crashed_index)
    crashed_node.stop(signal.SIGKILL)
    block_id = nodes[0].publish_block(make_transactions(1000))
    crashed_node.start()
    crashed_node.wait_for_status(tip_id=block_id, peer_count=1)


def test_damaged_block_is_fetched_again_instead_of_served(start_node):
    producer = start_node()
    receiver = start_node(producer)
    transactions = make_transactions(1000)
    block_id = producer.publish_block(transactions)
    receiver.wait_for_status(tip_id=block_id)
    receiver.stop()
    [path] = receiver.directory.rglob(f"*{block_id}*")
    path.write_bytes(path.read_bytes().replace(transactions[500], transactions[500][::-1]))
    receiver.start()
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)
    receiver.wait_for_log("damaged")


def test_peers_are_added_by_name_and_removed(start_node):
    node, peer = start_node(), start_node()
    for address in "127.0.0.1:1", f"{peer.node_id}@127.0.0.1:0", node.address, 5:
        assert node.send_request("POST", "/v1/peers", {"address": address}).get_error_message(400)
    address = peer.address.replace("127.0.0.1", "localhost")
    node.send_request("POST", "/v1/peers", {"address": address}).get_json()
    node.wait_for_status(peer_count=1)
    [entry] = node.get_json("/v1/peers")["peers"]
    assert (entry["address"], entry["direction"]) == (peer.address, "outbound")
    target = f"/v1/peers/{peer.node_id}"
    node.send_request("DELETE", target).get_json()
    peer.wait_for_status(peer_count=0)
    assert node.get_json("/v1/peers") == {"peers": [], "disconnected_peers": []}
    assert peer.node_id in node.send_request("DELETE", target).get_error_message(404)


def test_wrong_chain_and_wrong_node_id_are_explained(node, start_node):
    other_chain_node = start_node(node, chain="other")
    for process in node, other_chain_node:
        process.wait_for_log("another chain or wire version")
    dialler = start_node(peer=node.address.replace(node.node_id, "ab" * 32))
    dialler.wait_for_log(f"the peer has node_id={node.node_id}")
    assert node.get_status()["peer_count"] == 0


def test_ipv6(start_node):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the host has no IPv6 loopback address")
    producer = start_node(listen="[::1]:0", api_listen="[::1]:0")
    receiver = start_node(producer, listen="[::1]:0")
    receiver.wait_for_status(tip_id=producer.publish_block(make_transactions(1000)))

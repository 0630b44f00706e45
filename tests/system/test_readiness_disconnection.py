"""The disconnection of an awaited peer does not end a start."""

import time

import pytest

from block_format import CHAIN_ID
from node_process import wait_until


def publish_large_block(holder, parent_id=CHAIN_ID):
    """The download takes about a minute at 1 Mbit/s."""
    transactions = [bytes([index]) * (1 << 20) for index in range(8)]
    return holder.publish_block(
        [parent_id.encode() + data[64:] for data in transactions], parent_id
    )


def restart_node(node, **options):
    node.stop()
    node.options |= options
    node.start()


def add_peer(node, peer):
    assert node.send_request("POST", "/v1/peers", {"address": peer.address}).status < 300


def wait_for_reason(node, reason):
    wait_until(lambda: reason in node.send_request("GET", "/readyz").body.decode(), reason)


def assert_unavailable(node, block_id, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        assert node.send_request("GET", f"/v1/blocks/{block_id}").status == 503
        time.sleep(0.05)


@pytest.mark.parametrize("delay_s", [1, 4])
def test_loss_of_the_current_holder_does_not_make_a_wiped_peer_redundant(start_node, delay_s):
    holder = start_node()
    node, outdated = start_node(holder), start_node(holder)
    parent_id = publish_large_block(holder)
    for peer in (node, outdated):
        peer.wait_for_status(tip_height=1)
        peer.stop()
    block_id = publish_large_block(holder, parent_id)
    restart_node(holder, max_upload_mbps=1)
    restart_node(outdated, peer=[])
    wiped = start_node(node)
    add_peer(holder, wiped)
    wait_for_reason(wiped, "up to height=2")
    restart_node(node, peer=[wiped.address], max_upload_mbps=1)
    add_peer(outdated, node)
    node.wait_for_status(peer_count=2)
    assert_unavailable(node, block_id, delay_s)
    holder.stop()
    assert_unavailable(node, block_id, 1.5)


@pytest.mark.parametrize("delay_s", [1, 4])
def test_loss_of_a_wiped_relay_does_not_end_the_start_behind_it(start_node, delay_s):
    holder, leaf = start_node(), start_node()
    block_id = publish_large_block(holder)
    restart_node(holder, max_upload_mbps=1)
    leaf.stop()
    relay = start_node(holder)
    wait_for_reason(relay, "up to height=1")
    # relay is inbound, so the initial 10 s wait for configured peers does not cover it.
    node = start_node(leaf)
    add_peer(relay, node)
    node.wait_for_status(peer_count=1)
    restart_node(leaf, peer=[node.address])
    node.wait_for_status(peer_count=2)
    assert_unavailable(node, block_id, delay_s)
    relay.stop()
    assert_unavailable(node, block_id, 1.5)


def test_outdated_peer_does_not_replace_a_lost_holder(start_node):
    holder = start_node()
    outdated = start_node(holder)
    (parent_id,) = holder.publish_chain(1)
    outdated.wait_for_status(tip_height=1)
    outdated.stop()
    block_id = publish_large_block(holder, parent_id)
    restart_node(holder, max_upload_mbps=1)
    node = start_node(outdated)
    add_peer(holder, node)
    wait_for_reason(node, "up to height=2")
    holder.stop()
    restart_node(outdated, peer=[])
    add_peer(outdated, node)
    node.wait_for_status(peer_count=1, tip_height=1)
    assert_unavailable(node, block_id, 1)

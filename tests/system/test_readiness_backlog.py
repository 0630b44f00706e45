"""Readiness while the storage rate limit delays a peer's chain."""

import signal
import time

import pytest

from block_format import CHAIN_ID
from ledger_requests import read_block, set_head
from node_process import wait_until

LOW_LIMITS = {"max_producer_bytes_per_s": 100_000, "max_producer_burst_bytes": 1_000_000}


def assert_backlog_is_a_catch_up(node, start_node, is_inbound, sample_count):
    block_ids = [CHAIN_ID]
    for index in range(600):
        block_ids.append(node.publish_block([str(index).encode()], block_ids[-1]))
    limits = {"max_producer_bytes_per_s": 1_200_000, "max_producer_burst_bytes": 2_000_000}
    receiver = start_node(**limits)
    leaf = start_node(receiver, **limits)
    leaf.wait_for_status(ready=True)
    time.sleep(3)  # Ends the exemption of the first catch-up from the storage rate limit.
    initiator, responder = (node, receiver) if is_inbound else (receiver, node)
    initiator.send_request("POST", "/v1/peers", {"address": responder.address})
    wait_until(lambda: receiver.get_status()["delayed_block_count"], "a delayed block")
    for sample_index in range(sample_count):
        status = receiver.get_status()
        if status["tip_height"] > 480:  # On a busy host, the samples outlast the backlog.
            assert sample_index >= 20
            break
        assert not status["ready"]
        assert receiver.send_request("GET", f"/v1/blocks/{block_ids[550]}").status == 503
        time.sleep(0.1)


def test_node_behind_a_delayed_backlog_is_not_ready(node, start_node):
    assert_backlog_is_a_catch_up(node, start_node, is_inbound=False, sample_count=40)


def test_node_behind_an_inbound_backlog_is_not_ready(node, start_node):
    # The samples cover most of the backlog, because readiness could be intermittent.
    assert_backlog_is_a_catch_up(node, start_node, is_inbound=True, sample_count=200)


def publish_shared_chain(receiver, source):
    """Returns the tip ID of a chain of 3 blocks that both nodes have delivered."""
    tip_id = receiver.publish_chain(3)[-1]
    for process in (receiver, source):
        process.wait_for_status(ready=True, tip_id=tip_id)
    time.sleep(3)  # Ends the exemption of the first catch-up from the storage rate limit.
    return tip_id


def assert_delay_is_no_catch_up(receiver):
    """Requires a 404 in most samples, because each admitted block can start a short catch-up."""
    wait_until(lambda: receiver.get_status()["delayed_block_count"], "a delayed block")
    statuses = []
    for _ in range(30):
        time.sleep(0.1)
        statuses.append(read_block(receiver, "ab" * 32).status)
    assert statuses.count(404) > len(statuses) / 2
    # The backlog must have outlasted the samples. Its count is 0 from an admission until the next
    # block is delayed.
    wait_until(lambda: receiver.get_status()["delayed_block_count"], "a delayed block", timeout_s=2)


@pytest.mark.parametrize("configured_peer_count", [0, 1])
def test_delayed_headers_of_an_inbound_peer_are_no_catch_up(start_node, configured_peer_count):
    peers = [start_node(**LOW_LIMITS) for _ in range(configured_peer_count)]
    receiver = start_node(*peers, **LOW_LIMITS)
    source = start_node(receiver)
    tip_id = publish_shared_chain(receiver, source)
    assert set_head(receiver, tip_id).status == 200
    for index in range(200):
        source.publish_block([str(index).encode()])
    wait_until(lambda: receiver.get_status()["delayed_block_count"], "a delayed block")
    source.publish_chain(2, tip_id)
    assert_delay_is_no_catch_up(receiver)
    # Without another peer, the source's undelivered tip is the tip of most peers, which is a stall.
    receiver.wait_for_status(ready=bool(peers))


def test_delayed_branch_that_finality_excludes_is_no_catch_up(node, start_node):
    receiver = start_node(node, **LOW_LIMITS)
    tip_id = publish_shared_chain(receiver, node)
    assert set_head(receiver, tip_id, tip_id).status == 200
    block_id = CHAIN_ID
    for index in range(200):
        block_id = node.publish_block([str(index).encode()], block_id)
    assert_delay_is_no_catch_up(receiver)


def test_blocks_announced_before_the_delay_are_no_catch_up(node, start_node):
    """The pause lets the node admit many announcements at once, whose streams have expired."""
    receiver = start_node(node, **LOW_LIMITS)
    tip_id = publish_shared_chain(receiver, node)
    assert set_head(receiver, tip_id, tip_id).status == 200
    receiver.process.send_signal(signal.SIGSTOP)
    try:
        block_id = CHAIN_ID
        for index in range(200):
            block_id = node.publish_block([str(index).encode()], block_id)
    finally:
        receiver.process.send_signal(signal.SIGCONT)
    assert_delay_is_no_catch_up(receiver)

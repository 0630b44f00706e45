"""A rejection reaches the streams, and outlasts a restart."""

import signal

from block_format import make_transactions
from ledger_requests import read_block, reject_block, undo_rejection
from node_process import wait_until


def test_rejected_block_reaches_no_later_peer(start_node):
    producer = start_node()
    relay = start_node(producer)
    relay.wait_for_status(ready=True)
    rejected_ids = [producer.publish_block(make_transactions(count)) for count in (0, 2000)]
    for block_id in rejected_ids:
        relay.wait_for_transactions(block_id)
        for node in producer, relay:
            assert reject_block(node, block_id).status == 200
    late_node = start_node(producer, relay)
    late_node.wait_for_status(ready=True, peer_count=2)
    late_node.wait_for_status(tip_id=producer.publish_chain(3)[-1])
    assert [read_block(late_node, block_id).status for block_id in rejected_ids] == [404, 404]


def test_descendants_of_a_rejected_block_are_refused_after_a_restart(start_node):
    producer = start_node()
    node = start_node(producer)
    head_id, rejected_id = producer.publish_chain(2)
    node.wait_for_status(tip_id=rejected_id)
    assert reject_block(node, rejected_id).status == 200
    tip_id = rejected_id
    for _ in range(2):
        tip_id = producer.publish_chain(5, tip_id)[-1]
        wait_until(lambda tip_id=tip_id: read_block(node, tip_id).status == 410, "the refusal")
        node.stop(signal.SIGKILL)
        node.start()
    node.wait_for_status(tip_id=head_id, held_block_count=1, ready=True, warnings=[])
    assert undo_rejection(node, rejected_id).status == 200
    node.wait_for_status(tip_id=tip_id)

"""A node that cannot deliver says so, and the remedy that it names works."""

import time

from block_format import CHAIN_ID
from ledger_requests import archive_block, prune_blocks, read_block, reject_block, set_head
from node_process import run_program, wait_until


def wait_for_warning(node, kind, remedy):
    def find_warning():
        return [item for item in node.get_status()["warnings"] if item["kind"] == kind]

    assert remedy in wait_until(find_warning, f"the warning {kind}")[0]["message"]
    node.wait_for_log(remedy)
    assert remedy.encode() in run_program("status", "--data-dir", node.directory).stdout


def wait_until_not_ready(node, producer):
    """Advances the producer's chain meanwhile."""

    def is_not_ready():
        producer.publish_block([], producer.get_status()["tip_id"])
        node.wait_for_transactions(producer.get_status()["tip_id"])
        time.sleep(0.5)
        return "cannot deliver" in (node.get_status()["not_ready_reason"] or "")

    wait_until(is_not_ready, "the end of readiness")
    assert node.send_request("GET", "/readyz").status == 503


def test_node_that_reaches_no_peer_is_not_ready(start_node):
    peer = start_node()
    node = start_node(peer)
    node.wait_for_status(ready=True, peer_count=1)
    peer.stop()
    node.wait_for_status(ready=False)
    assert "peer" in node.send_request("GET", "/readyz").get_error_message(503)
    wait_for_warning(node, "no_peers", "peer")
    peer.start()
    node.wait_for_status(ready=True)


def test_corrected_checkpoint_height_revokes_the_invalid_verdict(start_node):
    producer = start_node()
    chain = producer.publish_chain(7)
    node = start_node(producer, checkpoint=f"4:{chain[4]}")
    node.wait_for_transactions(chain[6])
    node.wait_for_transactions(chain[5])
    node.stop()
    node.options["checkpoint"] = f"5:{chain[4]}"
    node.start()
    node.wait_for_status(tip_id=chain[6], ready=True)
    assert read_block(node, chain[5]).get_json()["delivered"]


def test_checkpoint_that_contradicts_the_peers_is_reported(start_node):
    producer = start_node()
    chain = producer.publish_chain(5)
    node = start_node(producer, checkpoint=f"2:{'12' * 32}")
    wait_until_not_ready(node, producer)
    wait_for_warning(node, "wrong_checkpoint", "--checkpoint")
    node.stop()
    node.options["checkpoint"] = f"2:{chain[1]}"
    node.start()
    node.wait_for_status(tip_id=producer.get_status()["tip_id"], ready=True, warnings=[])


def test_gap_that_no_peer_can_fill_is_reported_and_imported(start_node):
    producer = start_node()
    node = start_node(producer, producer_key=None)
    first_id = producer.publish_block([])
    node.wait_for_status(tip_id=first_id)
    node.stop()
    archived_block = archive_block(producer, producer.publish_chain(4, first_id)[0])
    assert prune_blocks(producer, 3).status == 200
    node.start()
    wait_until_not_ready(node, producer)
    wait_for_warning(node, "chain_gap", "import")
    assert node.send_request(*archived_block).status == 201
    node.wait_for_status(tip_id=producer.get_status()["tip_id"], ready=True, warnings=[])


def test_prune_that_followed_an_invalid_branch_can_be_undone(start_node):
    producer = start_node()
    node = start_node(producer)
    chain = producer.publish_chain(2)
    invalid_id = producer.publish_block([b"invalid"], chain[-1])
    node.wait_for_status(tip_id=producer.publish_chain(8, invalid_id)[-1])
    assert prune_blocks(node, 9).status == 200
    chain.append(producer.publish_block([b"valid"], chain[-1]))
    run_program("prune", "--data-dir", node.directory, "--undo", "1")
    for block_id in [*chain, invalid_id]:
        assert node.wait_for_transactions(block_id) == producer.wait_for_transactions(block_id)
    assert reject_block(node, invalid_id).status == 200
    node.wait_for_status(tip_id=chain[-1], ready=True, held_block_count=3)
    assert set_head(node, chain[-1], chain[0]).status == 200


def test_retention_without_a_finalized_block_is_reported(start_node):
    node = start_node(retain_height_count=3)
    tip_id = node.publish_chain(6)[-1]
    wait_for_warning(node, "stalled_retention", "finalized_id")
    assert set_head(node, tip_id, tip_id).status == 200
    node.wait_for_status(prune_height=3, warnings=[])


def test_stalled_finality_is_reported_after_a_restart(start_node):
    node = start_node(retain_height_count=3)
    first_id = node.publish_block([])
    assert set_head(node, first_id, first_id).status == 200
    tip_id = node.publish_chain(65, first_id)[-1]
    wait_for_warning(node, "stalled_retention", "finalized_id")
    assert set_head(node, tip_id).status == 200
    node.stop()
    node.start()
    wait_for_warning(node, "stalled_retention", "--finalized")
    run_program("set-head", "--data-dir", node.directory, tip_id, "--finalized", tip_id)
    node.wait_for_status(prune_height=63, warnings=[])


def test_frequent_restarts_do_not_hide_stalled_finality(start_node):
    node = start_node(retain_height_count=3)
    tip_id = node.publish_block([])
    assert set_head(node, tip_id, tip_id).status == 200
    for _ in range(2):
        node.stop()
        node.start()
        tip_id = node.publish_chain(33, tip_id)[-1]
    assert [item["kind"] for item in node.get_status()["warnings"]] == ["stalled_retention"]


def test_wrong_checkpoint_with_a_child_can_be_removed(start_node):
    producer = start_node()
    stale_id = producer.publish_block([b"stale"])
    child_id = producer.publish_block([], stale_id)
    producer.publish_chain(3)
    node = start_node(producer, checkpoint=f"1:{stale_id}")
    node.wait_for_status(tip_id=child_id)
    assert set_head(node, child_id).status == 200
    wait_until_not_ready(node, producer)
    wait_for_warning(node, "wrong_checkpoint", "reject its children")
    assert set_head(node, stale_id).status == 200
    assert reject_block(node, child_id).status == 200
    node.stop()
    node.options["checkpoint"] = f"0:{CHAIN_ID}"
    node.start()
    node.wait_for_status(tip_id=producer.get_status()["tip_id"], ready=True, warnings=[])


def test_undelivered_blocks_below_a_checkpoint_can_be_pruned(start_node):
    producer = start_node()
    chain = producer.publish_chain(5)
    assert prune_blocks(producer, 2).status == 200
    node = start_node(producer)
    node.wait_for_status(undelivered_block_count=4)
    node.stop()
    node.options["checkpoint"] = f"4:{chain[3]}"
    node.start()
    node.wait_for_status(tip_id=chain[4], undelivered_block_count=2)
    assert prune_blocks(node, 4).status == 200
    node.wait_for_status(undelivered_block_count=0)

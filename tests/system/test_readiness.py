"""Readiness and the answers of a node that lacks blocks."""

from block_format import CHAIN_ID
from node_process import wait_until


def test_node_behind_eight_wiped_nodes_does_not_deny_a_block(start_node):
    producer = start_node(max_upload_mbps=1)
    block_id = producer.publish_block([bytes([index]) * (1 << 20) for index in range(8)], CHAIN_ID)
    producer.stop()
    producer.start()
    node = producer
    for _ in range(9):
        node = start_node(node)
    node.wait_for_status(peer_count=1)

    statuses = []

    def read_block():
        statuses.append(node.send_request("GET", f"/v1/blocks/{block_id}").status)
        return statuses[-1]

    wait_until(lambda: read_block() == 404 or len(statuses) == 100, "the reads")
    assert set(statuses) == {503}
    producer.stop()
    del producer.options["max_upload_mbps"]
    producer.start()
    wait_until(lambda: read_block() != 503, "the block")
    assert statuses[-1] == 200, node.get_status()
    node.wait_for_status(ready=True)


def test_lost_blocks_that_the_peers_have_pruned_get_503_and_not_404(node, start_node):
    receiver = start_node(node)
    block_ids = node.publish_chain(4)
    receiver.wait_for_status(tip_height=4)
    receiver.stop()
    node.send_request("POST", "/v1/prune", {"below_height": 4}).get_json()
    node.stop()
    node.start()
    for block_id in block_ids[:3]:
        (path,) = (receiver.directory / "blocks").rglob(f"{block_id}*")
        path.unlink()
    receiver.start()
    receiver.wait_for_status(ready=True)
    assert b"blockrelay_unrepaired_blocks 3" in receiver.send_request("GET", "/metrics").body
    for block_id in block_ids[:3]:
        response = receiver.send_request("GET", f"/v1/blocks/{block_id}/transactions")
        assert response.get_json(503)["error"]["code"] == "block_damaged"


def test_unreachable_peer_does_not_prolong_the_catch_up(node, start_node):
    stopped_peer = start_node()
    stopped_peer.stop()
    receiver = start_node(node, stopped_peer)
    wait_until(lambda: receiver.get_json("/v1/status")["ready"], "readiness", timeout_s=3)

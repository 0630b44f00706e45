"""Discovery on small networks of processes."""

import subprocess
import sys

from node_process import BIN_DIRECTORY, REPOSITORY, wait_until


def test_mesh_from_one_seed_relays_after_the_seed_is_killed():
    command = [sys.executable, REPOSITORY / "tools/check_discovery.py", "--node-count", "8"]
    output = subprocess.check_output([*command, "--bin-directory", BIN_DIRECTORY], text=True)
    assert "every node has at least 7 running peers" in output
    assert "6 nodes have delivered the block" in output


def test_sentry_does_not_pass_on_a_producer_without_discovery(start_node):
    def list_peer_ids(node):
        return {peer["node_id"] for peer in node.get_json("/v1/peers")["peers"]}

    sentry = start_node(no_discovery=None)
    producer = start_node(sentry)
    sentry.wait_for_status(peer_count=1)
    public_node = start_node(sentry, no_discovery=None)
    sentry.wait_for_status(peer_count=2)
    newcomer = start_node(sentry, no_discovery=None)
    public_node_id = public_node.get_status()["node_id"]
    wait_until(lambda: public_node_id in list_peer_ids(newcomer), "the public node is discovered")
    newcomer.wait_for_transactions(producer.publish_block([b"transaction"]))
    assert list_peer_ids(producer) == {sentry.get_status()["node_id"]}

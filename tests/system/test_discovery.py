"""Discovery on small networks of processes."""

import os
import subprocess
import sys
import time

import pytest

from node_process import BIN_DIRECTORY, LISTEN_HOST, PROGRAM, REPOSITORY, run_program, wait_until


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


@pytest.mark.skipif(os.geteuid() != 0, reason="a private hosts file needs root")
def test_node_joins_through_a_name_that_lists_a_stopped_and_a_running_seed(start_node, tmp_path):
    seed = start_node(no_discovery=None)
    port = seed.options["listen"].split(":")[1]
    start_node(no_discovery=None, seed=seed.address).wait_for_status(peer_count=1)
    stopped_host = LISTEN_HOST.replace("127.", "127.1", 1)
    (tmp_path / "hosts").write_text(f"{stopped_host} seeds.test\n{LISTEN_HOST} seeds.test\n")
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    mounts = [f"mount --bind {tmp_path}/{name} /etc/{name}" for name in ("hosts", "nsswitch.conf")]
    launcher = "unshare", "--mount", "sh", "-ec", "; ".join([*mounts, 'exec "$@"']), "sh", PROGRAM
    newcomer = start_node(launcher=launcher, no_discovery=None, seed=f"seeds.test:{port}")
    newcomer.wait_for_status(peer_count=2, tip_id=seed.publish_block([b"transaction"]))


def test_link_to_a_seed_without_a_node_id_lasts(start_node):
    """The link is not from a dial of the seed, so those dials continue, after 5 s also over TCP."""
    seed = start_node(no_discovery=None)
    newcomer = start_node(seed, no_discovery=None, seed=seed.options["listen"])
    newcomer.wait_for_status(peer_count=1)
    time.sleep(7)
    assert "peer disconnected" not in newcomer.read_log()


def test_seed_without_discovery_is_refused(node):
    node.stop()
    options = "--listen", "127.0.0.1:0", "--no-discovery", "--seed", "127.0.0.1:1"
    result = run_program("run", "--data-dir", node.directory, *options, expected_status=1)
    assert b"seed requires discovery" in result.stderr

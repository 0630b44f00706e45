"""The bridge beside peers whose blocks its relay cannot deliver."""

import time

from block_format import CHAIN_ID
from blockrelay_client import RelayClient
from native_block import split_block
from node_process import get_program_output, wait_until


def publish_single_entry_copies(client, site, native_ids):
    """Returns the block IDs, which differ from those that a bridge would publish."""
    block_ids = [CHAIN_ID]
    for native_id in native_ids:
        entries, extra = [site.read_block(native_id)], bytes.fromhex(native_id)
        block_ids.append(client.publish_block(block_ids[-1], entries, extra)["block_id"])
    return block_ids[1:]


def wait_for_peer_log(site):
    wait_until(
        lambda: any(entry["synchronised"] for entry in site.client.list_peers()["peers"]), "a log"
    )


def test_relay_that_refuses_the_first_copies_gets_no_second_chain(
    start_site, producer_key, tmp_path
):
    key_path = tmp_path / "second.key"
    second_key = get_program_output("keygen", "--output", key_path)
    keys = [producer_key.public_key, second_key]
    miner = start_site([], has_bridge=False, producer=keys)
    native_ids = miner.mine_blocks(2)
    parent_id = CHAIN_ID
    for native_id in native_ids:
        entries = split_block(miner.read_block(native_id))
        block = miner.client.publish_block(parent_id, entries, bytes.fromhex(native_id))
        parent_id = block["block_id"]
        miner.relay.stop()
        miner.relay.options["producer_key"] = key_path
        miner.relay.start()
    site = start_site([], has_bridge=False, producer=second_key, producer_key=key_path)
    site.copy_blocks(miner, native_ids)
    site.start_bridge("--publish")
    site.bridge.wait_for_log("waiting for the blocks")
    status = miner.relay.get_status()
    site.client.add_peer(f"{status['node_id']}@{status['listen']}")

    def has_stalled_or_published():
        status = site.relay.get_status()
        return status["tip_height"] or "cannot deliver" in str(status["not_ready_reason"])

    wait_until(has_stalled_or_published, "a stall or a publication")
    assert site.relay.get_status()["tip_height"] == 0
    site.client.set_producers([{"key": key} for key in keys])
    site.relay.wait_for_status(head_id=parent_id)
    assert "published" not in site.bridge.read_log()


def test_publisher_builds_on_a_checkpoint_above_held_orphans(start_site, start_node):
    peer = start_node()
    site, peer_client = start_site([], has_bridge=False), RelayClient(peer.directory)
    block_ids = publish_single_entry_copies(peer_client, site, site.mine_blocks(4))
    peer_client.prune_blocks(2)
    site.client.add_peer(peer.address)
    site.relay.wait_for_status(undelivered_block_count=3)
    site.relay.stop()
    site.relay.options |= {"checkpoint": f"4:{block_ids[3]}", "peer": peer.address}
    site.relay.start()
    site.start_bridge("--publish", "--prune-depth=2")
    site.relay.wait_for_status(head_id=block_ids[3])
    for _ in range(3):
        site.wait_for_head(site.mine_blocks(1)[0])
    site.relay.wait_for_status(prune_height=5)
    peer.wait_for_status(tip_height=7)


def test_late_publisher_with_a_wrong_base_height_does_not_stop_a_pruning_miner(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False)
    native_ids = miner.mine_blocks(10)
    miner_options = ("--publish", "--base-height=8", "--prune-depth=2")
    miner.start_bridge(*miner_options)
    miner.wait_for_head(native_ids[-1])
    native_ids += miner.mine_blocks(2)
    site.copy_blocks(miner, native_ids)
    miner.relay.wait_for_status(prune_height=2)
    miner.bridge.stop()
    site.start_bridge("--publish", "--base-height=0")
    wait_until(
        lambda: "cannot deliver" in str(miner.relay.get_status()["not_ready_reason"]), "a stall"
    )
    miner.start_bridge(*miner_options)
    miner.bridge.wait_for_log("ignoring a relay chain with base_height=0")
    miner.wait_for_head(miner.mine_blocks(1)[0])


def assert_publication_waits(site, *options):
    wait_for_peer_log(site)
    site.start_bridge("--publish", *options)
    site.bridge.wait_for_log("waiting for the blocks")
    time.sleep(2)
    assert site.relay.get_status()["held_block_count"] == 0


def test_peer_that_is_catching_up_does_not_end_the_wait(start_site, start_node):
    site, holder = start_site([], has_bridge=False), start_node()
    publish_single_entry_copies(RelayClient(holder.directory), site, site.mine_blocks(3))
    holder.stop()
    start_node(site.relay, holder)
    assert_publication_waits(site, "--prune-depth=1")


def test_wiped_peer_causes_no_long_second_chain(start_site, start_node):
    site = start_site([], has_bridge=False)
    start_node(site.relay)
    site.mine_blocks(101)
    assert_publication_waits(site)

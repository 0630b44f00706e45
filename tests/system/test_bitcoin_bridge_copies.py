"""Bridges build only on a copy of their node's block, and converge after any prune or split."""

import pytest

from block_format import CHAIN_ID
from native_block import split_block
from node_process import get_program_output
from rpc_proxy import run_rpc_proxy


def start_publisher(start_site, start_node, *options, **relay_options):
    """Without a peer, a backlog would wait 20 s for copies."""
    site = start_site([], has_bridge=False, **relay_options)
    site.peer = start_node(site.relay, **relay_options)
    site.start_bridge("--publish", *options)
    return site


def list_head_chain(site, block_count):
    """Returns the native IDs of the head and its ancestors, from the lowest."""
    blocks = [site.find_relay_head()]
    while len(blocks) < block_count:
        blocks.insert(0, site.client.get_block(blocks[0]["parent_id"]))
    return [block["extra"] for block in blocks]


def add_stale_block(site):
    """Gives the node a block that competes with its next one."""
    site.call_method("invalidateblock", site.mine_blocks(1, script=b"\x52")[0])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replaced_pruned_head_is_no_parent(start_site, start_node, is_restarted):
    site = start_publisher(start_site, start_node)
    native_ids = site.mine_blocks(2)
    site.wait_for_head(native_ids[1])
    site.peer.wait_for_status(tip_height=2)
    site.client.prune_blocks(3)
    if is_restarted:
        site.bridge.stop()
    site.call_method("invalidateblock", native_ids[1])
    branch_ids = site.mine_blocks(2, script=b"\x51")
    if is_restarted:
        site.bridge.start()
    site.wait_for_head(branch_ids[1])
    assert list_head_chain(site, 3) == [native_ids[0], *branch_ids]
    assert len(site.client.list_blocks(3)) == 1


@pytest.mark.parametrize(("is_restarted", "stale_height"), [(False, 2), (True, 1), (True, 3)])
def test_pruned_head_on_the_best_chain_is_a_parent(
    start_site, start_node, is_restarted, stale_height
):
    site = start_publisher(start_site, start_node)
    for height in (1, 2, 3):
        if height == stale_height:
            site.bridge.stop()
            add_stale_block(site)
            site.bridge.start()
        if height == 3:
            parent_id = site.client.get_status()["head_id"]
            site.client.prune_blocks(3)
            if is_restarted:
                site.start_bridge("--publish")
        site.wait_for_head(site.mine_blocks(1)[0])
    assert site.find_relay_head()["parent_id"] == parent_id


def test_pruned_head_that_the_node_never_had_is_no_parent(start_site, start_node):
    site = start_site([], has_bridge=False)
    block = site.client.publish_block(CHAIN_ID, [b"replaced block"], bytes(32))
    site.client.set_head(block["block_id"])
    site.client.prune_blocks(2)
    start_node(site.relay)
    site.start_bridge("--publish")
    native_ids = site.mine_blocks(2)
    site.wait_for_head(native_ids[1])
    assert list_head_chain(site, 2) == native_ids
    assert len(site.client.list_blocks(2)) == 1


def test_checkpoint_beside_a_stale_block_is_a_parent(start_site, start_node):
    checkpoint = f"1:{'ab' * 32}"
    site = start_site([], has_bridge=False, checkpoint=checkpoint)
    start_node(site.relay, checkpoint=checkpoint)
    add_stale_block(site)
    site.mine_blocks(1)
    site.start_bridge("--publish")
    site.wait_for_head(site.mine_blocks(1)[0])
    assert site.find_relay_head()["parent_id"] == "ab" * 32


def test_batch_ends_at_a_copy_that_arrives_during_it(start_site, start_node):
    site = start_site([], has_bridge=False)
    start_node(site.relay)
    native_ids, block_ids = site.mine_blocks(4), []

    def publish_concurrently(method, parameters):
        if method == "getblock" and parameters[0] == native_ids[1] and not block_ids:
            block_ids.extend(site.publish_copies(native_ids))

    with run_rpc_proxy(site, publish_concurrently) as proxy:
        site.start_bridge("--publish", rpc_address=proxy.address)
        site.wait_for_head(native_ids[-1])
    status = site.client.get_status()
    assert (status["head_id"], status["held_block_count"]) == (block_ids[-1], 5)


@pytest.mark.parametrize("has_archive", [False, True])
def test_bridges_follow_a_reorganisation_below_their_prune_height(
    start_site, start_node, has_archive
):
    miner = start_site([], "--publish", "--prune-depth=1")
    site = start_site([miner], "--prune-depth=1")
    if has_archive:
        archive = start_node(miner.relay, site.relay)
        archive.wait_for_status(peer_count=2)
    native_ids = []
    for _ in range(24):
        native_ids += miner.mine_blocks(1)
        site.wait_for_head(native_ids[-1])
    for relay in (miner.relay, site.relay):
        relay.wait_for_status(prune_height=23)
    miner.call_method("invalidateblock", native_ids[3])
    site.wait_for_head(miner.mine_blocks(22, script=b"\x51")[-1])
    assert site.relay.get_status()["finalized_id"] is None


def test_publisher_keeps_a_branch_that_forks_below_only_its_peers_prune_height(start_site):
    """The publisher has not pruned yet, so it needs no undo."""
    miner = start_site([], "--publish")
    site = start_site([miner], "--prune-depth=4")
    native_ids = []
    for _ in range(12):
        native_ids += miner.mine_blocks(1)
        site.wait_for_head(native_ids[-1])
    site.relay.wait_for_status(prune_height=8)
    miner.bridge.stop()
    miner.call_method("invalidateblock", native_ids[3])
    best_id = miner.mine_blocks(10, script=b"\x51")[-1]
    miner.start_bridge("--publish", "--prune-depth=4")
    site.wait_for_head(best_id)


@pytest.mark.parametrize("block_count", [4, 24])
def test_block_crosses_relays_that_pruned_different_copies(
    start_site, producer_key, tmp_path, block_count
):
    """Each relay has had its own publisher, whose chain the other one never received."""
    key_path = tmp_path / "second.key"
    keys = [producer_key.public_key, get_program_output("keygen", "--output", key_path)]
    miner = start_site([], has_bridge=False, producer=keys)
    site = start_site([], has_bridge=False, producer=keys, producer_key=key_path)
    native_ids = miner.mine_blocks(block_count)
    site.copy_blocks(miner, native_ids)
    for publisher in (miner, site):
        publisher.publish_copies(native_ids, split_block)
        publisher.start_bridge("--publish", "--prune-depth=1")
        publisher.relay.wait_for_status(prune_height=block_count - 1)
    site.client.add_peer(miner.relay.address)
    (native_id,) = miner.mine_blocks(1)
    site.wait_for_head(native_id)
    (native_id,) = site.mine_blocks(1)
    for publisher in (miner, site):
        publisher.wait_for_head(native_id)
    assert site.relay.get_status()["head_id"] == miner.relay.get_status()["head_id"]


def test_bridges_choose_one_chain_of_concurrent_copies(start_site):
    sites = [start_site([], has_bridge=False)]
    sites.append(start_site(sites, has_bridge=False))
    native_ids = sites[0].mine_blocks(4)
    sites[1].copy_blocks(sites[0], native_ids)
    chains = [sites[0].publish_copies(native_ids), sites[1].publish_copies(native_ids, split_block)]
    for site in sites:
        site.relay.wait_for_status(held_block_count=8, undelivered_block_count=0)
    for site in sites:
        site.start_bridge("--publish", "--prune-depth=2")
        site.relay.wait_for_status(head_id=min(chain[-1] for chain in chains), prune_height=2)
    sites[1].wait_for_head(sites[0].mine_blocks(1)[0])


def test_reorganisation_below_a_block_that_an_earlier_version_finalized_is_reported(start_site):
    site = start_site([], has_bridge=False)
    native_ids = site.mine_blocks(2)
    block_ids = site.publish_copies(native_ids, split_block)
    site.client.set_head(block_ids[1], block_ids[0])
    site.call_method("invalidateblock", native_ids[0])
    site.mine_blocks(2, script=b"\x51")
    site.start_bridge("--publish")
    site.bridge.wait_for_log("unless the node returns to the relay's chain")
    site.call_method("reconsiderblock", native_ids[0])
    site.call_method("preciousblock", native_ids[1])
    site.wait_for_head(site.mine_blocks(1)[0])


@pytest.mark.parametrize("has_lower_id", [False, True])
def test_bridge_that_has_pruned_follows_copies_that_arrive_later(start_site, has_lower_id):
    """The miner's chain of copies reaches the other relay only after that has pruned its own."""
    miner, site = start_site([], has_bridge=False), start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(4)
    site.copy_blocks(miner, native_ids)
    chains = [miner.publish_copies(native_ids), site.publish_copies(native_ids, split_block)]
    while (chains[0][-1] < chains[1][-1]) != has_lower_id:
        native_ids = miner.mine_blocks(1)
        site.copy_blocks(miner, native_ids)
        for publisher, chain in zip((miner, site), chains, strict=True):
            chain += publisher.publish_copies(native_ids, parent_id=chain[-1])
    site.start_bridge("--prune-depth=1")
    site.relay.wait_for_status(prune_height=len(chains[1]) - 1)
    miner.start_bridge("--publish")
    miner.wait_for_head(native_ids[-1])
    site.client.add_peer(miner.relay.address)
    for _ in range(2):
        site.wait_for_head(miner.mine_blocks(1)[0])
    miner.relay.wait_for_status(head_id=site.client.get_status()["head_id"])

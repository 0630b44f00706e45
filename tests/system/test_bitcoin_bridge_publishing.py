"""The bridge's head, publications and pool mirror follow the current state of both processes."""

import itertools
import signal
import time

from litecoin_rpc import RpcError
from litecoin_site import COINBASE_VALUE, make_transaction
from native_block import split_block
from node_process import wait_until
from rpc_proxy import run_rpc_proxy


def test_block_whose_only_relay_copy_is_lost_is_restored_from_the_node(start_site):
    miner = start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(3)
    block_ids = miner.publish_copies(native_ids, split_block)
    miner.client.set_head(block_ids[-1])
    miner.relay.stop()
    (path,) = (miner.relay.directory / "blocks").rglob(f"*{block_ids[1]}*")
    path.unlink()
    miner.relay.start()
    site = start_site([miner])
    miner.start_bridge("--publish")
    wait_until(lambda: site.find_best_id() == native_ids[-1], "the chain", timeout_s=60)
    assert miner.relay.get_status()["held_block_count"] == 3


def test_block_in_another_encoding_prevents_no_other_repair(start_site):
    miner = start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(3)
    block_ids = miner.publish_copies(native_ids, split_block)
    other_ids = miner.publish_copies(native_ids)
    miner.client.set_head(block_ids[-1])
    miner.relay.stop()
    for block_id in block_ids + other_ids:
        (miner.relay.directory / f"blocks/{block_id}.block").unlink()
    miner.relay.start()
    miner.start_bridge()
    miner.bridge.wait_for_log("cannot repair")
    for block_id, native_id in zip(block_ids, native_ids, strict=True):
        entries = miner.client.get_block_transactions(block_id)
        assert entries == split_block(miner.read_block(native_id))


def test_copy_with_a_lower_id_outside_the_finalized_chain_is_passed_over(start_site, start_node):
    miner = start_site([], has_bridge=False)
    peer = start_node(miner.relay)
    native_ids = miner.mine_blocks(3)
    chains = [miner.publish_copies(native_ids, split_block), miner.publish_copies(native_ids)]
    block_ids = max(chains, key=lambda chain: chain[-1])
    miner.client.set_head(block_ids[-1], block_ids[0])
    (native_id,) = miner.mine_blocks(1)
    miner.start_bridge("--publish")
    miner.wait_for_head(native_id)
    assert miner.find_relay_head()["parent_id"] == block_ids[-1]
    peer.wait_for_status(tip_height=4)


def test_bridge_leaves_a_single_rpc_thread_free(start_site):
    miner = start_site([], "--publish", ledger_options=["-rpcthreads=1"])
    site = start_site([miner], ledger_options=["-rpcthreads=1"])
    wait_until(miner.find_best_id, "litecoind's start")
    # A long poll would delay each of these calls by its timeout.
    call_counts = itertools.count(1)
    wait_until(lambda: miner.find_best_id() and next(call_counts) == 200, "200 calls")
    site.wait_for_head(miner.mine_blocks(1)[0])


def test_publisher_builds_on_the_checkpoint(start_site):
    miner = start_site([], "--publish")
    site = start_site([miner])
    native_ids = miner.mine_blocks(3)
    site.wait_for_head(native_ids[-1])
    checkpoint = f"3:{site.relay.get_status()['head_id']}"
    late_miner = start_site([miner], has_bridge=False, checkpoint=checkpoint)
    late_miner.copy_blocks(miner, native_ids)
    late_miner.start_bridge("--publish", "--prune-depth=2")
    for _ in range(3):
        (native_id,) = late_miner.mine_blocks(1)
        site.wait_for_head(native_id)
        late_miner.wait_for_head(native_id)
    late_miner.relay.wait_for_status(prune_height=4)
    assert site.relay.get_status()["held_block_count"] == 6


def test_publisher_of_a_wiped_relay_waits_for_its_peer(start_site):
    site = start_site([], has_bridge=False)
    miner = start_site([site], has_bridge=False)
    native_ids = miner.mine_blocks(3)
    site.copy_blocks(miner, native_ids)
    tip_id = miner.publish_copies(native_ids)[-1]
    site.relay.wait_for_status(tip_id=tip_id)
    miner.relay.process.send_signal(signal.SIGSTOP)
    try:
        site.wipe_relay()
        site.start_bridge("--publish", "--prune-depth=3")
        site.bridge.wait_for_log("waiting for the blocks")
    finally:
        miner.relay.process.send_signal(signal.SIGCONT)
    site.wait_for_head(native_ids[-1])
    site.relay.wait_for_status(head_id=tip_id, held_block_count=3)


def test_frequent_foreign_blocks_do_not_postpone_publication(start_site):
    miner = start_site([], "--publish", "--coinbase-tag=f00df00df00d")
    site = start_site([miner], has_bridge=False)

    def mine_and_read_tip_height():
        miner.mine_blocks(1)
        time.sleep(0.2)
        return site.relay.get_status()["tip_height"]

    wait_until(mine_and_read_tip_height, "a publication")


def test_bridge_continues_after_the_node_has_closed_an_idle_connection(start_site):
    site = start_site([], has_bridge=False, ledger_options=["-rpcservertimeout=1"])
    wait_until(site.find_best_id, "litecoind's start")
    site.start_bridge("--publish")
    site.relay.wait_for_status(ready=True)
    time.sleep(3)
    site.wait_for_head(site.mine_blocks(1)[0])
    assert "retrying" not in site.bridge.read_log()


def test_pool_mirror_stops_reading_transactions_that_a_block_has_confirmed(start_site):
    site = start_site([], has_bridge=False)
    pool_ids, requested_ids = [f"{index:064x}" for index in range(5_000)], []

    def call_method(method, *parameters):
        if method == "getrawmempool":
            return [] if requested_ids else pool_ids
        if method == "getbestblockhash":
            return f"{bool(requested_ids):064x}"
        if method == "getrawtransaction":
            requested_ids.extend(parameters)
            return make_transaction(parameters[0], 0, COINBASE_VALUE, 1).hex()
        raise RpcError("not scripted", -32601)

    wait_until(site.find_best_id, "litecoind's start")
    site.call_method = call_method
    with run_rpc_proxy(site) as proxy:
        site.start_bridge(rpc_address=proxy.address)
        wait_until(lambda: proxy.methods.count("getrawmempool") >= 3, "three listings")
    assert 0 < len(requested_ids) <= 100
    assert site.relay.get_status()["pool_transaction_count"] == 0

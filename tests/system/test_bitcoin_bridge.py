"""Runs the bridge between unmodified litecoind nodes that have no other peers."""

import itertools
import re
import signal
import threading
import time

from blockrelay_client import RelayClient
from litecoin_site import (
    COINBASE_VALUE,
    FEE,
    OUTPUT_SCRIPT,
    REGTEST_MAGIC,
    make_transaction,
)
from native_block import split_block
from node_process import TIMEOUT_S, wait_until
from rpc_proxy import run_rpc_proxy

OUTPUT_COUNT = 120


def wait_for_head(sites, native_id):
    for site in sites:
        site.wait_for_head(native_id)


def create_payments(sites):
    """Returns independent transactions that every node accepts."""
    native_ids = sites[0].mine_blocks(101)
    coinbase_id = sites[0].call_method("getblock", native_ids[0])["tx"][0]
    funding = make_transaction(coinbase_id, 0, COINBASE_VALUE, OUTPUT_COUNT)
    funding_id = sites[0].call_method("sendrawtransaction", funding.hex(), 0)
    wait_for_head(sites, sites[0].mine_blocks(1)[0])
    value = (COINBASE_VALUE - FEE) // OUTPUT_COUNT
    return [make_transaction(funding_id, index, value, 2) for index in range(OUTPUT_COUNT)]


def test_six_unlinked_nodes_stay_on_one_chain(start_site):
    sites = []
    for index in range(6):
        options = ["--publish"] if index in (0, 5) else []
        # A killed litecoind loses all blocks since its last flush, and needs them from its relay.
        options += [] if index in (0, 2) else ["--prune-depth=20"]
        sites.append(start_site(sites[-2:], *options))
    first_miner, second_miner = sites[0], sites[5]
    payments = create_payments(sites)

    # Each pool lacks another sixth of the payments.
    for site_index, site in enumerate(sites):
        for index, payment in enumerate(payments):
            if index % 6 != site_index:
                site.call_method("sendrawtransaction", payment.hex(), 0)
    for site in sites:
        site.relay.wait_for_status(pool_transaction_count=100)
    for miner, transaction_count in ((second_miner, 101), (first_miner, 21)):
        (native_id,) = miner.mine_blocks(1)
        wait_for_head(sites, native_id)
        assert miner.call_method("getblockheader", native_id)["nTx"] == transaction_count
        assert len({site.call_method("getblock", native_id, 0) for site in sites}) == 1
        for site in sites:
            text = "published" if site is miner else "submitted as a compact block"
            pattern = f"{text} native_id={native_id} .*bridge_ms"
            wait_until(
                lambda log=site.bridge, pattern=pattern: re.search(pattern, log.read_log()), pattern
            )
    for site in sites:
        site.relay.wait_for_status(pool_transaction_count=0)

    # The second miner builds a longer branch while its bridge is down.
    second_miner.bridge.stop()
    stale_ids = first_miner.mine_blocks(2)
    wait_for_head(sites[:5], stale_ids[-1])
    branch_ids = second_miner.mine_blocks(3, script=b"\x51")
    second_miner.bridge.start()
    wait_for_head(sites, branch_ids[-1])
    for site in sites[:5]:
        assert site.call_method("getblockheader", stale_ids[0])["confirmations"] == -1

    for killed_site, miner in ((sites[2], first_miner), (first_miner, second_miner)):
        for process in (killed_site.ledger, killed_site.relay, killed_site.bridge):
            miner.mine_blocks(1)
            process.stop(signal.SIGKILL)
            native_ids = miner.mine_blocks(2)
            process.start()
            wait_for_head(sites, native_ids[-1])

    wait_for_head(sites, first_miner.mine_blocks(1)[0])
    for site in sites:
        assert [peer["subver"] for peer in site.call_method("getpeerinfo")] in (
            [],
            ["/blockrelay/"],
        )
    for site in (sites[1], *sites[3:]):
        prune_height = site.call_method("getblockcount") - 20
        site.relay.wait_for_status(prune_height=prune_height, finalized_id=None)


def test_invalid_blocks_are_rejected_and_the_valid_one_is_accepted(start_site):
    site, miner = start_site([]), start_site([])
    native_ids = miner.mine_blocks(3)
    entries, _, third_entries = (
        split_block(bytes.fromhex(miner.call_method("getblock", native_id, 0)))
        for native_id in native_ids
    )
    client = RelayClient(site.relay.directory)
    chain_id = client.get_status()["chain_id"]
    for native_id, invalid_entries in (
        (native_ids[0], []),
        (native_ids[1], entries),
        (native_ids[0], entries[:1]),
        (native_ids[0], [entries[0], entries[1][:-1] + b"\1"]),
    ):
        block = client.publish_block(chain_id, invalid_entries, bytes.fromhex(native_id))
        site.wait_for_rejection(block["block_id"])
    parent = client.publish_block(chain_id, entries, bytes.fromhex(native_ids[0]))
    # The native parent of the third block is not the first.
    block = client.publish_block(parent["block_id"], third_entries, bytes.fromhex(native_ids[2]))
    site.wait_for_rejection(block["block_id"])
    site.wait_for_head(native_ids[0])


def test_block_from_the_future_is_submitted_once_its_time_has_come(start_site):
    miner = start_site([], "--publish")
    site = start_site([miner])
    site.wait_for_head(miner.mine_blocks(1)[0])
    future_time = int(time.time()) + 3 * 3600
    miner.call_method("setmocktime", future_time)
    (native_id,) = miner.mine_blocks(1)
    wait_until(lambda: "time-too-new" in site.ledger.log_path.read_text(), "a refused block")
    site.call_method("setmocktime", future_time)
    site.wait_for_head(native_id)


def test_bridge_joins_a_running_chain_and_publishes_a_gossiped_ancestor(start_site):
    outsider = start_site([])
    miner = start_site([], "--base-height=2", "--publish", f"--coinbase-tag={OUTPUT_SCRIPT.hex()}")
    site = start_site([miner], "--base-height=2")
    native_ids = outsider.mine_blocks(3, script=b"\x51")
    for receiver, block_count in ((site, 2), (miner, 3)):
        wait_until(receiver.find_best_id, "litecoind's start")
        for native_id in native_ids[:block_count]:
            receiver.call_method("submitblock", outsider.call_method("getblock", native_id, 0))
    site.wait_for_head(miner.mine_blocks(1)[0])
    assert site.relay.get_status()["held_block_count"] == 2


def test_bridge_without_a_peer_connection_relays_through_rpc(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False)
    miner.start_bridge("--publish", rpc_address=miner.rpc_arguments[0])
    site.start_bridge(rpc_address=site.rpc_arguments[0])
    (payment, *_) = create_payments([miner, site])
    miner.call_method("sendrawtransaction", payment.hex(), 0)
    miner.relay.wait_for_status(pool_transaction_count=1)
    site.wait_for_head(miner.mine_blocks(1)[0])
    assert site.call_method("getconnectioncount") == 0


def test_node_requests_the_transactions_that_have_left_its_pool(start_site):
    """The bridge's mirror is out of date, so the node lacks what a short ID stands for."""
    miner = start_site([], "--publish")
    site = start_site([miner])
    payments = create_payments([miner, site])[:5]
    for payment, receiver in itertools.product(payments, (miner, site)):
        receiver.call_method("sendrawtransaction", payment.hex(), 0)
    site.relay.wait_for_status(pool_transaction_count=5)
    resumption = threading.Event()

    def delay_pool_listing(method, _parameters):
        if method == "getrawmempool" and proxy.methods.count(method) > 1:
            resumption.wait(TIMEOUT_S)

    with run_rpc_proxy(site, delay_pool_listing) as proxy:
        peer_options = ("--p2p-address", site.peer_address, "--p2p-magic", REGTEST_MAGIC)
        site.start_bridge(*peer_options, rpc_address=proxy.address)
        wait_until(lambda: proxy.methods.count("getrawmempool") > 1, "the mirror")
        site.ledger.stop(signal.SIGKILL)  # A kill does not save the pool.
        site.ledger.start()
        wait_until(lambda: site.find_best_id() == miner.find_best_id(), "the node's chain")
        wait_until(lambda: site.call_method("getconnectioncount"), "the bridge's connection")
        site.wait_for_head(miner.mine_blocks(1)[0])
        resumption.set()
        assert site.call_method("getpeerinfo")[0]["bytesrecv_per_msg"]["blocktxn"] > 5 * 100

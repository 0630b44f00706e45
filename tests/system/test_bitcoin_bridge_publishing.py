"""The bridge's head, publications and pool mirror follow the current state of both processes."""

import itertools
import signal
import time
from types import SimpleNamespace

import pytest

from bitcoin_bridge.errors import FinalityConflictError
from bitcoin_bridge.native_block import split_block
from bitcoin_bridge.pool_mirror import PoolMirror
from block_format import CHAIN_ID
from blockrelay_client import RelayClient
from litecoin_site import open_sites
from node_process import wait_until


@pytest.fixture
def start_site(start_node):
    with open_sites(start_node) as start_processes:
        yield start_processes


def publish_copies(site, native_ids, convert_block):
    block_ids = [CHAIN_ID]
    for native_id in native_ids:
        entries, extra = convert_block(site.read_block(native_id)), bytes.fromhex(native_id)
        block_ids.append(site.client.publish_block(block_ids[-1], entries, extra)["block_id"])
    return block_ids[1:]


def make_single_entry(data):
    """Gives other relay IDs than split_block, as another producer's key would."""
    return [data]


def start_split_sites(start_site):
    """Connects two sites that have finalized different copies. The first then mines a block."""
    miner, site = start_site([], has_bridge=False), start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(3)
    site.copy_blocks(miner, native_ids)
    for publisher, convert_block in ((miner, split_block), (site, make_single_entry)):
        block_ids = publish_copies(publisher, native_ids, convert_block)
        publisher.client.set_head(block_ids[2], block_ids[1])
    site.client.add_peer(miner.relay.address)
    miner.start_bridge("--publish")
    site.start_bridge()
    miner.mine_blocks(1)
    return miner, site


def test_block_whose_only_relay_copy_is_lost_is_restored_from_the_node(start_site):
    miner = start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(3)
    block_ids = publish_copies(miner, native_ids, split_block)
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
    block_ids = publish_copies(miner, native_ids, split_block)
    other_ids = publish_copies(miner, native_ids, make_single_entry)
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
    chains = [publish_copies(miner, native_ids, item) for item in (split_block, make_single_entry)]
    block_ids = max(chains, key=lambda chain: chain[-1])
    miner.client.set_head(block_ids[-1], block_ids[0])
    (native_id,) = miner.mine_blocks(1)
    miner.start_bridge("--publish")
    miner.wait_for_head(native_id)
    assert miner.find_relay_head()["parent_id"] == block_ids[-1]
    peer.wait_for_status(tip_height=4)


def test_reorganisation_below_the_finalized_block_waits_and_then_ends_the_bridge(start_site):
    miner = start_site([], "--publish", "--finality-depth=1")
    site = start_site([miner])
    native_ids = miner.mine_blocks(1)  # A backlog above --finality-depth waits for PEER_TIMEOUT_S.
    miner.wait_for_head(native_ids[0])
    native_ids += miner.mine_blocks(3)
    miner.wait_for_head(native_ids[-1])
    miner.call_method("invalidateblock", native_ids[1])
    miner.mine_blocks(2, script=b"\x51")
    miner.bridge.wait_for_log("unless the node returns to the relay's chain")
    miner.call_method("reconsiderblock", native_ids[1])
    site.wait_for_head(miner.mine_blocks(1)[0])

    miner.call_method("invalidateblock", native_ids[1])
    miner.mine_blocks(3, script=b"\x52")
    assert miner.bridge.wait_for_exit() == 1
    message = miner.bridge.read_log().splitlines()[-1]
    assert "deeper than --finality-depth" in message
    assert "new data directory" in message


def test_relays_that_finalized_different_copies_cause_a_message_whose_remedy_works(start_site):
    miner, site = start_split_sites(start_site)
    site.bridge.wait_for_log("a new data directory and a --checkpoint from those peers")

    site.relay.options |= {
        "checkpoint": f"2:{miner.relay.get_status()['finalized_id']}",
        "peer": miner.relay.address,
    }
    site.wipe_relay()
    site.wait_for_head(miner.mine_blocks(1)[0])


@pytest.mark.xfail(
    strict=True, raises=FinalityConflictError, reason="the relay's finality is irreversible"
)
def test_bridge_follows_a_reorganisation_below_the_finalized_block(start_site):
    miner = start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(2)
    block_ids = publish_copies(miner, native_ids, split_block)
    miner.client.set_head(block_ids[1], block_ids[0])
    miner.call_method("invalidateblock", native_ids[0])
    native_id = miner.mine_blocks(3, script=b"\x51")[-1]
    miner.start_bridge("--publish", "--finality-depth=1")

    def has_new_head():
        return miner.find_relay_head()["extra"] == native_id

    def has_exited():
        return miner.bridge.process.poll() is not None

    wait_until(lambda: has_new_head() or has_exited(), "a new head or an exit")
    if has_exited():
        # Only the documented exit is the expected failure. A traceback also gives status 1.
        assert miner.bridge.wait_for_exit() == 1
        message = miner.bridge.read_log().splitlines()[-1]
        assert message.startswith("bitcoin_bridge: a reorganisation deeper than --finality-depth")
        raise FinalityConflictError(message)
    assert has_new_head()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the relay's finality is irreversible"
)
def test_block_crosses_relays_that_finalized_different_copies(start_site):
    miner, site = start_split_sites(start_site)
    native_id = miner.find_best_id()
    wait_until(
        lambda: site.find_best_id() == native_id or "other copies" in site.bridge.read_log(),
        "the block or the report of a split",
    )
    assert site.find_best_id() == native_id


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
    late_miner.start_bridge("--publish", "--finality-depth=2")
    for _ in range(3):
        (native_id,) = late_miner.mine_blocks(1)
        site.wait_for_head(native_id)
        late_miner.wait_for_head(native_id)
    assert late_miner.relay.get_status()["finalized_height"] == 4
    assert site.relay.get_status()["held_block_count"] == 6


def test_publisher_of_a_wiped_relay_waits_for_its_peer(start_site):
    site = start_site([], has_bridge=False)
    miner = start_site([site], has_bridge=False)
    native_ids = miner.mine_blocks(3)
    site.copy_blocks(miner, native_ids)
    tip_id = publish_copies(miner, native_ids, make_single_entry)[-1]
    site.relay.wait_for_status(tip_id=tip_id)
    miner.relay.process.send_signal(signal.SIGSTOP)
    try:
        site.wipe_relay()
        site.start_bridge("--publish", "--finality-depth=1")
        wait_until(site.bridge.read_log, "the bridge's first step")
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


def test_pool_mirror_stops_reading_transactions_that_a_block_has_confirmed(node):
    pool_ids = [f"{index:064x}" for index in range(5_000)]
    confirmed_ids = []
    requested_ids = []

    def call_method(method):
        return list(pool_ids) if method == "getrawmempool" else f"{len(confirmed_ids):064x}"

    def call_batch(_method, parameter_lists):
        native_ids = [native_id for (native_id,) in parameter_lists]
        requested_ids.extend(native_ids)
        confirmed_ids.extend(pool_ids)
        pool_ids.clear()
        return native_ids

    ledger = SimpleNamespace(call_method=call_method, call_batch=call_batch)
    mirror = PoolMirror(ledger, RelayClient(node.directory))
    mirror.update_pool()
    mirror.update_pool()
    assert 0 < len(requested_ids) <= 100
    assert node.get_status()["pool_transaction_count"] == 0

"""The bridge's verdict on a relay block is the same everywhere, and holds up no other block."""

import hashlib
import itertools
import re
import struct
import time

import pytest

from block_format import CHAIN_ID
from litecoin_rpc import RpcError
from litecoin_site import COINBASE_VALUE, make_transaction, strip_coinbase_witness
from native_block import compute_hash, compute_native_id, split_block
from node_process import wait_until
from rpc_proxy import run_rpc_proxy


def publish_copy(site, parent_id, entries):
    extra = bytes.fromhex(compute_native_id(entries[0]))
    return site.client.publish_block(parent_id, entries, extra)["block_id"]


def publish_copies(site, source, native_ids, parent_id=CHAIN_ID):
    block_ids = [parent_id]
    for native_id in native_ids:
        entries = split_block(source.read_block(native_id))
        block_ids.append(publish_copy(site, block_ids[-1], entries))
    return block_ids[1:]


def make_overpaying_entries(data):
    """Returns a block with proof of work that the node refuses with bad-cb-amount."""
    prefix, coinbase = split_block(data)
    coinbase = coinbase.replace(*(struct.pack("<q", COINBASE_VALUE + excess) for excess in (0, 1)))
    merkle_root = compute_hash(strip_coinbase_witness(coinbase))
    for nonce in itertools.count():
        header = prefix[:36] + merkle_root + prefix[68:76] + struct.pack("<I", nonce)
        if hashlib.scrypt(header, salt=header, n=1024, r=1, p=1, dklen=32)[-1] < 0x7F:
            return [header + prefix[80:], coinbase]


@pytest.mark.parametrize(
    "change_entries",
    [
        pytest.param(lambda prefix, coinbase: [prefix + b"\0", coinbase], id="trailing_byte"),
        pytest.param(
            lambda prefix, coinbase: [prefix, strip_coinbase_witness(coinbase)], id="no_witness"
        ),
    ],
)
def test_copy_that_submitblock_accepts_is_accepted_with_and_without_gossip(
    start_site, change_entries
):
    miner = start_site([])
    site = start_site([miner])
    (native_id,) = miner.mine_blocks(1)
    publish_copy(miner, CHAIN_ID, change_entries(*split_block(miner.read_block(native_id))))
    site.wait_for_head(native_id)
    miner.wait_for_head(native_id)


def test_node_that_omits_witnesses_checks_copies_and_publishes_no_stripped_block(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False, ledger_options=["-rpcserialversion=0"])
    native_ids = miner.mine_blocks(101)
    coinbase_id = miner.call_method("getblock", native_ids[0])["tx"][0]
    payment = make_transaction(coinbase_id, 0, COINBASE_VALUE, 1)
    miner.call_method("sendrawtransaction", payment.hex(), 0)
    (native_id,) = miner.mine_blocks(1)
    site.copy_blocks(miner, [*native_ids, native_id])
    site.start_bridge("--base-height=101", "--publish")
    site.bridge.wait_for_log("restart the node without -rpcserialversion")
    assert site.relay.get_status()["held_block_count"] == 0

    prefix, coinbase, _ = entries = split_block(miner.read_block(native_id))
    for wrong_entries in (
        split_block(site.read_block(native_id)),
        [prefix, coinbase, payment[:-1] + b"\1"],
        [prefix, coinbase, payment[:-5] + b"\x52" + payment[-4:]],
        [prefix, coinbase[:-5] + b"\1" + coinbase[-4:], payment],
        [prefix, coinbase, payment[:5] + b"\x09" + payment[6:-4] + b"\0" + payment[-4:], b"\0"],
    ):
        site.wait_for_rejection(publish_copy(site, CHAIN_ID, wrong_entries))
    publish_copy(site, CHAIN_ID, entries)
    site.wait_for_head(native_id)


def test_node_that_has_pruned_old_blocks_checks_their_copies_and_gets_new_ones(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False)
    *pruned_ids, native_id = miner.mine_blocks(3)
    site.copy_blocks(miner, pruned_ids)

    def refuse_pruned_blocks(method, parameters):
        if method == "getblock" and parameters[0] in pruned_ids:
            raise RpcError("Block not available (pruned data)", -1)

    with run_rpc_proxy(site, refuse_pruned_blocks) as proxy:
        site.start_bridge(rpc_address=proxy.address)
        publish_copies(miner, miner, [*pruned_ids, native_id])
        site.wait_for_head(native_id)
        prefix, coinbase = split_block(miner.read_block(pruned_ids[0]))
        site.wait_for_rejection(publish_copy(site, CHAIN_ID, [prefix, coinbase[:-1] + b"\1"]))


def test_block_above_the_rpc_body_limit_is_rejected(start_site):
    site, miner = start_site([]), start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(1)
    # The header has the correct native parent, but no proof of work.
    header = miner.read_block(native_ids[0])[:36] + bytes(44)
    block_id = publish_copy(site, CHAIN_ID, [header + b"\1", *[bytes(1_000_000)] * 17])
    publish_copies(site, miner, native_ids)
    site.wait_for_head(native_ids[0])
    site.wait_for_rejection(block_id)
    site.bridge.wait_for_log("the node refuses a request of")


def test_size_limit_is_that_of_the_node(start_site):
    """The proxy takes a request of any size, as a node with larger blocks would."""
    site = start_site([], has_bridge=False)
    wait_until(site.find_best_id, "litecoind's start")
    submitted_lengths = []

    def record_submission(method, parameters):
        if method == "submitblock":
            submitted_lengths.append(len(parameters[0]))
            raise RpcError("injected error", -1)

    with run_rpc_proxy(site, record_submission) as proxy:
        block_id = publish_copy(site, CHAIN_ID, [bytes(80) + b"\1", *[bytes(1_000_000)] * 17])
        site.start_bridge(rpc_address=proxy.address)
        site.bridge.wait_for_log("injected error")
    assert submitted_lengths[0] == 2 * 17_000_081
    assert site.client.get_block(block_id)["delivered"]


def test_blocks_arrive_without_gossip_after_reconsiderblock(start_site):
    miner = start_site([], "--publish")
    site = start_site([miner])
    (native_id,) = miner.mine_blocks(1)
    site.wait_for_head(native_id)
    site.call_method("invalidateblock", native_id)
    native_ids = miner.mine_blocks(2)
    site.bridge.wait_for_log("bad-prevblk")
    site.call_method("reconsiderblock", native_id)
    site.wait_for_head(native_ids[-1])
    assert "rejected" not in site.bridge.read_log()


def test_rejection_is_undone_once_the_node_accepts_the_block(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False)
    native_ids = miner.mine_blocks(3)
    block_ids = publish_copies(miner, miner, native_ids)
    site.relay.wait_for_status(tip_id=block_ids[-1])
    site.client.reject_block(block_ids[0])
    site.start_bridge()
    site.copy_blocks(miner, native_ids[:1])
    site.wait_for_head(native_ids[-1])


def test_restarted_bridge_keeps_the_rejection_of_an_invalid_block(start_site):
    """Without an undo, a kill at any time leaves the block rejected. A copy's is undone."""
    miner = start_site([], has_bridge=False)
    site = start_site([miner])
    native_ids = miner.mine_blocks(1)
    entries = make_overpaying_entries(miner.read_block(native_ids[0]))
    block_id = publish_copy(miner, CHAIN_ID, entries)
    site.wait_for_rejection(block_id)
    site.bridge.stop()
    (copy_id,) = publish_copies(miner, miner, native_ids)
    site.relay.wait_for_status(tip_id=copy_id)
    site.client.reject_block(copy_id)
    miner.relay.stop()
    site.copy_blocks(miner, native_ids)
    site.start_bridge()
    site.bridge.wait_for_log(f"undid the rejection of block_id={copy_id}")
    site.bridge.wait_for_log(f"the rejection of block_id={block_id}")
    site.start_bridge()
    miner.relay.options["peer"] = site.relay.address
    miner.relay.start()
    site.wait_for_head(native_ids[0])
    assert site.relay.send_request("GET", f"/v1/blocks/{block_id}").status == 410
    assert site.bridge.read_log().count("undid the rejection") == 1


def test_unidentified_block_stays_rejected_and_is_rejected_again_after_an_undo(start_site):
    site = start_site([], has_bridge=False)
    native_ids = site.mine_blocks(2)
    # The node has the block that extra names.
    block = site.client.publish_block(CHAIN_ID, [b"invalid"], bytes.fromhex(native_ids[1]))
    site.client.reject_block(block["block_id"])
    site.start_bridge()
    site.bridge.wait_for_log("the rejection of")
    assert "kept the rejection" in site.bridge.read_log()
    publish_copies(site, site, native_ids)
    site.wait_for_head(native_ids[1])
    assert site.relay.send_request("GET", f"/v1/blocks/{block['block_id']}").status == 410
    site.client.undo_rejection(block["block_id"])
    site.client.import_block(block, [b"invalid"])
    site.wait_for_rejection(block["block_id"])
    site.bridge.wait_for_log("extra is not")
    assert "undid the rejection" not in site.bridge.read_log()


def test_rejected_copy_in_another_encoding_causes_a_message_whose_remedy_works(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False)
    native_ids = miner.mine_blocks(2)
    block_id = publish_copy(miner, CHAIN_ID, [miner.read_block(native_ids[0])])
    publish_copies(miner, miner, native_ids[1:], block_id)
    site.relay.wait_for_status(tip_height=2)
    site.client.reject_block(block_id)
    site.copy_blocks(miner, native_ids[:1])
    site.start_bridge()
    site.bridge.wait_for_log(f'block_id={block_id} remedy="run `blockrelay reject --undo`')
    site.client.undo_rejection(block_id)
    site.wait_for_head(native_ids[1])


def test_kill_after_an_undo_keeps_the_rejection_of_a_valid_side_block(start_site):
    miner, site = start_site([], has_bridge=False), start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(1, script=b"\x51")
    (block_id,) = publish_copies(site, miner, native_ids)
    site.client.reject_block(block_id)
    site.mine_blocks(1)
    site.start_bridge()
    site.bridge.wait_for_log(f"the rejection of block_id={block_id}")
    site.bridge.stop()
    assert site.relay.send_request("GET", f"/v1/blocks/{block_id}").status == 410


@pytest.mark.parametrize(
    "has_competitor",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="the node validates only a child of its best block again",
            ),
        ),
    ],
)
def test_invalid_block_that_the_node_saw_first_is_rejected(start_site, has_competitor):
    miner, site = start_site([], has_bridge=False), start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(1)
    entries = make_overpaying_entries(miner.read_block(native_ids[0]))
    wait_until(site.find_best_id, "litecoind's start")
    assert site.call_method("submitblock", b"".join(entries).hex()) == "bad-cb-amount"
    site.copy_blocks(miner, native_ids if has_competitor else [])
    block_id = publish_copy(site, CHAIN_ID, entries)
    site.start_bridge()
    site.bridge.wait_for_log("result=")
    assert "deferred" not in site.bridge.read_log()
    site.wait_for_rejection(block_id)


@pytest.mark.parametrize(
    ("change_coinbase", "competitor_count"), [(bytes, 0), (strip_coinbase_witness, 0), (bytes, 1)]
)
def test_valid_block_that_invalidateblock_marked_is_deferred(
    start_site, change_coinbase, competitor_count
):
    site = start_site([], has_bridge=False)
    (native_id,) = site.mine_blocks(1)
    prefix, coinbase = split_block(site.read_block(native_id))
    publish_copy(site, CHAIN_ID, [prefix, change_coinbase(coinbase)])
    site.call_method("invalidateblock", native_id)
    site.mine_blocks(competitor_count, script=b"\x51")
    site.start_bridge()
    site.bridge.wait_for_log("duplicate-invalid")
    assert "deferred" in site.bridge.read_log()
    site.call_method("reconsiderblock", native_id)
    site.call_method("preciousblock", native_id)
    site.wait_for_head(native_id)
    assert "rejected" not in site.bridge.read_log()


def test_chain_with_a_wrong_base_height_does_not_stop_a_correct_publisher(start_site, start_node):
    site = start_site([], has_bridge=False)
    start_node(site.relay)  # Without a peer, publication waits for PEER_TIMEOUT_S.
    native_ids = site.mine_blocks(2)
    publish_copies(site, site, native_ids)
    site.start_bridge("--publish", "--base-height=2")
    (native_id,) = site.mine_blocks(1)
    wait_until(lambda: re.search("published|contradicts", site.bridge.read_log()), "a decision")
    assert f"published native_id={native_id}" in site.bridge.read_log()


@pytest.mark.parametrize(("base_height", "wrong_base_height"), [(0, 2), (2, 0)])
def test_corrected_bridge_leaves_its_chain_with_a_wrong_base_height(
    start_site, base_height, wrong_base_height
):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], "--publish", f"--base-height={wrong_base_height}")
    native_ids = miner.mine_blocks(3)
    site.copy_blocks(miner, native_ids)
    site.wait_for_head(native_ids[-1])
    miner.relay.wait_for_status(tip_height=3 - wrong_base_height)
    site.start_bridge(f"--base-height={base_height}")
    miner.start_bridge("--publish", f"--base-height={base_height}")
    site.wait_for_head(miner.mine_blocks(1)[0])
    assert site.find_relay_head()["height"] == 4 - base_height
    miner.bridge.wait_for_log(f"ignoring a relay chain with base_height={wrong_base_height}")


def test_wrong_base_height_rejects_and_publishes_nothing(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False)
    native_ids = miner.mine_blocks(4)
    site.copy_blocks(miner, native_ids[:2])
    block_ids = publish_copies(miner, miner, native_ids[2:])
    site.relay.wait_for_status(tip_id=block_ids[-1])
    site.start_bridge("--publish")
    site.bridge.wait_for_log("restart the bridge with --base-height=2")
    assert site.relay.get_status()["held_block_count"] == 2
    site.start_bridge("--base-height=2")
    site.wait_for_head(native_ids[-1])


def test_failing_block_neither_holds_up_nor_drops_other_blocks(start_site):
    """The node refuses the first block with an RPC error until 101 later deliveries are done."""
    miner = start_site([], has_bridge=False)
    site = start_site([], has_bridge=False)
    (failing_id,) = miner.mine_blocks(1, script=b"\x51")
    failing_block = miner.read_block(failing_id)
    miner.call_method("invalidateblock", failing_id)
    native_ids = miner.mine_blocks(101)
    failing_blocks = {failing_block.hex()}

    def fail_submission(method, parameters):
        if method == "submitblock" and parameters[0] in failing_blocks:
            raise RpcError("injected error", -1)

    with run_rpc_proxy(site, fail_submission) as proxy:
        publish_copy(site, CHAIN_ID, split_block(failing_block))
        site.start_bridge(rpc_address=proxy.address)
        site.bridge.wait_for_log("injected error")
        publish_copies(site, miner, native_ids)
        wait_until(lambda: site.find_best_id() == native_ids[-1], "the other branch")
        failing_blocks.clear()
        wait_until(lambda: failing_id in str(site.call_method("getchaintips")), "the failed block")
        assert site.bridge.read_log().count("injected error") == 1


def test_node_below_the_prune_height_causes_one_message_and_no_repeated_upload(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(12)
    block_ids = publish_copies(site, miner, native_ids)
    site.client.set_head(block_ids[-1], block_ids[-2])
    site.client.prune_blocks(3)
    wait_until(site.find_best_id, "litecoind's start")
    with run_rpc_proxy(site) as proxy:
        site.start_bridge(rpc_address=proxy.address)
        wait_until(lambda: "submitblock" in proxy.methods, "the first submission")
        time.sleep(3)
        assert proxy.methods.count("submitblock") <= 2
        (message,) = site.bridge.read_log().splitlines()
        assert "prev-blk-not-found" in message
        site.copy_blocks(miner, native_ids[:2])
        site.wait_for_head(native_ids[-1])


def test_lost_side_block_prevents_no_repair_of_the_main_chain(start_site):
    miner, other_miner = start_site([], has_bridge=False), start_site([], has_bridge=False)
    native_ids = miner.mine_blocks(3)
    block_ids = publish_copies(miner, miner, native_ids)
    side_ids = publish_copies(miner, other_miner, other_miner.mine_blocks(1, script=b"\x51"))
    miner.client.set_head(block_ids[-1])
    miner.relay.stop()
    for block_id in [block_ids[1], *side_ids]:
        (miner.relay.directory / f"blocks/{block_id}.block").unlink()
    miner.relay.start()
    site = start_site([miner])
    miner.start_bridge("--publish")
    wait_until(lambda: site.find_best_id() == native_ids[-1], "the chain", timeout_s=40)

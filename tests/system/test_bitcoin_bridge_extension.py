"""The bridge checks a Litecoin extension block that its node does not return."""

import contextlib
import signal
import time

import pytest

from block_format import CHAIN_ID
from litecoin_rpc import RpcError
from litecoin_site import open_sites, strip_coinbase_witness
from native_block import HEADER_BYTES, compute_native_id, join_block, read_compact_size, split_block
from node_process import NodeProcess, get_program_output, wait_until
from rpc_proxy import run_rpc_proxy

# The last regtest height without an extension block.
BASE_HEIGHT = 431

pytestmark = pytest.mark.xdist_group("extension_blocks")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """The node omits extension blocks. site.blocks have a peg-in, a peg-out and an empty one."""
    directory = tmp_path_factory.mktemp("extension")
    key_path = directory / "producer.key"
    public_key = get_program_output("keygen", "--output", key_path)
    relay = NodeProcess(directory / "node", {"producer": public_key, "producer_key": key_path})
    with contextlib.ExitStack() as cleanup, open_sites(lambda: relay) as start_site:
        cleanup.callback(relay.stop)
        relay.start()
        wallet_options = ["-disablewallet=0", "-fallbackfee=0.001", "-keypool=5"]
        site = start_site([], has_bridge=False, ledger_options=wallet_options)
        wait_until(site.find_best_id, "litecoind's start")
        site.call_method("createwallet", "wallet")
        address = site.call_method("getnewaddress")
        site.call_method("generatetoaddress", 1, address)
        site.mine_blocks(BASE_HEIGHT - 1)
        site.call_method("sendtoaddress", site.call_method("getnewaddress", "", "mweb"), 40)
        native_ids = site.mine_blocks(1)
        site.call_method("sendtoaddress", address, 45)
        site.blocks = [site.read_block(item) for item in native_ids + site.mine_blocks(2)]
        site.ledger.stop(signal.SIGTERM)
        site.ledger.command += ("-rpcserialversion=1",)
        site.ledger.start()
        wait_until(site.find_best_id, "litecoind's start")
        yield site


def flip_bit(data, byte_index):
    result = bytearray(data)
    result[byte_index] ^= 4
    return bytes(result)


def test_node_that_omits_extension_blocks_rejects_only_wrong_ones(site):
    site.wipe_relay()
    site.start_bridge(f"--base-height={BASE_HEIGHT}")
    parent_id = CHAIN_ID
    for data in site.blocks:
        extra = bytes.fromhex(compute_native_id(data))
        wrong_block = site.client.publish_block(parent_id, split_block(flip_bit(data, -9)), extra)
        site.wait_for_rejection(wrong_block["block_id"])
        parent_id = site.client.publish_block(parent_id, split_block(data), extra)["block_id"]
        site.relay.wait_for_status(head_id=parent_id)


def get_extension_bytes(data):
    prefix = split_block(data)[0]
    return len(prefix) - read_compact_size(prefix, HEADER_BYTES)[1]


@contextlib.contextmanager
def judge_copies(site, block_index, is_pruned):
    """Yields a function that returns "accepted", "rejected" or "deferred" for a block's copy."""

    def refuse_pruned_blocks(method, _parameters):
        if is_pruned and method == "getblock":
            raise RpcError("Block not available (pruned data)", -1)

    def judge_copy(data):
        extra = bytes.fromhex(compute_native_id(data))
        block_id = site.client.publish_block(CHAIN_ID, split_block(data), extra)["block_id"]

        def find_verdict():
            if site.relay.get_status()["head_id"] == block_id:
                return "accepted"
            if f"block_id={block_id}: cannot check" in site.bridge.read_log():
                return "deferred"
            is_rejected = site.relay.send_request("GET", f"/v1/blocks/{block_id}").status == 410
            return "rejected" if is_rejected else None

        return wait_until(find_verdict, "a verdict")

    site.bridge.stop()
    site.wipe_relay()
    with run_rpc_proxy(site, refuse_pruned_blocks) as proxy:
        site.start_bridge(f"--base-height={BASE_HEIGHT + block_index}", rpc_address=proxy.address)
        yield judge_copy


@pytest.mark.parametrize("is_pruned", [False, True])
def test_tolerated_encodings_of_a_block_with_an_extension_are_accepted(site, is_pruned):
    for block_index, data in enumerate(site.blocks):
        prefix, coinbase, *entries = split_block(data)
        stripped_data = join_block([prefix, strip_coinbase_witness(coinbase), *entries])
        for copy in (data, data + b"\0", stripped_data):
            with judge_copies(site, block_index, is_pruned) as judge_copy:
                assert judge_copy(copy) == "accepted"


def test_no_changed_field_of_an_extension_block_is_accepted(site):
    data = site.blocks[1]
    with judge_copies(site, 1, is_pruned=False) as judge_copy:
        for byte_index in range(-get_extension_bytes(data), 0, 32):
            assert judge_copy(flip_bit(data, byte_index)) != "accepted", byte_index


def test_pruned_node_detects_a_missing_extension_block_and_a_wrong_header(site):
    data = site.blocks[1]
    with judge_copies(site, 1, is_pruned=True) as judge_copy:
        assert judge_copy(site.read_block(compute_native_id(data))) == "rejected"
        assert judge_copy(flip_bit(data, 10 - get_extension_bytes(data))) == "rejected"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a pruned node keeps only the extension block's header",
)
def test_pruned_node_detects_a_wrong_body_of_an_extension_block(site):
    with judge_copies(site, 1, is_pruned=True) as judge_copy:
        # This byte is in the range proof of the last output.
        assert judge_copy(flip_bit(site.blocks[1], -400)) == "rejected"


def test_block_with_an_extension_is_not_published_from_its_compact_form(site):
    site.bridge.stop()
    site.wipe_relay()
    site.start_bridge("--publish", f"--base-height={site.call_method('getblockcount')}")
    wait_until(lambda: site.call_method("getconnectioncount"), "the bridge's connection")
    time.sleep(1)
    site.mine_blocks(1)
    site.bridge.wait_for_log("restart the node without -rpcserialversion")
    assert site.relay.get_status()["held_block_count"] == 0

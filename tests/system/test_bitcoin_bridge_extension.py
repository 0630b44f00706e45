"""The bridge checks a Litecoin extension block that its node does not return."""

import contextlib
import signal

import pytest

from bitcoin_bridge.copy_check import find_copy_defect, get_extension
from bitcoin_bridge.errors import ChainBlockedError
from bitcoin_bridge.native_block import compute_native_id, join_block, split_block
from bitcoin_bridge.rpc import RpcClient
from block_format import CHAIN_ID
from litecoin_site import open_sites, strip_coinbase_witness
from node_process import NodeProcess, get_program_output, wait_until

# The last regtest height without an extension block.
BASE_HEIGHT = 431

pytestmark = pytest.mark.xdist_group("extension_blocks")


class PrunedNodeClient(RpcClient):
    def find_block_summary(self, native_id):
        return None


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
    site.start_bridge(f"--base-height={BASE_HEIGHT}")
    parent_id = CHAIN_ID
    for data in site.blocks:
        extra = bytes.fromhex(compute_native_id(data))
        wrong_block = site.client.publish_block(parent_id, split_block(flip_bit(data, -9)), extra)
        site.wait_for_rejection(wrong_block["block_id"])
        parent_id = site.client.publish_block(parent_id, split_block(data), extra)["block_id"]
        site.relay.wait_for_status(head_id=parent_id)


def test_tolerated_encodings_of_a_block_with_an_extension_are_accepted(site):
    for node in (RpcClient(*site.rpc_arguments), PrunedNodeClient(*site.rpc_arguments)):
        for data in site.blocks:
            prefix, coinbase, *entries = split_block(data)
            stripped_data = join_block([prefix, strip_coinbase_witness(coinbase), *entries])
            for copy in (data, data + b"\0", stripped_data):
                assert find_copy_defect(node, copy) is None


def test_no_changed_field_of_an_extension_block_is_accepted(site):
    node, data = RpcClient(*site.rpc_arguments), site.blocks[1]
    for byte_index in range(-len(get_extension(data)), 0, 32):
        with contextlib.suppress(ChainBlockedError):
            assert find_copy_defect(node, flip_bit(data, byte_index)), byte_index


def test_pruned_node_detects_a_missing_extension_block_and_a_wrong_header(site):
    node, data = PrunedNodeClient(*site.rpc_arguments), site.blocks[1]
    assert find_copy_defect(node, site.read_block(compute_native_id(data)))
    assert find_copy_defect(node, flip_bit(data, 10 - len(get_extension(data))))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a pruned node keeps only the extension block's header",
)
def test_pruned_node_detects_a_wrong_body_of_an_extension_block(site):
    # This byte is in the range proof of the last output.
    assert find_copy_defect(PrunedNodeClient(*site.rpc_arguments), flip_bit(site.blocks[1], -400))

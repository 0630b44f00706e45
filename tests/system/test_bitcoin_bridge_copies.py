"""The bridge builds only on a copy of its node's block, and finalizes no disputed copy."""

import contextlib
from types import SimpleNamespace

import pytest

from bitcoin_bridge import finality
from bitcoin_bridge.bridge import Bridge
from bitcoin_bridge.errors import ChainBlockedError
from bitcoin_bridge.native_block import split_block
from bitcoin_bridge.publisher import ChainOptions
from bitcoin_bridge.rpc import RpcClient
from block_format import CHAIN_ID
from blockrelay_client import ConflictError
from litecoin_site import open_sites
from node_process import get_program_output, wait_until
from rpc_proxy import run_rpc_proxy


@pytest.fixture
def start_site(start_node):
    with open_sites(start_node) as start_processes:
        yield start_processes


@pytest.fixture
def site(start_site, producer_key, tmp_path):
    second_key = get_program_output("keygen", "--output", tmp_path / "second.key")
    site = start_site([], has_bridge=False, producer=[producer_key.public_key, second_key])
    wait_until(lambda: site.find_best_id() and site.client.is_ready(), "both processes")
    return site


def create_bridge(site, finality_depth=None, rpc_address=None):
    options = ChainOptions(
        base_height=0,
        has_explicit_base_height=True,
        is_publishing=True,
        coinbase_tag=b"",
        finality_depth=finality_depth,
    )
    address, cookie_path = site.rpc_arguments
    return Bridge(lambda: RpcClient(rpc_address or address, cookie_path), site.client, options)


def update_chain(site, bridge):
    for _ in range(3):
        bridge._update_chain(site.client.get_status(), site.find_best_id())
    return site.client.get_status()


def publish_copies(site, native_ids, convert_block=lambda data: [data], parent_id=CHAIN_ID):
    """The default encoding gives other IDs than a bridge's, as another producer's key would."""
    block_ids = [parent_id]
    for native_id in native_ids:
        entries, extra = convert_block(site.read_block(native_id)), bytes.fromhex(native_id)
        block_ids.append(site.client.publish_block(block_ids[-1], entries, extra)["block_id"])
    return block_ids[1:]


def add_stale_block(site):
    """Gives the node a block that competes with its next one."""
    site.call_method("invalidateblock", site.mine_blocks(1, script=b"\x52")[0])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replaced_pruned_head_is_no_parent(site, start_node, is_restarted):
    bridge = create_bridge(site)
    update_chain(site, bridge)
    native_ids = site.mine_blocks(2)
    update_chain(site, bridge)
    start_node(site.relay).wait_for_status(tip_height=2)
    site.client.prune_blocks(3)
    site.call_method("invalidateblock", native_ids[1])
    branch_ids = site.mine_blocks(2, script=b"\x51")
    if is_restarted:
        bridge = create_bridge(site)
    with pytest.raises(ChainBlockedError, match="prune --undo"):
        update_chain(site, bridge)
    assert site.client.list_blocks(3) == []

    site.client.undo_prune(1)
    site.relay.wait_for_status(held_block_count=2, missing_block_count=0, ready=True)
    wait_until(lambda: update_chain(site, bridge)["head_height"] == 3, "the new branch")
    assert site.client.get_block(site.find_relay_head()["parent_id"])["extra"] == branch_ids[0]


@pytest.mark.parametrize(("is_restarted", "stale_height"), [(False, 2), (True, 1), (True, 3)])
def test_pruned_head_on_the_best_chain_is_a_parent(site, is_restarted, stale_height):
    bridge = create_bridge(site)
    update_chain(site, bridge)
    for height in (1, 2, 3):
        if height == stale_height:
            add_stale_block(site)
        if height == 3:
            site.client.prune_blocks(3)
            bridge = create_bridge(site) if is_restarted else bridge
            update_chain(site, bridge)
        site.mine_blocks(1)
        assert update_chain(site, bridge)["head_height"] == height


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the API does not report a pruned block's extra"
)
def test_pruned_head_that_the_node_never_had_is_no_parent(site):
    block = site.client.publish_block(CHAIN_ID, [b"replaced block"], bytes(32))
    site.client.set_head(block["block_id"])
    site.client.prune_blocks(2)
    bridge = create_bridge(site)
    for _ in range(2):
        site.mine_blocks(1)
        with contextlib.suppress(ChainBlockedError):
            update_chain(site, bridge)
    assert site.client.list_blocks(2) == []


def test_checkpoint_beside_a_stale_block_is_a_parent(start_site):
    site = start_site([], has_bridge=False, checkpoint=f"1:{'ab' * 32}")
    add_stale_block(site)
    site.mine_blocks(1)
    bridge = create_bridge(site)
    update_chain(site, bridge)
    site.mine_blocks(1)
    assert update_chain(site, bridge)["head_height"] == 2


def test_batch_ends_at_a_copy_that_arrives_during_it(site):
    native_ids, block_ids = [], []

    def publish_concurrently(method, parameters):
        if method == "getblock" and parameters[0] == native_ids[1] and not block_ids:
            block_ids.extend(publish_copies(site, native_ids))

    with run_rpc_proxy(site, publish_concurrently) as proxy:
        bridge = create_bridge(site, rpc_address=proxy.address)
        update_chain(site, bridge)
        native_ids += site.mine_blocks(4)
        status = update_chain(site, bridge)
    assert (status["head_id"], status["held_block_count"]) == (block_ids[-1], 5)


@pytest.mark.parametrize("is_growing", [False, True])
def test_finality_waits_for_concurrent_copies(site, monkeypatch, is_growing):
    bridge = create_bridge(site, finality_depth=2)

    def update_finalized_id(elapsed_s):
        monkeypatch.setattr(finality, "time", SimpleNamespace(monotonic=lambda: elapsed_s))
        return update_chain(site, bridge)["finalized_id"]

    def extend_chain():
        block_ids.extend(publish_copies(site, site.mine_blocks(1), parent_id=block_ids[-1]))

    native_ids = site.mine_blocks(4)
    first_ids = publish_copies(site, native_ids, split_block)
    assert update_finalized_id(0) is None
    block_ids = min(first_ids, publish_copies(site, native_ids), key=lambda chain: chain[-1])
    assert update_finalized_id(9) is None
    if not is_growing:
        assert update_finalized_id(19) == block_ids[1]
        return
    # The other chain may be growing too, until height 5 has had only one copy for the delay.
    extend_chain()
    assert update_finalized_id(19) is None
    extend_chain()
    assert update_finalized_id(29) == block_ids[2]


def test_finality_waits_for_copies_that_arrive_slowly(site, monkeypatch):
    bridge, native_ids = create_bridge(site, finality_depth=2), site.mine_blocks(6)
    publish_copies(site, native_ids, split_block)
    for count in (1, 2, 3):
        publish_copies(site, native_ids[:count])
        monkeypatch.setattr(finality, "time", SimpleNamespace(monotonic=lambda now=8 * count: now))
        assert update_chain(site, bridge)["finalized_id"] is None
    # Neither an abandoned chain nor another block at one of its heights extends the wait.
    site.client.publish_block(CHAIN_ID, [b"faulty"], bytes(32))
    monkeypatch.setattr(finality, "time", SimpleNamespace(monotonic=lambda: 34))
    assert update_chain(site, bridge)["finalized_height"] == 4


def test_finality_waits_for_a_transfer_until_its_timeout(site, monkeypatch):
    bridge, native_ids = create_bridge(site, finality_depth=2), site.mine_blocks(4)
    publish_copies(site, native_ids)
    for elapsed_s, status_fields, expected_height in (
        (0, {}, 0),
        (100, {"ready": False}, 0),
        (299, {"missing_block_count": 1}, 0),
        (300, {"missing_block_count": 1, "ready": False}, 2),
    ):
        monkeypatch.setattr(finality, "time", SimpleNamespace(monotonic=lambda now=elapsed_s: now))
        bridge._update_chain(site.client.get_status() | status_fields, native_ids[-1])
        assert site.client.get_status()["finalized_height"] == expected_height


def test_finality_waits_through_an_interruption_of_a_transfer(site, monkeypatch):
    bridge, native_ids = create_bridge(site, finality_depth=2), site.mine_blocks(4)
    publish_copies(site, native_ids)
    # The relay counts no missing block while the only holder restarts.
    # The outage may have begun just before the sample at 19 s.
    for elapsed_s, missing_count, expected_height in (14, 4, 0), (19, 0, 0), (28, 0, 0), (29, 0, 2):
        monkeypatch.setattr(finality, "time", SimpleNamespace(monotonic=lambda now=elapsed_s: now))
        status = site.client.get_status() | {"missing_block_count": missing_count}
        bridge._update_chain(status, native_ids[-1])
        assert site.client.get_status()["finalized_height"] == expected_height


@pytest.mark.xfail(
    strict=True, raises=ConflictError, reason="a relay sees no transfer beyond its own links"
)
def test_finality_waits_for_copies_behind_another_relay(site, monkeypatch):
    bridge, native_ids = create_bridge(site, finality_depth=2), site.mine_blocks(4)
    publish_copies(site, native_ids)
    for elapsed_s in (0, 15):
        monkeypatch.setattr(finality, "time", SimpleNamespace(monotonic=lambda now=elapsed_s: now))
        update_chain(site, bridge)
    # The neighbour has now received another publisher's copies, and forwards them at once.
    block_ids = publish_copies(site, native_ids, split_block)
    assert site.client.get_block(block_ids[-1])["delivered"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the lower ID can change chains at each height"
)
def test_bridge_that_compares_copies_later_finalizes_the_same_chain(site, monkeypatch):
    native_ids = site.mine_blocks(4)
    chains = [publish_copies(site, native_ids), publish_copies(site, native_ids, split_block)]
    # A bridge that has both chains at this time finalizes expected_ids.
    expected_ids, other_ids = sorted(chains, key=lambda chain: chain[-1])
    while expected_ids[-1] < other_ids[-1]:
        native_ids = site.mine_blocks(1)
        for chain in chains:
            chain.extend(publish_copies(site, native_ids, parent_id=chain[-1]))
    bridge = create_bridge(site, finality_depth=2)
    for elapsed_s in (0, 10):
        monkeypatch.setattr(finality, "time", SimpleNamespace(monotonic=lambda now=elapsed_s: now))
        assert update_chain(site, bridge)["finalized_id"] not in other_ids

"""The bridge beside peers whose blocks its relay cannot deliver, and beside an idle node."""

import select
import signal
from types import SimpleNamespace

import pytest

from bitcoin_bridge import publisher
from bitcoin_bridge.bridge import Bridge
from bitcoin_bridge.native_block import split_block
from bitcoin_bridge.rpc import RpcClient
from block_format import CHAIN_ID
from blockrelay_client import RelayClient
from litecoin_site import open_sites
from node_process import TIMEOUT_S, get_program_output, wait_until
from udp_proxy import open_delaying_proxy


@pytest.fixture
def start_site(start_node):
    with open_sites(start_node) as start_processes:
        yield start_processes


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


def create_publishing_bridge(site, finality_depth=1):
    options = publisher.ChainOptions(
        base_height=0,
        has_explicit_base_height=True,
        is_publishing=True,
        coinbase_tag=b"",
        finality_depth=finality_depth,
    )
    return Bridge(lambda: RpcClient(*site.rpc_arguments), site.client, options)


def test_late_publisher_with_a_wrong_base_height_does_not_stop_a_finalizing_miner(start_site):
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False)
    native_ids = miner.mine_blocks(10)  # A backlog above --finality-depth waits for PEER_TIMEOUT_S.
    miner_options = ("--publish", "--base-height=8", "--finality-depth=2")
    miner.start_bridge(*miner_options)
    miner.wait_for_head(native_ids[-1])
    native_ids += miner.mine_blocks(2)
    site.copy_blocks(miner, native_ids)
    miner.relay.wait_for_status(finalized_height=2)
    miner.bridge.stop()
    site.start_bridge("--publish", "--base-height=0")
    wait_until(
        lambda: "cannot deliver" in str(miner.relay.get_status()["not_ready_reason"]), "a stall"
    )
    miner.start_bridge(*miner_options)  # A start checks for a split at once.
    miner.bridge.wait_for_log("ignoring a relay chain with base_height=0")
    miner.wait_for_head(miner.mine_blocks(1)[0])
    assert "finalized other copies" not in miner.bridge.read_log()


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
    site.bridge.wait_for_log("waiting up to")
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


@pytest.mark.parametrize("is_peer_resumed", [True, False])
def test_peer_that_connects_just_before_the_timeout_gets_limited_time(
    start_site, start_node, monkeypatch, is_peer_resumed
):
    site, peer = start_site([], has_bridge=False), start_node()
    peer_client, native_ids = RelayClient(peer.directory), site.mine_blocks(3)
    native_id = native_ids[-1]
    tip_id = publish_single_entry_copies(peer_client, site, native_ids)[-1]
    bridge = create_publishing_bridge(site)

    def update_chain(elapsed_s):
        monkeypatch.setattr(publisher, "time", SimpleNamespace(monotonic=lambda: elapsed_s))
        for _ in range(3):
            bridge._update_chain(site.client.get_status(), native_id)

    update_chain(0)
    with open_delaying_proxy(site.relay, rtt_s=0.6) as address:
        peer_client.add_peer(address)
        site.relay.wait_for_status(peer_count=1)
        peer.process.send_signal(signal.SIGSTOP)
        try:
            update_chain(publisher.PEER_TIMEOUT_S)
            if not is_peer_resumed:
                update_chain(publisher.PEER_TIMEOUT_S + 10)
                assert site.find_relay_head()["extra"] == native_id
                return
        finally:
            peer.process.send_signal(signal.SIGCONT)
        site.relay.wait_for_status(tip_height=3)
        assert [block["block_id"] for block in site.client.list_blocks(3)] == [tip_id]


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
    site.start_bridge("--publish", "--finality-depth=2")
    site.relay.wait_for_status(head_id=block_ids[3])
    for _ in range(3):
        site.wait_for_head(site.mine_blocks(1)[0])
    assert site.relay.get_status()["finalized_height"] == 5
    peer.wait_for_status(tip_height=7)


def test_peer_that_is_catching_up_does_not_end_the_wait(start_site, start_node):
    site, holder = start_site([], has_bridge=False), start_node()
    native_ids = site.mine_blocks(3)
    publish_single_entry_copies(RelayClient(holder.directory), site, native_ids)
    holder.stop()
    bridge = create_publishing_bridge(site)
    start_node(site.relay, holder)
    wait_for_peer_log(site)
    for _ in range(3):
        bridge._update_chain(site.client.get_status(), native_ids[-1])
    assert site.relay.get_status()["held_block_count"] == 0


@pytest.mark.parametrize("supplied_count", [2, 3])
def test_wait_lasts_while_a_peer_supplies_copies(
    start_site, start_node, monkeypatch, supplied_count
):
    site = start_site([], has_bridge=False)
    peer, native_ids = start_node(site.relay), site.mine_blocks(4)
    peer.wait_for_status(ready=True)
    bridge = create_publishing_bridge(site)

    def update_chain(elapsed_s):
        wait_for_peer_log(site)
        site.relay.wait_for_status(ready=True, missing_block_count=0)
        monkeypatch.setattr(publisher, "time", SimpleNamespace(monotonic=lambda: elapsed_s))
        for _ in range(3):
            bridge._update_chain(site.client.get_status(), native_ids[-1])
        return site.relay.get_status()["held_block_count"]

    interval_s = publisher.PEER_TIMEOUT_S - 1
    for height in range(supplied_count + 1):
        block_ids = publish_single_entry_copies(
            RelayClient(peer.directory), site, native_ids[:height]
        )
        site.relay.wait_for_status(tip_height=height)
        # At height 3, the backlog no longer exceeds finality_depth=1.
        assert update_chain(height * interval_s) == (4 if height == 3 else height)
    assert update_chain(supplied_count * interval_s + publisher.PEER_TIMEOUT_S + 10) == 4
    assert site.client.list_blocks(supplied_count + 1)[0]["parent_id"] == block_ids[-1]


def test_copies_of_new_blocks_do_not_prolong_the_wait(start_site, monkeypatch):
    site = start_site([], has_bridge=False)
    native_ids = site.mine_blocks(1)
    bridge = create_publishing_bridge(site)
    for elapsed_s in (0, 15, 30):
        publish_single_entry_copies(site.client, site, native_ids)
        native_ids += site.mine_blocks(1)
        monkeypatch.setattr(publisher, "time", SimpleNamespace(monotonic=lambda now=elapsed_s: now))
        for _ in range(3):
            bridge._update_chain(site.client.get_status(), native_ids[-1])
    assert site.relay.get_status()["tip_height"] == len(native_ids)


def measure_wait(monkeypatch, get_heights):
    """Returns the elapsed seconds and the backlog. get_heights gives the relay's and the node's."""
    relay = SimpleNamespace(list_peers=lambda: {"peers": []})
    relay.get_status = lambda: {"missing_block_count": 0, "undelivered_block_count": 0}
    options = publisher.ChainOptions(0, True, True, b"", finality_depth=2)
    chain_publisher = publisher.ChainPublisher(None, relay, None, None, options)
    for elapsed_s in range(300):
        monkeypatch.setattr(publisher, "time", SimpleNamespace(monotonic=lambda now=elapsed_s: now))
        relay_height, best_height = get_heights(elapsed_s)
        common_height = min(relay_height, best_height)
        parent = publisher.CommonBlock("", common_height, "")
        chain_publisher.publish_chain({"pool_epoch": "1"}, parent, {"height": best_height})
        if chain_publisher._peer_deadline is None:
            return elapsed_s, best_height - common_height
    pytest.fail("the wait did not end")


@pytest.mark.parametrize(
    "get_best_height",
    [
        pytest.param(lambda time_s: 63 if time_s else 3, id="early_burst"),
        pytest.param(lambda time_s: 63 if time_s >= 19 else time_s + 3, id="late_burst"),
        pytest.param(lambda time_s: min(3 + 25 * ((time_s + 19) // 20), 103), id="several_bursts"),
        pytest.param(lambda time_s: min(3 + 2 * time_s, 150), id="faster_than_the_relay"),
    ],
)
def test_wait_lasts_while_copies_arrive_and_the_node_synchronises(monkeypatch, get_best_height):
    _, backlog_count = measure_wait(monkeypatch, lambda time_s: (time_s, get_best_height(time_s)))
    assert backlog_count <= 2


@pytest.mark.parametrize(
    ("get_heights", "expected_s"),
    [
        pytest.param(lambda time_s: (min(time_s, 30), 3 + 2 * time_s), 50, id="copies_stop"),
        pytest.param(lambda time_s: (time_s, time_s + 6), 30, id="another_bridge_publishes"),
    ],
)
def test_wait_ends_with_a_long_backlog_of_a_growing_chain(monkeypatch, get_heights, expected_s):
    assert measure_wait(monkeypatch, get_heights)[0] == expected_s


def test_wiped_peer_causes_no_long_second_chain_without_finality(start_site, start_node):
    site = start_site([], has_bridge=False)
    start_node(site.relay)
    native_id = site.mine_blocks(101)[-1]
    wait_for_peer_log(site)
    bridge = create_publishing_bridge(site, finality_depth=None)
    for _ in range(3):
        bridge._update_chain(site.client.get_status(), native_id)
    assert site.relay.get_status()["held_block_count"] == 0


def test_call_succeeds_after_the_node_has_closed_an_idle_connection(start_site):
    site = start_site([], has_bridge=False, ledger_options=["-rpcservertimeout=1"])
    site.mine_blocks(1)
    client = RpcClient(*site.rpc_arguments)
    client.call_method("getblockcount")
    assert select.select([client._connection.sock], [], [], TIMEOUT_S)[0]
    assert client.call_method("getblockcount") == 1

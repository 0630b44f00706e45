"""Networks that also run the previous release, whose program is $BLOCKRELAY_PREVIOUS_PROGRAM."""

import hashlib
import os
import random
import shutil
import signal
import subprocess

import pytest

from block_format import CHAIN, CHAIN_ID, encode_list, make_transactions
from disk_faults import (
    back_up_index,
    delete_index,
    get_start_error,
    restart_with_index,
    restore_index,
)
from ledger_requests import prune_blocks, read_block, reject_block, set_head
from node_process import PROGRAM, TIMEOUT_S
from test_producer_limits import OTHER_KEY, set_producers

PREVIOUS_PROGRAM = os.environ.get("BLOCKRELAY_PREVIOUS_PROGRAM")

pytestmark = pytest.mark.skipif(not PREVIOUS_PROGRAM, reason="BLOCKRELAY_PREVIOUS_PROGRAM is unset")


def test_every_block_reaches_every_node_during_a_rolling_upgrade(start_node):
    nodes = []
    for _ in range(4):
        nodes.append(start_node(*nodes[-1:], launcher=(PREVIOUS_PROGRAM,)))
    lists = {}
    tip_id = CHAIN_ID
    # The order has each version dial the other, and relay between two nodes of the other.
    for upgraded_index in 1, 3, 0, 2, None:
        for node, peer_count in zip(nodes, (1, 2, 2, 1), strict=True):
            node.wait_for_status(peer_count=peer_count)
        for producer in nodes[0], nodes[-1]:
            transactions = make_transactions(2000, len(lists))
            for node in nodes[1:]:
                node.add_transactions(transactions[100:])
            tip_id = producer.publish_block(transactions, tip_id)
            lists[tip_id] = encode_list(transactions)
            for node in nodes:
                node.wait_for_status(tip_id=tip_id)
        if upgraded_index is not None:
            nodes[upgraded_index].stop()
            nodes[upgraded_index].launcher = (PROGRAM,)
            nodes[upgraded_index].start()
    for node in nodes:
        assert {block_id: node.wait_for_transactions(block_id) for block_id in lists} == lists
        assert "banned" not in node.read_log()


@pytest.mark.parametrize("options", [{}, {"sorted_manifests": True}])
def test_previous_release_fetches_a_sorted_block_only_if_its_producer_opts_in(start_node, options):
    nodes = [start_node(**options)]
    for program in PROGRAM, PREVIOUS_PROGRAM, PREVIOUS_PROGRAM, PROGRAM:
        nodes.append(start_node(nodes[-1], launcher=(program,)))
    generator = random.Random(1)
    transactions = [generator.randbytes(100 + index % 100) for index in range(20_000)]
    for node, peer_count in zip(nodes, (1, 2, 2, 2, 1), strict=True):
        node.add_transactions(transactions[500:])
        node.wait_for_status(ready=True, peer_count=peer_count)
    transactions.sort(key=lambda data: hashlib.sha256(b"\0" + data).digest())
    block_id = nodes[0].publish_block(transactions)
    for node in nodes:
        assert node.wait_for_transactions(block_id) == encode_list(transactions)
        assert "banned" not in node.read_log()
    summaries = [node.get_json("/v1/diagnostics")["blocks"][0] for node in nodes[1:3]]
    has_fetched = [summary["fetched_transaction_count"] > 0 for summary in summaries]
    assert has_fetched == [False, bool(options)]


def test_mixed_network_restarts_without_a_timeout_and_serves_wiped_nodes(start_node):
    nodes = []
    for program in PREVIOUS_PROGRAM, PROGRAM, PROGRAM, PREVIOUS_PROGRAM, PREVIOUS_PROGRAM, PROGRAM:
        nodes.append(start_node(*nodes[-1:], launcher=(program,)))
    nodes[0].options["peer"] = [nodes[-1].address]
    tip_id = nodes[0].publish_chain(600)[-1]
    for node in nodes:
        node.wait_for_status(tip_id=tip_id)
    for node in nodes:
        node.stop()
    for node in nodes[1:]:
        shutil.rmtree(node.directory / "blocks")
        for path in node.directory.glob("index.sqlite*"):
            path.unlink()
    for node in nodes:
        node.start()
    # A node that waited for a peer's timeout would need 70 s.
    for node in reversed(nodes):
        node.wait_for_status(ready=True)
        assert node.get_status()["tip_id"] == tip_id
        assert "banned" not in node.read_log()


@pytest.mark.parametrize("is_previous_client", [False, True])
def test_link_uses_the_highest_common_wire_version(start_node, is_previous_client):
    if is_previous_client:
        current = start_node()
        previous = start_node(current, launcher=(PREVIOUS_PROGRAM,))
    else:
        previous = start_node(launcher=(PREVIOUS_PROGRAM,))
        current = start_node(previous)
    tip_id = CHAIN_ID
    for expected_version in 2, 3:
        for producer, receiver in (current, previous), (previous, current):
            tip_id = producer.publish_block([b"transaction"], tip_id)
            receiver.wait_for_status(tip_id=tip_id)
        (peer,) = current.get_json("/v1/peers")["peers"]
        assert peer["wire_version"] == expected_version
        previous.stop()
        previous.launcher = (PROGRAM,)
        previous.start()


def test_previous_release_refuses_an_upgraded_directory_and_loses_nothing(start_node):
    node = start_node(launcher=(PREVIOUS_PROGRAM,))
    (first_id,) = node.publish_chain(1)
    node.stop()
    node.launcher = (PROGRAM,)
    node.start()
    second_id = node.publish_block([b"transaction"], first_id)
    events = node.read_events(4)
    node.stop()
    command = [PREVIOUS_PROGRAM, "run", "--data-dir", node.directory, "--chain", CHAIN]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    assert result.returncode != 0
    assert "format_version=5, but this program supports only 4; upgrade it" in result.stderr
    node.start()
    assert node.read_events(4) == events
    assert [read_block(node, block_id).status for block_id in (first_id, second_id)] == [200, 200]


def test_index_from_before_an_admission_by_the_previous_release_loses_no_block(
    start_node, producer_key
):
    node = start_node(launcher=(PREVIOUS_PROGRAM,))
    set_producers(node, {"key": OTHER_KEY})
    node.stop()
    backup = back_up_index(node)
    node.start()
    set_producers(node, {"key": producer_key.public_key})
    (block_id,) = node.publish_chain(1)
    node.launcher = (PROGRAM,)
    restart_with_index(node, backup)
    assert read_block(node, block_id).status == 200


def test_index_of_the_previous_release_reverses_no_decision(start_node):
    node = start_node(launcher=(PREVIOUS_PROGRAM,))
    first_id, second_id = node.publish_chain(2)
    node.stop()
    backup = back_up_index(node)
    node.launcher = (PROGRAM,)
    node.start()
    reject_block(node, second_id).get_json()
    restart_with_index(node, backup)
    assert read_block(node, second_id).status == 410

    # The previous release ignores the commit log, so neither history is known to be the later one.
    node.stop()
    restore_index(node, backup)
    node.launcher = (PREVIOUS_PROGRAM,)
    node.start()
    reject_block(node, first_id).get_json()
    node.stop()
    assert "delete blocks/*.commits" in get_start_error(node)
    next(node.directory.glob("blocks/*.commits")).unlink()
    node.launcher = (PROGRAM,)
    node.start()
    assert read_block(node, first_id).status == 410


def test_pruned_node_with_a_checkpoint_keeps_its_state(start_node, producer_key):
    producer = start_node()
    chain = producer.publish_chain(7)
    node = start_node(producer, launcher=(PREVIOUS_PROGRAM,), checkpoint=f"2:{chain[1]}")
    node.wait_for_status(tip_id=chain[-1])
    producer.stop()
    set_head(node, chain[5], chain[4]).get_json()
    reject_block(node, chain[6]).get_json()
    prune_blocks(node, 4).get_json()
    set_producers(node, {"key": producer_key.public_key, "last_height": 9})

    def read_state():
        status = node.get_status()
        keys = ("tip_id", "head_id", "finalized_id", "prune_height", "held_block_count")
        events = [(event["id"], event["event"]) for event in node.read_events(6)]
        statuses = [read_block(node, block_id).status for block_id in chain[2:]]
        return [status[key] for key in keys], events, statuses, node.get_json("/v1/producers")

    expected_state = read_state()
    node.launcher = (PROGRAM,)
    del node.options["checkpoint"]
    for has_index in True, False:
        node.stop(signal.SIGKILL)
        if not has_index:
            delete_index(node)
        node.start()
        assert read_state() == expected_state

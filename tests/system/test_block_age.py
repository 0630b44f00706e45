"""A block's age includes the delays at the producer and at every hop."""

import os
import re
import signal
import time
from pathlib import Path

import pytest

from block_format import CHAIN_ID, encode_list, make_transactions
from blockrelay_client import RelayClient
from node_process import get_program_output, wait_until

DELAY_S = 1
PREVIOUS_PROGRAM = os.environ.get("BLOCKRELAY_PREVIOUS_PROGRAM")


def start_line(start_node, **relay_options):
    producer = start_node()
    relay = start_node(producer, **relay_options)
    leaf = start_node(relay)
    for node, peer_count in ((producer, 1), (relay, 2), (leaf, 1)):
        node.wait_for_status(ready=True, peer_count=peer_count)
    return producer, relay, leaf


def wait_for_summary(node):
    (summary,) = wait_until(lambda: node.get_json("/v1/diagnostics")["blocks"], "the block")
    return summary


def assert_age_has_the_delay(summary, start_time):
    """The publish call began after start_time."""
    held_ms = summary["started_at_monotonic_ms"] + summary["stage_ms"]["held"]
    assert summary["age_ms"] <= held_ms - 1e3 * start_time + 100
    assert summary["age_ms"] - summary["stage_ms"]["held"] > 1e3 * DELAY_S / 2


@pytest.mark.parametrize("has_draft", [False, True])
def test_age_includes_a_slow_upload(start_node, has_draft):
    nodes = start_line(start_node)
    target = f"/v1/blocks?parent={CHAIN_ID}"
    if has_draft:
        client = RelayClient(nodes[0].directory)
        draft_id = client.create_draft(1)
        client.append_to_draft(draft_id, 0, make_transactions(2_000))
        target += f"&draft={draft_id}"

    def generate_body():
        yield encode_list([b"a"])
        time.sleep(DELAY_S)
        yield encode_list([b"b"])

    start_time = time.monotonic()
    nodes[0].send_request("POST", target, generate_body()).get_json(201)
    for hop_count, node in enumerate(nodes):
        summary = wait_for_summary(node)
        assert_age_has_the_delay(summary, start_time)
        assert summary["hop_count"] == hop_count
        assert summary["header_peer"] == (nodes[hop_count - 1].node_id if hop_count else None)


def test_age_includes_a_paused_relay(start_node):
    producer, relay, leaf = start_line(start_node)
    relay.process.send_signal(signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        producer.publish_block(make_transactions(200))
        time.sleep(DELAY_S)
    finally:
        relay.process.send_signal(signal.SIGCONT)
    summary = wait_for_summary(leaf)
    assert_age_has_the_delay(summary, start_time)
    leaf.wait_for_log(f"hop_count=2 header_peer={relay.node_id}")
    metrics = leaf.send_request("GET", "/metrics").body.decode()
    (age_s,) = re.findall(r"^blockrelay_block_age_seconds_sum (.*)", metrics, re.MULTILINE)
    assert 1e3 * float(age_s) == pytest.approx(summary["age_ms"], abs=1)
    assert "over 2 hops" in get_program_output("status", "--data-dir", leaf.directory)


def test_synchronised_block_has_only_this_nodes_share(node, start_node):
    block_id = node.publish_block([b"a"])
    node.publish_block([b"b"], block_id)
    node.stop()
    node.start()
    receiver = start_node(node)
    receiver.wait_for_status(tip_height=2)
    summaries = receiver.get_json("/v1/diagnostics")["blocks"]
    (summary,) = (entry for entry in summaries if entry["block_id"] == block_id)
    assert (summary["hop_count"], summary["header_peer"]) == (None, node.node_id)
    assert summary["age_ms"] == summary["stage_ms"]["held"]


@pytest.mark.skipif(not PREVIOUS_PROGRAM, reason="BLOCKRELAY_PREVIOUS_PROGRAM is not set")
def test_previous_version_relays_the_stream_without_an_age(start_node):
    producer, relay, leaf = start_line(start_node, launcher=(Path(PREVIOUS_PROGRAM),))
    producer.publish_block(make_transactions(200))
    summary = wait_for_summary(leaf)
    assert (summary["origin"], summary["hop_count"]) == ("stream", None)
    assert relay.get_json("/v1/diagnostics")["bans"] == []

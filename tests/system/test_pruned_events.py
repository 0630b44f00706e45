"""A reader gets one `pruned` event for each gap, whether or not it reconnects."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import blockrelay_client as relay
from blockrelay_client import client as client_module
from blockrelay_client.event_stream import parse_events
from ledger_requests import prune_blocks, wait_for_block_files
from node_process import wait_until
from system_call_faults import count_injections, inject_errors


def follow_with_disconnection(node, monkeypatch, event_count, change_log):
    """The first connection ends after event_count events, and change_log runs before the second."""

    def parse_first_response(response):
        monkeypatch.setattr(client_module, "parse_events", parse_events)
        events = parse_events(response)
        yield from (next(events) for _ in range(event_count))
        change_log()

    monkeypatch.setattr(client_module, "parse_events", parse_first_response)
    return relay.RelayClient(node.directory).follow_events()


def read_event_keys(events, event_count):
    events = [next(events) for _ in range(event_count)]
    return [(event.type, event.height or event.below_height) for event in events]


def undo_prune(node):
    node.send_request("POST", "/v1/prune/undo", {"from_height": 0}).get_json()


def test_reconnection_before_the_first_event_reports_a_prune(node, monkeypatch):
    def change_log():
        node.publish_chain(4)
        prune_blocks(node, 4).get_json()

    events = follow_with_disconnection(node, monkeypatch, 0, change_log)
    assert read_event_keys(events, 2) == [("pruned", 4), ("held", 4)]


@pytest.mark.parametrize("event_count", [0, 1])
def test_resumed_replay_still_omits_an_earlier_prune(node, monkeypatch, event_count):
    head_id = node.publish_chain(2)[-1]
    node.publish_block([b"late competitor"])
    node.publish_block([], head_id)
    prune_blocks(node, 2).get_json()
    events = follow_with_disconnection(node, monkeypatch, event_count, node.get_status)
    assert read_event_keys(events, 3) == [("held", 2), ("delivered", 2), ("held", 3)]


def test_prune_after_an_undo_is_reported_to_a_replay(node, monkeypatch):
    head_id = node.publish_chain(2)[-1]
    prune_blocks(node, 3).get_json()

    def change_log():
        undo_prune(node)
        node.publish_block([b"late competitor"])
        prune_blocks(node, 3).get_json()
        node.publish_block([], head_id)

    events = follow_with_disconnection(node, monkeypatch, 0, change_log)
    assert read_event_keys(events, 2) == [("pruned", 3), ("held", 3)]


def test_deleted_delivery_is_reported_after_an_undo(node):
    head_id = node.publish_block([])
    node.publish_block([], head_id)
    held_event = node.read_events(1)[0]
    prune_blocks(node, 2).get_json()
    wait_for_block_files(node, 1)
    undo_prune(node)
    (event,) = node.read_events(1, last_event_id=held_event["id"])
    assert (event["event"], event.get("below_height")) == ("pruned", 2)


def test_status_reflects_a_pruned_event(node):
    block_ids = node.publish_chain(2)
    event_id = node.read_events(1)[0]["id"]
    # A checkpoint runs after its commit is visible, and each commit repeats a failed checkpoint.
    path, injection = node.directory / "index.sqlite", "error=EIO:delay_enter=500000"
    with inject_errors(node, path, "fsync,fdatasync", injection), ThreadPoolExecutor(1) as executor:
        while count_injections(node) == 0:
            block_ids.append(node.publish_block([], block_ids[-1]))
        future = executor.submit(prune_blocks, node, 2)
        wait_until(
            lambda: node.read_events(1, last_event_id=event_id)[0]["event"] == "pruned",
            "a pruned event",
        )
        assert node.get_status()["prune_height"] == 2
        assert future.result().status == 200


@pytest.mark.parametrize("text", ["1", "1-", "a-1", "1-1-1"])
def test_malformed_replay_start_is_refused(node, text):
    with node.open_response(
        "GET", "/v1/events", headers={"Blockrelay-Replay-Start": text}
    ) as response:
        assert response.status == 400

"""The durable event log."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from block_format import CHAIN_ID
from ledger_requests import archive_block, prune_blocks


def list_event_keys(events):
    return [(event["event"], event["block_id"]) for event in events]


def list_expected_keys(block_ids):
    return [(name, block_id) for block_id in block_ids for name in ("held", "delivered")]


def test_stream_replays_then_follows(node):
    block_ids = node.publish_chain(2)
    with node.follow_events() as stream:
        events = [next(stream) for _ in range(4)]
        block_ids += node.publish_chain(1, block_ids[-1])
        events += [next(stream) for _ in range(2)]
    assert list_event_keys(events) == list_expected_keys(block_ids)
    assert [event["height"] for event in events] == [1, 1, 2, 2, 3, 3]
    assert [event["parent_id"] for event in events[::2]] == [CHAIN_ID, *block_ids[:2]]
    assert len({event["id"] for event in events}) == 6
    assert node.read_events(4, query="?from_height=2") == events[2:]


def test_stream_resumes_after_a_crash(node):
    block_ids = node.publish_chain(2)
    events = node.read_events(3)
    node.stop(signal.SIGKILL)
    node.start()
    block_ids += node.publish_chain(1, block_ids[-1])
    events += node.read_events(3, last_event_id=events[-1]["id"])
    assert list_event_keys(events) == list_expected_keys(block_ids)
    assert node.read_events(6) == events


def test_event_id_after_a_restored_backup_is_gone(node, tmp_path):
    parent_id = node.publish_block([])
    node.stop()
    shutil.copytree(node.directory, tmp_path / "backup")
    node.start()
    node.publish_block([b"lost"], parent_id)
    events = node.read_events(4)
    node.stop()
    shutil.rmtree(node.directory)
    (tmp_path / "backup").rename(node.directory)
    node.start()
    block_id = node.publish_block([b"replacement"], parent_id)
    for event_id in events[3]["id"], "malformed":
        response = node.send_request("GET", "/v1/events", headers={"Last-Event-ID": event_id})
        assert event_id in response.get_error_message(410)
    assert node.read_events(1, last_event_id=events[1]["id"])[0]["block_id"] == block_id


def test_reconnecting_reader_sees_each_event_once_and_after_its_state(node):
    events = []
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(node.publish_chain, 60)
        while len(events) < 120:
            events += node.read_events(1, last_event_id=events[-1]["id"] if events else None)
            block = node.get_json(f"/v1/blocks/{events[-1]['block_id']}")
            assert block["delivered"] or events[-1]["event"] == "held"
    assert list_event_keys(events) == list_expected_keys(publisher.result())


def test_closed_streams_release_their_connections(node):
    block_id = node.publish_block([])
    for _ in range(300):
        assert node.read_events(1)[0]["block_id"] == block_id


def test_idle_stream_carries_a_comment(node):
    with node.open_response("GET", "/v1/events") as response:
        assert response.readline().startswith(b":")


def test_resuming_reader_is_told_of_a_prune_once(node):
    node.publish_chain(6)
    events = node.read_events(12)
    assert prune_blocks(node, 5).status == 200
    pruned, *later_events = node.read_events(4, last_event_id=events[1]["id"])
    assert (pruned["event"], pruned["below_height"]) == ("pruned", 5)
    assert pruned["id"] not in [event["id"] for event in events]
    assert later_events == events[8:11]
    node.stop(signal.SIGKILL)
    node.start()
    for options in [
        {"last_event_id": pruned["id"]},
        {"last_event_id": events[7]["id"]},
        {"last_event_id": events[1]["id"], "query": "?from_height=5"},
        {},
    ]:
        assert node.read_events(4, **options) == events[8:]


def test_pruned_event_covers_a_late_delivery_after_an_undo(start_node):
    producer = start_node()
    parent_id, child_id = producer.publish_chain(2)
    import_request = archive_block(producer, parent_id)
    assert prune_blocks(producer, 2).status == 200
    node = start_node(producer)
    (held_event,) = node.read_events(1)
    producer.stop()
    assert node.send_request(*import_request).status == 201
    node.publish_block([b"competitor"], CHAIN_ID)
    assert prune_blocks(node, 3).status == 200
    node.send_request("POST", "/v1/prune/undo", {"from_height": 1}).get_json()
    node.publish_block([], child_id)
    (event,) = node.read_events(1, last_event_id=held_event["id"], query="?from_height=2")
    assert (event["event"], event.get("below_height")) == ("pruned", 3)


def test_pruned_event_takes_the_position_of_a_late_competitor(node):
    block_ids = node.publish_chain(2)
    node.publish_block([b"late competitor"])
    node.publish_block([], block_ids[-1])
    events = node.read_events(8)
    assert prune_blocks(node, 2).status == 200
    resumed_events = node.read_events(4, last_event_id=events[1]["id"])
    assert resumed_events.pop(2)["event"] == "pruned"
    assert resumed_events == [*events[2:4], events[6]]
    assert node.read_events(4) == events[2:4] + events[6:]

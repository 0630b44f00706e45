"""Blocks that have left the node's memory, and a data directory of an earlier format."""

import hashlib
import json

from disk_faults import install_fixture
from node_process import REPOSITORY

FORMAT_1_DIRECTORY = REPOSITORY / "tests/storage/format-1"
# Exceeds the engine's working set.
BLOCK_COUNT = 300


def test_old_blocks_are_read_extended_and_served(start_node):
    producer = start_node()
    first_id = producer.publish_block([b"first"])
    block_ids = producer.publish_chain(BLOCK_COUNT, first_id)
    receiver = start_node(producer)
    receiver.wait_for_status(tip_id=block_ids[-1], held_block_count=BLOCK_COUNT + 1, ready=True)

    fork_id = receiver.publish_block([b"fork"], first_id)
    producer.wait_for_transactions(fork_id)
    blocks = producer.get_json("/v1/blocks?height=2")["blocks"]
    assert [(block["block_id"], block["delivered"]) for block in blocks] == [
        (block_ids[0], True),
        (fork_id, True),
    ]
    transaction_list = producer.wait_for_transactions(block_ids[0])
    repetition = receiver.send_request("POST", f"/v1/blocks?parent={first_id}", transaction_list)
    assert repetition.get_json(200)["block_id"] == block_ids[0]


def test_format_1_directory_gives_the_same_answers(node):
    expected = json.loads((FORMAT_1_DIRECTORY / "expected.json").read_text())
    for event in expected["events"]:
        event["extra"] = expected["responses"][f"/v1/blocks/{event['block_id']}"]["body"]["extra"]
    install_fixture(node, 1)
    for _ in range(2):
        node.stop()
        node.start()
        assert expected["status"].items() <= node.get_status().items()
        assert node.read_events(len(expected["events"])) == expected["events"]
        for target, response in expected["responses"].items():
            added_fields = {"pending_ids": []} if "?height=" in target else {}
            body = node.send_request("GET", target).get_json(response["status"])
            assert body == response["body"] | added_fields
        for block_id, list_sha256 in expected["list_sha256"].items():
            assert hashlib.sha256(node.wait_for_transactions(block_id)).hexdigest() == list_sha256

    producers = {"producers": [{"key": node.options["producer"]}]}
    node.send_request("PUT", "/v1/producers", producers).get_json()
    block_id = node.publish_block([b"new"], expected["status"]["tip_id"])
    events = node.read_events(2, last_event_id=expected["events"][-1]["id"])
    assert [event["block_id"] for event in events] == [block_id] * 2

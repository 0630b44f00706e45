"""Side blocks and retired producers can neither fill a disk nor hide the chain."""

import pytest

from block_format import CHAIN_ID
from ledger_requests import set_head
from node_process import get_program_output, wait_until

SMALL_LIMIT = {"max_producer_burst_bytes": 4_000_000, "max_producer_bytes_per_s": 1}


def publish_megabyte(producer, parent_id, tag=0):
    if parent_id != CHAIN_ID:
        producer.wait_for_transactions(parent_id)
    return producer.publish_block([bytes([tag]) * 1_000_000], parent_id)


def wait_for_warning_kinds(node, *expected_kinds):
    def has_kinds():
        return tuple(item["kind"] for item in node.get_status()["warnings"]) == expected_kinds

    wait_until(has_kinds, f"the warnings {expected_kinds}")


def test_lost_side_blocks_of_the_only_holder_hide_no_intact_block(start_node):
    holder = start_node()
    lost_ids = {holder.publish_block([b"%d" % index]) for index in range(520)}
    chain = holder.publish_chain(5)
    holder.stop()
    paths = [path for path in (holder.directory / "blocks").rglob("*") if path.is_file()]
    lost_paths = [path for path in paths if any(block_id in path.name for block_id in lost_ids)]
    assert len(lost_paths) == len(lost_ids)
    for path in lost_paths:
        path.unlink()
    holder.start()
    start_node(holder).wait_for_status(tip_id=chain[-1])


def test_retired_producer_stores_only_its_burst(start_node, producer_key):
    producer = start_node()
    node = start_node(producer, **SMALL_LIMIT)
    node.wait_for_status(ready=True, tip_id=producer.publish_chain(3)[-1])
    producers = {"producers": [{"key": producer_key.public_key, "last_height": 1}]}
    node.send_request("PUT", "/v1/producers", producers).get_json()
    wait_for_warning_kinds(node, "revoked_producer")

    for index in range(7):
        publish_megabyte(producer, CHAIN_ID, index)
        node.wait_for_status(held_block_count=3 + min(index + 1, 4))
    node.wait_for_status(held_block_count=3 + 4, delayed_block_count=3, ready=True)
    wait_for_warning_kinds(node, "storage_budget", "revoked_producer")
    for block in node.get_json("/v1/side-blocks")["blocks"]:
        node.send_request("POST", f"/v1/blocks/{block['block_id']}/reject").get_json()
    node.wait_for_status(held_block_count=3 + 3, delayed_block_count=0)
    wait_for_warning_kinds(node, "revoked_producer")


def test_healed_partition_delivers_the_longer_branch(start_node):
    node, producer = start_node(), start_node()
    node.publish_chain(8)
    tip_id = CHAIN_ID
    for _ in range(10):
        tip_id = publish_megabyte(producer, tip_id)
    node.send_request("POST", "/v1/peers", {"address": producer.address})
    node.wait_for_status(tip_id=tip_id, ready=True, warnings=[])


@pytest.mark.parametrize("limit", [SMALL_LIMIT, {}])
def test_producer_beyond_its_limit_cannot_stop_another_producers_chain(
    start_node, producer_key, tmp_path, limit
):
    faulty_key = get_program_output("keygen", "--output", tmp_path / "faulty.key")
    keys = {"producer": [producer_key.public_key, faulty_key]}
    faulty = start_node(producer_key=tmp_path / "faulty.key", **keys)
    correct = start_node(faulty, **keys)
    node = start_node(correct, **keys, **limit)
    node.wait_for_status(ready=True)
    tip_id = CHAIN_ID
    for _ in range(4):
        node.wait_for_status(tip_id=(tip_id := publish_megabyte(faulty, tip_id)))
    head_id = correct.publish_block([])
    node.wait_for_transactions(head_id)
    assert set_head(node, head_id).status == 200

    winner_id = [publish_megabyte(faulty, head_id, tag) for tag in (1, 2)][-1]
    correct.wait_for_transactions(winner_id)
    node.wait_for_status(tip_id=correct.publish_chain(8, winner_id)[-1])


def test_blocks_on_the_tip_are_limited_too(start_node):
    producer = start_node()
    node = start_node(producer, **SMALL_LIMIT)
    node.wait_for_status(ready=True)
    tip_id = CHAIN_ID
    for height in range(1, 9):
        tip_id = publish_megabyte(producer, tip_id)
        node.wait_for_status(tip_height=min(height, 4))
    node.wait_for_status(tip_height=4, delayed_block_count=4, ready=False)
    assert "max_producer_bytes_per_s" in node.get_status()["not_ready_reason"]

"""Side blocks and retired producers can neither fill a disk nor hide the chain."""

from node_process import wait_until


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


def test_retired_producer_stores_only_max_side_bytes(start_node, producer_key):
    producer = start_node()
    node = start_node(producer, max_side_bytes=4_500_000)
    node.wait_for_status(tip_id=producer.publish_chain(3)[-1])
    producers = {"producers": [{"key": producer_key.public_key, "last_height": 1}]}
    node.send_request("PUT", "/v1/producers", producers).get_json()
    wait_for_warning_kinds(node, "revoked_producer")

    for index in range(7):
        producer.publish_block([bytes([index]) * 1_000_000])
    node.wait_for_status(held_block_count=3 + 4, delayed_block_count=3, ready=True)
    wait_for_warning_kinds(node, "storage_budget", "revoked_producer")
    for block in node.get_json("/v1/side-blocks")["blocks"]:
        node.send_request("POST", f"/v1/blocks/{block['block_id']}/reject").get_json()
    node.wait_for_status(held_block_count=3 + 3, delayed_block_count=0)
    wait_for_warning_kinds(node, "revoked_producer")

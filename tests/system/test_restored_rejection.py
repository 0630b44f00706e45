"""A restored index loses the decisions that would delete a block file, and keeps the others."""

from blockrelay_client import RelayClient
from disk_faults import back_up_index, restore_index
from fault_record.decision_states import build_model
from ledger_requests import wait_for_block_files


def test_restored_rejection_deletes_no_block_above_a_pruned_range(start_node):
    peer = start_node()
    node = start_node(peer)
    client = RelayClient(node.directory)
    (rejected_id,) = peer.publish_chain(1)
    node.wait_for_status(tip_height=1)
    client.reject_block(rejected_id)
    node.stop()
    backup = back_up_index(node)
    node.start()
    client.undo_rejection(rejected_id)
    tip_id = peer.publish_chain(4, rejected_id)[-1]
    node.wait_for_status(tip_id=tip_id)
    client.prune_blocks(5)
    wait_for_block_files(node, 1)
    node.stop()
    restore_index(node, backup)
    node.start()
    node.wait_for_status(peer_count=1, ready=True)
    assert node.send_request("GET", f"/v1/blocks/{rejected_id}").status != 410
    assert node.send_request("GET", f"/v1/blocks/{tip_id}").status == 200


def test_record_checker_keeps_the_decisions_that_no_block_file_contradicts():
    blocks = {
        "root": dict(height=0, parent_id=None),
        "parent": dict(height=1, parent_id="root"),
        "side": dict(height=1, parent_id="root"),
        "child": dict(height=2, parent_id="parent"),
    }
    decisions = [("reject", "parent"), ("reject", "side"), ("prune", 3)]
    entries = [
        *(dict(kind="decision", status=200, action=name, value=value) for name, value in decisions),
        dict(kind="backup"),
        dict(kind="generation", generation=1, cause="index_restore"),
        dict(kind="files", generation=1, cause="index_restore", previous_ids=["child"]),
    ]
    records = [
        dict(node="n0", generation=0, start=index, end=index) | entry
        for index, entry in enumerate(entries)
    ]
    nodes = {"n0": dict(retain_count=0)}
    model = build_model(dict(blocks=blocks, nodes=nodes, links=[], records=records))
    assert {
        (state["rejected_ids"], state["min_prune"], state["max_prune"])
        for state in model.states["n0", 1]
    } == {(frozenset({"side"}), 2, 2)}

"""Head, finality, rejection, pruning and import, through the API and the commands."""

import json
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from block_format import encode_list
from disk_faults import recover_storage
from ledger_requests import (
    archive_block,
    prune_blocks,
    read_block,
    reject_block,
    set_head,
    undo_rejection,
    wait_for_block_files,
)
from node_process import get_program_output, run_program

UNKNOWN_ID = "12" * 32


def restart_node(node):
    node.stop(signal.SIGKILL)
    node.start()


def run_command(node, command, *arguments, stdin=b""):
    return get_program_output(command, "--data-dir", node.directory, *arguments, stdin=stdin)


def get_command_error(node, command, *arguments, status=1):
    result = run_program(command, "--data-dir", node.directory, *arguments, expected_status=status)
    return result.stderr.decode()


def test_head_selects_the_tip_and_survives_a_crash(node):
    node.publish_chain(4)
    assert [node.get_status()[key] for key in ("head_id", "finalized_height")] == [None, 0]
    first_id = node.publish_block([b"accepted"])
    second_id = node.publish_block([], first_id)
    expected = {"head_id": first_id, "finalized_id": first_id, "finalized_height": 1}
    expected |= {"head_height": 1, "tip_id": second_id, "tip_height": 2}
    for _ in range(2):
        assert set_head(node, first_id.upper(), first_id).get_json() == expected
        restart_node(node)
        assert expected.items() <= node.get_status().items()
    assert set_head(node, second_id).get_json()["finalized_id"] == first_id


def test_conflicting_decisions_change_nothing(node):
    chain = node.publish_chain(4)
    fork_id = node.publish_block([b"fork"], chain[0])
    assert set_head(node, chain[2], chain[1]).status == 200
    status = node.get_status()
    for response in [
        set_head(node, UNKNOWN_ID),
        set_head(node, chain[2], UNKNOWN_ID),
        set_head(node, chain[2], chain[3]),
        set_head(node, chain[2], chain[0]),
        set_head(node, fork_id),
        reject_block(node, chain[2]),
        reject_block(node, chain[0]),
        prune_blocks(node, 3),
        node.send_request("POST", f"/v1/blocks?parent={chain[0]}", encode_list([b"late"])),
    ]:
        assert response.get_error_message(409)
    assert UNKNOWN_ID in reject_block(node, UNKNOWN_ID).get_error_message(404)
    assert "finalized_id=5" in set_head(node, chain[2], 5).get_error_message(400)
    assert "head_id" in node.send_request("PUT", "/v1/head", {}).get_error_message(400)
    assert node.get_status() == status
    assert node.send_request(*archive_block(node, chain[0])).status == 200


def test_late_header_below_finality_is_counted_without_a_ban(start_node):
    producer = start_node()
    node = start_node(producer)
    block_id = producer.publish_block([])
    node.wait_for_status(tip_id=block_id)
    assert set_head(node, block_id, block_id).status == 200
    late_id = producer.publish_block([b"late"])
    node.wait_for_status(tip_id=producer.publish_block([], block_id), ready=True)
    diagnostics = node.get_json("/v1/diagnostics")
    assert sum(diagnostics["refusals"].values()) > 0 and diagnostics["bans"] == []
    assert read_block(node, late_id).status == 404


def test_rejection_deletes_a_branch_until_it_is_undone(start_node):
    producer = start_node()
    node = start_node(producer)
    chain = producer.publish_chain(4)
    node.wait_for_status(tip_id=chain[3])
    events = node.read_events(8)
    for _ in range(2):
        assert reject_block(node, chain[1]).get_json()["tip_id"] == chain[0]
        for block_id in chain[1:]:
            assert read_block(node, block_id).get_json(410)["error"]["code"] == "block_rejected"
        assert node.get_json("/v1/blocks?height=3") == {"blocks": [], "pending_ids": []}
        wait_for_block_files(node, 1)
        restart_node(node)
        node.wait_for_status(ready=True, tip_id=chain[0])
    assert node.send_request(*archive_block(producer, chain[1])).status == 409
    chain.append(producer.publish_block([], chain[-1]))
    for _ in range(2):
        assert undo_rejection(node, chain[1]).get_json()["rejected"] is False
    node.wait_for_status(tip_id=chain[-1])
    for block_id in chain:
        assert node.wait_for_transactions(block_id) == producer.wait_for_transactions(block_id)
    replayed_events = node.read_events(10)
    assert replayed_events[:8] == events
    assert {event["block_id"] for event in replayed_events[8:]} == {chain[-1]}


def test_orphans_at_a_huge_height_can_be_listed_and_reclaimed(start_node):
    producer = start_node(checkpoint=f"{2**62}:{UNKNOWN_ID}")
    node = start_node(producer)
    main_id = node.publish_block([])
    orphan_ids = producer.publish_chain(3, UNKNOWN_ID)
    node.wait_for_status(missing_block_count=3, held_block_count=1)
    assert {read_block(node, block_id).status for block_id in orphan_ids} == {503}
    # Only a recovery holds a block without its parent's header, if it finds that block's file.
    node.stop()
    for block_id in orphan_ids:
        shutil.copy(producer.directory / f"blocks/{block_id}.block", node.directory / "blocks")
    recover_storage(node)
    node.start()
    node.wait_for_status(held_block_count=4)
    listed_blocks = json.loads(run_command(node, "side-blocks", "--json"))["blocks"]
    assert {block["block_id"] for block in listed_blocks} == set(orphan_ids)
    assert str(2**62 + 1) in run_command(node, "side-blocks")
    assert main_id in run_command(node, "reject", orphan_ids[0])
    wait_for_block_files(node, 1)
    assert node.get_json("/v1/side-blocks") == {"blocks": [], "next_cursor": None}


def test_retention_follows_finality_and_not_the_tip(start_node):
    node = start_node(retain_height_count=2)
    chain = node.publish_chain(9)
    assert set_head(node, chain[6]).status == 200
    assert node.get_status()["prune_height"] == 0
    assert set_head(node, chain[6], chain[4]).status == 200
    node.wait_for_status(prune_height=3, held_block_count=7)
    assert [read_block(node, block_id).status for block_id in chain[1:3]] == [410, 200]


def test_prune_command_follows_finality_and_not_the_tip(node):
    chain = node.publish_chain(9)
    assert "finalized" in get_command_error(node, "prune", "--retain-height-count", "2")
    assert "--below-height" in get_command_error(node, "prune", status=2)
    assert chain[4] in run_command(node, "set-head", chain[6], "--finalized", chain[4])
    for arguments, expected_height in [
        (["--retain-height-count", "100"], 0),
        (["--retain-height-count", "2"], 3),
        (["--below-height", "5"], 5),
    ]:
        output = run_command(node, "prune", "--json", *arguments)
        assert json.loads(output) == {"prune_height": expected_height}
    assert "HTTP 409" in get_command_error(node, "prune", "--below-height", "6")


def test_publish_calls_that_race_a_prune_get_true_answers(start_node):
    node = start_node()
    peer = start_node(node)
    is_finished = threading.Event()

    def prune_repeatedly():
        while not is_finished.is_set():
            assert prune_blocks(node, node.get_status()["tip_height"] + 1).status == 200

    def publish_on_tip(index):
        target = f"/v1/blocks?parent={node.get_status()['tip_id']}&extra={index:04x}"
        return node.send_request("POST", target, encode_list([bytes(20_000)]))

    with ThreadPoolExecutor(5) as executor:
        pruner = executor.submit(prune_repeatedly)
        try:
            responses = list(executor.map(publish_on_tip, range(400)))
        finally:
            is_finished.set()
        pruner.result()
    assert [response.body for response in responses if response.status not in (201, 409)] == []
    tip_height = node.get_status()["tip_height"]
    for height in range(1, tip_height + 2):
        for block in peer.list_held_blocks(height):
            assert responses[int(block["extra"], 16)].status == 201
    assert prune_blocks(node, tip_height + 1).status == 200
    wait_for_block_files(node, 0)


def test_exported_blocks_are_imported_and_relayed_on_another_network(start_node, tmp_path):
    source = start_node()
    chain = source.publish_chain(3)
    chain.append(source.publish_block([], chain[-1]))
    paths = [tmp_path / f"{block_id}.block" for block_id in chain]
    for block_id, path in zip(chain, paths, strict=True):
        assert block_id in run_command(source, "get-block", block_id, "--export", path)
    importer = start_node(producer_key=None)
    receiver = start_node(importer)
    assert run_command(importer, "import", paths[1], paths[0]).split() == chain[:2]
    archive = b"".join(path.read_bytes() for path in paths)
    assert run_command(importer, "import", "-", stdin=archive).split() == chain
    for block_id in chain:
        assert receiver.wait_for_transactions(block_id) == source.wait_for_transactions(block_id)


def test_import_names_a_malformed_file(start_node, tmp_path):
    source, node = start_node(), start_node()
    path = tmp_path / "archive.block"
    run_command(source, "get-block", source.publish_block([b"abc"]), "--export", path)
    archive = path.read_bytes()
    for contents, expected_text in [
        (b"", "get-block --export"),
        (encode_list([b"a transaction list without a header"]), "get-block --export"),
        (archive[:100], "truncated"),
        (archive[:-1], "truncated"),
        (archive[:-1] + b"x", "transaction_root"),
    ]:
        path.write_bytes(contents)
        error = get_command_error(node, "import", path)
        assert expected_text in error and str(path) in error
    assert node.get_status()["held_block_count"] == 0

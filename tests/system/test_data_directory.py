"""Data directories of earlier versions, a long prune, and an early write."""

import contextlib
import hashlib
import json
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from block_format import encode_list, make_transactions
from disk_faults import delete_index, edit_index, get_start_error, install_fixture
from node_process import REPOSITORY, wait_until
from test_full_disk import mount_file_system

FORMAT_2_DIRECTORY = REPOSITORY / "tests/storage/format-2"


def assert_contains(actual, expected):
    """An object of a later version may have additional fields."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_contains(actual[key], value)
    elif isinstance(expected, list):
        for actual_item, expected_item in zip(actual, expected, strict=True):
            assert_contains(actual_item, expected_item)
    else:
        assert actual == expected


@pytest.mark.parametrize("format_version", [2, 3, 4])
def test_old_directory_keeps_every_block_event_id_and_decision(node, format_version):
    fixture_directory = REPOSITORY / f"tests/storage/format-{format_version}"
    expected = json.loads((fixture_directory / "expected.json").read_text())
    install_fixture(node, format_version)
    for start_count in range(3):
        node.stop()
        if start_count == 2:
            delete_index(node)
        node.start()
        assert not [*node.directory.glob("producer-limits"), *node.directory.glob("blocks/*.undo")]
        assert_contains(node.get_status(), expected["status"])
        assert_contains(node.read_events(len(expected["events"])), expected["events"])
        for target, response in expected["responses"].items():
            body = node.send_request("GET", target).get_json(response["status"])
            assert_contains(body, response["body"])
        for block_id, list_sha256 in expected["list_sha256"].items():
            assert hashlib.sha256(node.wait_for_transactions(block_id)).hexdigest() == list_sha256

    tip, competitor = node.get_json("/v1/blocks?height=4")["blocks"]
    node.send_request("POST", f"/v1/blocks/{tip['block_id']}/reject").get_json()
    assert node.get_status()["tip_id"] == competitor["block_id"]


@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_upgrade_counts_the_blocks_of_an_unfinished_prune_once(node, format_version):
    """Format 3 stands for a directory whose counts an earlier upgrade has left too low."""
    install_fixture(node, format_version)
    with edit_index(node.directory) as index:
        index.execute("UPDATE pruning SET below_height = 4")
        if format_version > 1:
            index.execute(
                "UPDATE totals SET held_count = held_count - (SELECT count(*) FROM blocks"
                " WHERE signed_header IS NOT NULL AND height < 4)"
            )
    file_count = len(list(node.directory.glob("blocks/*.block")))
    node.start()
    node.send_request("POST", "/v1/prune", {"below_height": 4}).get_json()
    remaining_count = len(list(node.directory.glob("blocks/*.block")))
    assert node.get_status()["held_block_count"] == remaining_count < file_count


def test_upgrade_with_a_checkpoint_starts_on_a_full_disk(node, tmp_path):
    install_fixture(node, 2)
    expected = json.loads((FORMAT_2_DIRECTORY / "expected.json").read_text())
    checkpoint = bytes([2]) + bytes.fromhex(expected["events"][0]["parent_id"])
    with edit_index(node.directory) as index:
        index.execute("REPLACE INTO records VALUES ('checkpoint', ?)", [checkpoint])
    (node.directory / "reserved-space").write_bytes(bytes(512 << 10))
    original_directory = node.directory
    with mount_file_system(tmp_path, "tmpfs") as mount_path, contextlib.ExitStack() as cleanup:
        cleanup.callback(node.stop)
        # Some of these sizes suffice for the conversion, but not for the next commit.
        for free_bytes in range(0, 160 << 10, 8 << 10):
            node.directory = shutil.copytree(original_directory, mount_path / "node")
            filler_bytes = shutil.disk_usage(mount_path).free - free_bytes
            (node.directory / "filler").write_bytes(bytes(filler_bytes))
            node.start()
            assert_contains(node.get_status(), expected["status"])
            node.stop()
            shutil.rmtree(node.directory)


def test_upgrade_refuses_blocks_that_are_unmounted_or_have_another_owner(node, tmp_path):
    install_fixture(node, 4)
    (node.directory / "blocks-mount").write_text("/mnt")
    assert "mount it, or delete" in get_start_error(node)
    block_directory = node.directory / "blocks"
    block_directory.symlink_to(block_directory.rename(tmp_path / "disk"))
    (block_directory / "owner").write_text(str(node.directory.resolve()))
    copy_directory = shutil.copytree(node.directory, tmp_path / "copy", symlinks=True)
    assert "in use by the data directory" in get_start_error(node, copy_directory)
    node.start()
    assert node.get_status()["held_block_count"] == 3
    node.stop()
    assert "in use by the data directory" in get_start_error(node, copy_directory)


@pytest.mark.parametrize("is_index_restored", [False, True])
def test_upgrade_removes_files_of_deleted_blocks_unless_the_index_was_restored(
    node, is_index_restored
):
    install_fixture(node, 4)
    with edit_index(node.directory) as index:
        rows = index.execute(
            "SELECT block_id FROM block_rows WHERE signed_header IS NULL OR flags & 4"
        )
        paths = [node.directory / f"blocks/{block_id.hex()}.block" for (block_id,) in rows]
        if is_index_restored:
            index.execute(
                "UPDATE records SET value = '0123456789abcdef ' WHERE name = 'generations'"
            )
    for path in paths:
        path.touch()  # A power loss has reverted the removal.
    node.start()
    assert [path.exists() for path in paths] == [is_index_restored] * 3


def add_prunable_blocks(directory, block_count):
    """Adds invalid blocks at height 3 to a format 2 index. A prune reads no header or file."""
    block_ids = [hashlib.sha256(b"%d" % index).digest() for index in range(block_count)]
    with edit_index(directory) as index:
        index.executemany(
            "INSERT INTO blocks VALUES (?1, ?2, ?2, 3, 2, NULL, 0, zeroblob(250))",
            enumerate(block_ids, start=100),
        )
        index.execute(
            "UPDATE totals SET event_sequence = 100 + ?1, held_count = held_count + ?1",
            [block_count],
        )
        index.execute("DELETE FROM records WHERE name = 'producers'")
    paths = [directory / f"blocks/{block_id.hex()}.block" for block_id in block_ids]
    for path in paths:
        path.touch()
    return paths


def test_block_is_saved_during_a_long_prune(node):
    install_fixture(node, 2)
    paths = add_prunable_blocks(node.directory, 20_000)
    node.start()
    tip_id = node.get_status()["tip_id"]
    with ThreadPoolExecutor() as executor:
        prune = executor.submit(node.send_request, "POST", "/v1/prune", {"below_height": 4})
        wait_until(lambda: not paths[0].exists(), "the start of the prune")
        node.publish_block([b"new"], tip_id)
        assert paths[-1].exists()
        prune.result().get_json()
    assert not any(path.exists() for path in paths)


def test_block_with_an_early_write_is_served_after_a_restart(start_node):
    producer = start_node()
    receiver = start_node(producer)
    receiver.wait_for_status(peer_count=1, ready=True)
    pooled_transactions = make_transactions(15_000)
    receiver.add_transactions(pooled_transactions)
    lists = {}

    def publish_streamed_block():
        """A block on a new link may be fetched instead, and then has no early write."""
        transactions = list(pooled_transactions)
        transactions[::20] = make_transactions(750, seed=len(lists) + 1)
        block_id = producer.publish_block(transactions, producer.get_status()["tip_id"])
        lists[block_id] = encode_list(transactions)
        receiver.wait_for_transactions(block_id)
        contents = (receiver.directory / f"blocks/{block_id}.block").read_bytes()
        return contents.startswith(b"blockrelay/block/v2")

    wait_until(publish_streamed_block, "a block file with extents")
    producer.stop()
    receiver.stop(signal.SIGKILL)
    receiver.start()
    for node in (receiver, start_node(receiver)):
        for block_id, transaction_list in lists.items():
            assert node.wait_for_transactions(block_id) == transaction_list

"""Revocations and rejections that coincide with a failed write or a replaced index."""

import contextlib
import shutil
import signal
import subprocess

from block_format import encode_list
from disk_faults import (
    back_up_index,
    back_up_running_node,
    delete_index,
    edit_index,
    get_commit_log,
    install_fixture,
    recover_storage,
    restart_with_index,
)
from ledger_requests import read_block, reject_block
from node_process import PROGRAM, TIMEOUT_S, run_program, wait_until
from test_full_disk import fill_disk, mount_file_system
from test_producer_limits import OTHER_KEY, set_producers
from test_start_up_recovery import get_block_path


def test_revocation_after_a_rebuild_survives_an_index_restore(node, producer_key):
    set_producers(node, {"key": producer_key.public_key}, {"key": OTHER_KEY})
    backup = back_up_running_node(node)
    node.stop()
    delete_index(node)
    node.start()
    set_producers(node, {"key": producer_key.public_key})
    expected_producers = node.get_json("/v1/producers")
    restart_with_index(node, backup)
    assert node.get_json("/v1/producers") == expected_producers


def test_uncommitted_block_of_a_revoked_key_is_not_held_at_start(node, start_node):
    producer = start_node()
    (block_id,) = producer.publish_chain(1)
    producer.stop()
    set_producers(node, {"key": OTHER_KEY})
    node.stop()
    # A crash between the write and the commit leaves this file.
    shutil.copy(get_block_path(producer, block_id), get_block_path(node, block_id))
    node.start()
    assert read_block(node, block_id).status == 404


def test_snapshot_of_the_index_from_before_an_admission_loses_no_block(node, producer_key):
    set_producers(node, {"key": OTHER_KEY})
    node.process.send_signal(signal.SIGSTOP)
    backup = back_up_index(node)
    node.process.send_signal(signal.SIGCONT)
    set_producers(node, {"key": producer_key.public_key})
    (block_id,) = node.publish_chain(1)
    restart_with_index(node, backup)
    assert read_block(node, block_id).status == 200


def test_restore_of_the_former_node_key_and_index_loses_no_block(node, producer_key):
    set_producers(node, {"key": OTHER_KEY})
    node.stop()
    backup = back_up_index(node)
    key_path = node.directory / "node.key"
    former_key_path = key_path.rename(node.directory / "former.key")
    run_program("init", "--new-node-key", "--data-dir", node.directory)
    node.start()
    set_producers(node, {"key": producer_key.public_key})
    (block_id,) = node.publish_chain(1)
    former_key_path.rename(key_path)
    restart_with_index(node, backup)
    assert read_block(node, block_id).status == 200


def test_start_without_the_memory_for_an_unindexed_block_loses_nothing(node, producer_key):
    set_producers(node, {"key": OTHER_KEY})
    set_producers(node, {"key": producer_key.public_key})
    block_id = node.publish_block([bytes([index]) * (4 << 20) for index in range(16)])
    node.stop()
    get_commit_log(node).unlink()
    delete_index(node)
    recover_storage(node)
    addresses = ["--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0"]
    options = ["--data-dir", node.directory, "--chain", node.options["chain"], *addresses]
    command = ["prlimit", f"--data={48 << 20}", PROGRAM, "run", *options]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, check=False)
    assert result.returncode == 1
    assert f"too low to verify blocks/{block_id}.block" in result.stderr.decode()
    node.start()
    assert read_block(node, block_id).status == 200


def test_unfinished_rejection_during_a_downgrade_survives_the_upgrade(node):
    install_fixture(node, 4)
    with edit_index(node.directory) as index:
        # Version 0.4.0 has committed a rejection in an earlier index, and has not deleted the file.
        index.execute("DELETE FROM records WHERE name = 'generations'")
        sequence, block_id = index.execute(
            "SELECT held_sequence, block_id FROM stored_blocks WHERE flags = 1"
        ).fetchone()
        index.execute("UPDATE marks SET flags = 11 WHERE held_sequence = ?", [sequence])
    assert get_block_path(node, block_id.hex()).exists()
    node.start()
    assert read_block(node, block_id.hex()).status == 410


def test_uncommitted_child_of_a_rejected_block_is_not_relayed(node, start_node, tmp_path):
    receiver = start_node(node)
    receiver.stop()
    block_directory = (receiver.directory / "blocks").rename(tmp_path / "blocks")
    with mount_file_system(tmp_path, "tmpfs") as mount_path, contextlib.ExitStack() as cleanup:
        cleanup.callback(receiver.stop)
        receiver.directory = shutil.copytree(receiver.directory, mount_path / "receiver")
        (receiver.directory / "blocks").symlink_to(block_directory)
        receiver.start()
        parent_id = node.publish_block([b"side"])
        (tip_id,) = node.publish_chain(1)
        receiver.wait_for_transactions(parent_id)
        fill_disk(mount_path)

        def publish_and_check_failure():
            nonlocal tip_id
            has_failure = "storage_failure" in str(receiver.get_status()["warnings"])
            for _ in range(20):
                target = f"/v1/blocks?parent={tip_id}&extra={'00' * 512}"
                response = node.send_request("POST", target, encode_list([b"main"]))
                tip_id = response.get_json(201)["block_id"]
            return has_failure

        wait_until(publish_and_check_failure, "a failed commit", timeout_s=60)
        (child_id,) = node.publish_chain(1, parent_id)
        wait_until(get_block_path(receiver, child_id).exists, "the file of the child")
        node.stop()
        reject_block(receiver, parent_id).get_json()
        peer = start_node(receiver)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: read_block(peer, child_id).status == 200, "a relay", timeout_s=5)
        assert read_block(peer, child_id).status == 404


def test_revocation_changes_no_name_in_the_block_directory(node):
    """The sync of a large directory can be slow."""
    expected_paths = set(node.directory.glob("blocks/*"))
    set_producers(node, {"key": OTHER_KEY})
    assert set(node.directory.glob("blocks/*")) == expected_paths

"""A block directory that is a link or a mount."""

import contextlib
import os
import shutil
import subprocess
import tempfile

import pytest

from block_format import CHAIN_ID, encode_list
from disk_faults import delete_index, get_start_error, recover_storage
from ledger_requests import prune_blocks
from node_process import run_program, wait_until
from test_full_disk import run_or_skip


@contextlib.contextmanager
def mount_block_directory(node, *arguments, is_new=True):
    if os.geteuid() != 0:
        pytest.skip("mounting is impossible: it requires root")
    if is_new:
        empty_directory(node.directory / "blocks")
        delete_index(node)
    run_or_skip("mount", *arguments, node.directory / "blocks")
    try:
        node.start()
        yield
    finally:
        node.stop()
        subprocess.run(["umount", "--lazy", node.directory / "blocks"], check=True)


def empty_directory(path):
    for file_path in path.iterdir():
        file_path.unlink()


def test_copy_cannot_use_the_linked_blocks_of_its_original(node, tmp_path):
    node.stop()
    directory, copy_directory = node.directory, tmp_path / "copy"
    (directory / "blocks").symlink_to((directory / "blocks").rename(tmp_path / "disk"))
    node.start()
    block_id = node.publish_chain(1)[0]
    node.stop()
    shutil.copytree(directory, copy_directory, symlinks=True)
    node.start()
    assert "in use by another process" in get_start_error(node, copy_directory)
    node.stop()
    assert "in use by the data directory" in get_start_error(node, copy_directory)

    # A backup with the blocks, a restore and a move all start.
    backup_directory = tmp_path / "backup"
    subprocess.run(["cp", "-aL", directory, backup_directory], check=True)
    shutil.rmtree(directory)
    for prepare_directory in (
        lambda: copy_directory.rename(directory),
        lambda: backup_directory,
        lambda: directory.rename(tmp_path / "moved"),
    ):
        node.directory = prepare_directory()
        node.start()
        node.wait_for_transactions(block_id)
        node.stop()


def test_copy_that_starts_first_cannot_take_the_linked_blocks(node, tmp_path):
    (block_id,) = node.publish_chain(1)
    node.stop()
    directory = node.directory
    (directory / "blocks").symlink_to((directory / "blocks").rename(tmp_path / "disk"))
    copy_directory = shutil.copytree(directory, tmp_path / "copy", symlinks=True)
    assert "in use by the data directory" in get_start_error(node, copy_directory)
    result = run_program("wipe", "--data-dir", copy_directory, expected_status=1)
    assert b"in use by the data directory" in result.stderr
    node.start()
    node.wait_for_transactions(block_id)


def test_start_is_refused_while_the_block_directory_is_unmounted(node, tmp_path):
    node.stop()
    disk_directory = tmp_path / "disk"
    disk_directory.mkdir()
    with mount_block_directory(node, "--bind", disk_directory):
        block_id = node.publish_chain(1)[0]
    assert "mount it" in get_start_error(node, node.directory)
    # systemd's ReadWritePaths makes the underlying directory a mount point too.
    block_directory = node.directory / "blocks"
    run_or_skip("mount", "--bind", block_directory, block_directory)
    try:
        assert "mount it" in get_start_error(node, node.directory)
    finally:
        subprocess.run(["umount", "--lazy", block_directory], check=True)
    with mount_block_directory(node, "--bind", disk_directory, is_new=False):
        node.wait_for_transactions(block_id)

    empty_directory(disk_directory)
    with mount_block_directory(node, "--bind", disk_directory):
        node.publish_chain(1)
    recover_storage(node)
    node.start()


def test_wipe_may_remove_a_link_to_another_file_system(node):
    node.stop()
    link_path = node.directory / "blocks"
    shutil.rmtree(link_path)
    delete_index(node)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as disk_directory:
        link_path.symlink_to(disk_directory)
        node.start()
        node.publish_chain(1)
        node.stop()
    link_path.unlink()
    assert "mount it" in get_start_error(node, node.directory)
    shutil.rmtree(link_path)
    delete_index(node)
    node.start()
    node.wait_for_transactions(node.publish_chain(1)[0])


def test_one_free_inode_is_enough_for_a_save(node):
    node.stop()
    with mount_block_directory(node, "-t", "tmpfs", "-o", "nr_inodes=20", "none"):
        block_ids = [CHAIN_ID]

        def publish_child():
            target = f"/v1/blocks?parent={block_ids[-1]}"
            return node.send_request("POST", target, encode_list([b"block"]))

        while (response := publish_child()).status == 201:
            block_ids.append(response.get_json(201)["block_id"])
        assert b"No space left" in response.body
        prune_blocks(node, 2).get_json()
        wait_until(lambda: publish_child().status < 300, "a successful publish", timeout_s=20)

"""An unprivileged node on real file systems that have no free space."""

import contextlib
import errno
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

import node_process
from block_format import CHAIN_ID, encode_list
from node_process import LISTEN_HOST, NodeProcess, get_program_output, wait_until

# The size of each image in MiB, and the command that formats it.
FORMATS = {
    "ext4": (32, "mkfs.ext4 -q -b 4096 -m 0"),
    "ext4_root_reserve": (64, "mkfs.ext4 -q -b 4096 -m 5"),
    "xfs": (300, "mkfs.xfs -q"),
    "xfs_16k_sectors": (512, "mkfs.xfs -q -b size=16384 -s size=16384"),
    "btrfs": (120, "mkfs.btrfs -q"),
}
TRANSACTIONS = [bytes(1_500_000)]


def run_or_skip(*command):
    if not shutil.which(command[0]):
        pytest.skip(f"mounting is impossible: {command[0]} is not installed")
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        pytest.skip(f"mounting is impossible: {command[0]}: {result.stderr.strip()}")
    return result.stdout.strip()


@contextlib.contextmanager
def mount_file_system(directory, name, sector_bytes=512):
    mount_path = directory / "mount"
    mount_path.mkdir()
    with contextlib.ExitStack() as cleanup:
        if name == "tmpfs":
            run_or_skip("mount", "-t", "tmpfs", "-o", "size=32m", "none", mount_path)
        else:
            size_mib, format_command = FORMATS[name]
            image_path = directory / "image"
            with image_path.open("wb") as image:
                image.truncate(size_mib << 20)
            device = run_or_skip(
                "losetup", "--find", "--show", f"--sector-size={sector_bytes}", image_path
            )
            cleanup.callback(subprocess.run, ["losetup", "--detach", device], check=True)
            run_or_skip(*format_command.split(), device)
            run_or_skip("mount", device, mount_path)
        cleanup.callback(subprocess.run, ["umount", "--lazy", mount_path], check=True)
        mount_path.chmod(0o777)
        yield mount_path


def fill_disk(mount_path):
    """Runs as root, so it also takes the space that ext4 reserves for root."""
    descriptor = os.open(mount_path / "filler", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    with contextlib.suppress(OSError):
        while True:
            os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, 1 << 20)
    # A sync can release space that the file system has reserved for metadata.
    for _ in range(3):
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            while True:
                os.write(descriptor, bytes(4096))
        subprocess.run(["sync", "--file-system", mount_path], check=True)
    os.close(descriptor)


class UnprivilegedNode(NodeProcess):
    def restart_on_same_addresses(self, stop_signal, while_stopped):
        """Unlike start, removes no file, which would free space."""
        command = list(self.process.args)
        command[command.index("--api-listen") + 1] = self.api_address
        self.stop(stop_signal)
        while_stopped()
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stderr=log)
        wait_until(self.is_live, "node restart")

    def is_live(self):
        assert self.process.poll() is None, self.read_log()
        with contextlib.suppress(ConnectionError):
            return self.send_request("GET", "/livez").status == 200
        return False

    def publish_large_chain(self, block_count):
        block_ids = [CHAIN_ID]
        for _ in range(block_count):
            block_ids.append(self.publish_block(TRANSACTIONS, block_ids[-1]))
        return block_ids[1:]


@pytest.fixture
def public_directory(monkeypatch):
    """A directory for the user nobody, as whom every program of the test runs."""
    if os.geteuid() != 0:
        pytest.skip("mounting is impossible: it requires root")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        shutil.chown(directory, "nobody")
        program = shutil.copy(node_process.PROGRAM, directory)
        wrapper = directory / "run-as-nobody"
        wrapper.write_text(
            f'#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups {program} "$@"\n'
        )
        wrapper.chmod(0o755)
        monkeypatch.setattr(node_process, "PROGRAM", wrapper)
        yield directory


@contextlib.contextmanager
def run_node(directory, data_directory, blocks_directory=None):
    key_path = directory / "producer.key"
    public_key = get_program_output("keygen", "--output", key_path)
    options = {"producer": public_key, "producer_key": key_path, "no_discovery": True}
    # A restart reuses the TCP port. On 127.0.0.1, another test process could bind it first.
    options["api_listen"] = f"{LISTEN_HOST}:0"
    node = UnprivilegedNode(data_directory, options)
    node.log_path = directory / "node.log"
    if blocks_directory:
        (data_directory / "blocks").symlink_to(blocks_directory)
    try:
        node.start()
        yield node
    finally:
        node.stop()


@pytest.mark.parametrize("stop_signal", [None, signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("file_system", ["ext4", "ext4_root_reserve", "xfs", "btrfs", "tmpfs"])
def test_restart_rejection_and_prune_on_a_full_disk(public_directory, file_system, stop_signal):
    with (
        mount_file_system(public_directory, file_system) as mount_path,
        run_node(public_directory, mount_path / "node") as node,
    ):
        block_ids = node.publish_large_chain(8)
        fill_disk(mount_path)
        target = f"/v1/blocks?parent={block_ids[6]}&extra=01"
        response = node.send_request("POST", target, encode_list(TRANSACTIONS))
        assert response.status >= 500
        assert b"No space left" in response.body
        if stop_signal:
            node.restart_on_same_addresses(stop_signal, lambda: fill_disk(mount_path))
        assert node.wait_for_transactions(block_ids[0]) == encode_list(TRANSACTIONS)

        node.send_request("POST", "/v1/prune", {"below_height": 1}).get_json()
        head = {"head_id": block_ids[6], "finalized_id": block_ids[6]}
        node.send_request("PUT", "/v1/head", head).get_json()
        node.send_request("POST", f"/v1/blocks/{block_ids[7]}/reject").get_json()
        node.send_request("POST", "/v1/prune", {"below_height": 7}).get_json()
        stored_ids = {path.stem for path in node.directory.glob("blocks/*.block")}
        assert stored_ids.intersection(block_ids) == {block_ids[6]}
        wait_until(
            lambda: node.send_request("POST", target, encode_list(TRANSACTIONS)).status < 300,
            "a successful publish request",
        )


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_restarts_on_btrfs_after_another_program_took_the_reserve(public_directory, stop_signal):
    with (
        mount_file_system(public_directory, "btrfs") as mount_path,
        run_node(public_directory, mount_path / "node") as node,
    ):
        block_ids = node.publish_large_chain(8)
        # As an upgrade or a decision on a full disk does.
        (node.directory / "reserved-space").unlink()
        for block_id in block_ids[:3]:
            node.restart_on_same_addresses(stop_signal, lambda: fill_disk(mount_path))
            assert node.wait_for_transactions(block_id) == encode_list(TRANSACTIONS)
            node.send_request("PUT", "/v1/head", {"head_id": block_id}).get_json()
            addresses = json.loads((node.directory / "addresses.json").read_text())
            assert addresses["pid"] == node.process.pid
        node.send_request("POST", "/v1/prune", {"below_height": 3}).get_json()


def test_restarts_on_a_full_btrfs_with_compression(public_directory):
    with mount_file_system(public_directory, "btrfs") as mount_path:
        run_or_skip("chattr", "+c", mount_path)
        with run_node(public_directory, mount_path / "node") as node:
            node.publish_chain(6)
            (node.directory / "reserved-space").unlink()
            for height in (2, 3):
                node.restart_on_same_addresses(signal.SIGKILL, lambda: fill_disk(mount_path))
                node.send_request("POST", "/v1/prune", {"below_height": height}).get_json()


def test_available_bytes_follow_a_linked_blocks_directory(public_directory):
    with (
        mount_file_system(public_directory, "tmpfs") as mount_path,
        run_node(public_directory, public_directory / "node", mount_path) as node,
    ):
        node.publish_large_chain(2)
        fill_disk(mount_path)
        assert b"\nblockrelay_disk_available_bytes 0\n" in node.send_request("GET", "/metrics").body


def test_blocks_are_saved_on_a_device_with_16_kib_sectors(public_directory):
    with (
        mount_file_system(public_directory, "xfs_16k_sectors", sector_bytes=16384) as mount_path,
        run_node(public_directory, mount_path / "node") as node,
    ):
        block_ids = node.publish_large_chain(2)
        node.stop(signal.SIGKILL)
        node.start()
        assert node.wait_for_transactions(block_ids[0]) == encode_list(TRANSACTIONS)

"""The files that get-block writes."""

import os
import subprocess
import tempfile

from block_format import encode_list
from node_process import PROGRAM, TIMEOUT_S


def write_block(node, output_path, **options):
    block_id = node.publish_block([b"a"])
    command = [PROGRAM, "get-block", "--data-dir", node.directory, block_id]
    subprocess.run([*command, "--output", output_path], check=True, timeout=TIMEOUT_S, **options)


def test_output_to_a_descriptor_reaches_its_open_file(node):
    with tempfile.NamedTemporaryFile() as file:
        write_block(node, f"/dev/fd/{file.fileno()}", pass_fds=[file.fileno()])
        assert file.read() == encode_list([b"a"])


def test_output_keeps_the_owner_of_a_file_with_the_longest_name(node, tmp_path):
    path = tmp_path / ("x" * 255)
    path.touch()
    expected_owner = os.geteuid() or 12345
    os.chown(path, expected_owner, -1)
    write_block(node, path)
    assert (path.read_bytes(), path.stat().st_uid) == (encode_list([b"a"]), expected_owner)


def test_output_replaces_a_file_with_an_unmapped_group(node, tmp_path):
    """As in a rootless container, the namespace maps only the caller's IDs."""
    block_id = node.publish_block([b"a"])
    path = tmp_path / "output"
    path.touch()
    os.chown(path, -1, os.getegid() or 12345)
    command = ["unshare", "-Ur", PROGRAM, "get-block", "--data-dir", node.directory, block_id]
    result = subprocess.run([*command, "--output", path], capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    assert path.read_bytes() == encode_list([b"a"])

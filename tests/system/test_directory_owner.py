"""Root's commands on the data directory of an unprivileged service."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from node_process import NodeProcess, run_program

SERVICE_ID = 12345

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's owner requires root")


@pytest.fixture
def service_node():
    """A stopped node whose directory belonged to SERVICE_ID before root ran `init`."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name) / "node"
        directory.parent.chmod(0o755)
        directory.mkdir(0o700)
        os.chown(directory, SERVICE_ID, SERVICE_ID)
        node = NodeProcess(directory, {"no_discovery": True})
        yield node
        node.stop()


def list_owners(directory):
    return {(path.stat().st_uid, path.stat().st_gid) for path in directory.rglob("*")}


def test_root_creates_files_as_the_directory_owner(service_node):
    service_node.start()
    service_node.stop()
    assert list_owners(service_node.directory) == {(SERVICE_ID, SERVICE_ID)}


def test_node_of_root_runs_in_the_directory_of_another_user(service_node):
    for path in service_node.directory.iterdir():
        os.chown(path, 0, 0)
    service_node.start()
    service_node.stop()
    assert list_owners(service_node.directory) == {(0, 0)}


@pytest.mark.parametrize("name", ["api.token", "blocks", "index.sqlite"])
def test_error_for_a_file_of_root_has_a_working_remedy(service_node, name):
    service_node.start()
    service_node.stop()
    os.chown(service_node.directory / name, 0, 0)
    result = run_program("init", "--data-dir", service_node.directory, expected_status=1)
    subprocess.run(re.search("`(chown .*)`", result.stderr.decode())[1].split(), check=True)
    service_node.start()

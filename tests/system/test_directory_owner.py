"""Root's commands on the data directory of an unprivileged service."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from node_process import PROGRAM, TIMEOUT_S, NodeProcess, get_program_output, run_program

SERVICE_ID = 12345

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's owner requires root")


@pytest.fixture
def service_node():
    """A node of SERVICE_ID that has never run."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        user_options = f"--reuid={SERVICE_ID}", f"--regid={SERVICE_ID}", "--clear-groups"
        launcher = ("setpriv", *user_options, shutil.copy(PROGRAM, name))
        node = NodeProcess(Path(name) / "node", {"no_discovery": True}, launcher)
        for path in node.directory, *node.directory.iterdir():
            os.chown(path, SERVICE_ID, SERVICE_ID)
        yield node
        node.stop()


@pytest.mark.parametrize("command", ["init", "run"])
def test_root_creates_no_file_in_the_node_of_another_user(service_node, command):
    directory = service_node.directory
    if command == "init":
        assert get_program_output("init", "--data-dir", directory) == service_node.node_id
        (directory / "node.key").unlink()
    options = ["--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0"] if command == "run" else []
    result = run_program(command, "--data-dir", directory, *options, expected_status=1)
    assert f"sudo -u '#{SERVICE_ID}'" in result.stderr.decode()
    assert {path.stat().st_uid for path in directory.rglob("*")} == {SERVICE_ID}


@pytest.mark.parametrize("key_owner", [0, SERVICE_ID])
def test_node_of_root_runs_in_the_directory_of_another_user(node, key_owner):
    block_id = node.publish_block([])
    node.stop()
    os.chown(node.directory, SERVICE_ID, SERVICE_ID)
    os.chown(node.directory / "stream.key", key_owner, key_owner)
    (node.directory / "node.key").unlink()
    run_program("init", "--new-node-key", "--data-dir", node.directory)
    node.start()
    assert node.get_status()["tip_id"] == block_id


def run_as_service(node, command):
    options = ["--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0"] if command == "run" else []
    arguments = [*node.launcher, command, "--data-dir", node.directory, *options]
    return subprocess.run(arguments, capture_output=True, text=True, check=False, timeout=TIMEOUT_S)


@pytest.mark.parametrize(
    ("command", "name"),
    [("init", "node.key"), ("run", "api.token"), ("run", "blocks"), ("run", "index.sqlite")],
)
def test_error_for_a_file_of_root_names_its_owner(service_node, command, name):
    service_node.start()
    service_node.stop()
    os.chown(service_node.directory / name, 0, 0)
    result = run_as_service(service_node, command)
    assert result.returncode == 1
    assert f"{name}: Permission denied; it belongs to uid=0" in result.stderr


def test_init_of_a_package_upgrade_succeeds_on_a_node_that_root_runs(service_node):
    service_node.start()
    service_node.stop()
    for name in "api.token", "blocks", "index.sqlite":
        os.chown(service_node.directory / name, 0, 0)
    result = run_as_service(service_node, "init")
    assert (result.returncode, result.stdout.strip()) == (0, service_node.node_id), result.stderr


@pytest.mark.parametrize("patterns", [["config.toml"], ["*.key", "*.token"]], ids=str)
def test_init_by_root_creates_no_file_of_root(service_node, patterns):
    directory = service_node.directory
    service_node.start()
    service_node.stop()
    for pattern in patterns:
        for path in directory.glob(pattern):
            path.unlink()
    subprocess.run([PROGRAM, "init", "--data-dir", directory], check=False, capture_output=True)
    assert [path.name for path in directory.iterdir() if path.stat().st_uid != SERVICE_ID] == []

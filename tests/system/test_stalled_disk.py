"""A disk that makes no progress, and one that a producer is filling."""

import contextlib
import subprocess

import pytest

from block_format import CHAIN_ID
from node_process import NodeProcess, wait_until
from test_full_disk import mount_file_system


@pytest.fixture
def start_mounted_node(node, producer_key, tmp_path):
    """Returns a function that starts a peer of node on a file system of 32 MiB."""
    with contextlib.ExitStack() as cleanup:

        def start_process(file_system, **options):
            mount_path = cleanup.enter_context(mount_file_system(tmp_path, file_system))
            options |= {"peer": node.address, "producer": producer_key.public_key}
            process = NodeProcess(mount_path / "node", options | {"no_discovery": True})
            process.log_path = tmp_path / "mounted.log"
            cleanup.callback(process.stop)
            process.start()
            process.wait_for_status(ready=True)
            return process

        yield start_process


def test_frozen_file_system_is_reported_until_it_thaws(node, start_mounted_node):
    receiver = start_mounted_node("ext4")
    subprocess.run(["fsfreeze", "--freeze", receiver.directory.parent], check=True)
    try:
        tip_id = node.publish_chain(30)[-1]
        receiver.wait_for_log("has not returned")
        assert "frozen" in receiver.send_request("GET", "/readyz").get_error_message(503)
        assert receiver.get_status()["warnings"][0]["kind"] == "storage_failure"
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", receiver.directory.parent], check=True)
    receiver.wait_for_status(tip_id=tip_id, ready=True, warnings=[])


def test_burst_on_the_tip_ends_before_the_disk_is_full(node, start_mounted_node):
    receiver = start_mounted_node("tmpfs", max_producer_bytes_per_s=1)
    tip_id = CHAIN_ID

    def is_tip_settled():
        status = receiver.get_status()
        return status["tip_id"] == tip_id or status["warnings"]

    while not receiver.get_status()["warnings"]:
        tip_id = node.publish_block([bytes(500_000)], tip_id)
        wait_until(is_tip_settled, "the delivery or delay of the tip")
    assert [item["kind"] for item in receiver.get_status()["warnings"]] == ["storage_budget"]
    assert 1 << 20 < receiver.get_json("/v1/diagnostics")["disk_available_bytes"] < 4 << 20

"""A disk that returns no error and makes no progress."""

import subprocess

from node_process import NodeProcess
from test_full_disk import mount_file_system


def test_frozen_file_system_is_reported_until_it_thaws(start_node, producer_key, tmp_path):
    producer = start_node()
    options = {"peer": producer.address, "producer": producer_key.public_key, "no_discovery": True}
    with mount_file_system(tmp_path, "ext4") as mount_path:
        node = NodeProcess(mount_path / "node", options)
        node.log_path = tmp_path / "frozen.log"
        node.start()
        try:
            node.wait_for_status(ready=True)
            subprocess.run(["fsfreeze", "--freeze", mount_path], check=True)
            try:
                tip_id = producer.publish_chain(30)[-1]
                node.wait_for_log("has not returned")
                assert "frozen" in node.send_request("GET", "/readyz").get_error_message(503)
                assert node.get_status()["warnings"][0]["kind"] == "storage_failure"
            finally:
                subprocess.run(["fsfreeze", "--unfreeze", mount_path], check=True)
            node.wait_for_status(tip_id=tip_id, ready=True, warnings=[])
        finally:
            node.stop()

"""Readiness while the disk rate delays a peer's chain."""

import time

from block_format import CHAIN_ID
from node_process import wait_until


def test_node_behind_a_delayed_backlog_is_not_ready(node, start_node):
    block_ids = [CHAIN_ID]
    for index in range(600):
        block_ids.append(node.publish_block([str(index).encode()], block_ids[-1]))
    limits = {"max_producer_bytes_per_s": 1_200_000, "max_producer_burst_bytes": 2_000_000}
    receiver = start_node(**limits)
    leaf = start_node(receiver, **limits)
    leaf.wait_for_status(ready=True)
    time.sleep(3)  # Ends the exemption of the first catch-up from the disk rate.
    receiver.send_request("POST", "/v1/peers", {"address": node.address})
    wait_until(lambda: receiver.get_status()["delayed_block_count"], "a delayed block")
    for _ in range(40):
        assert not receiver.get_status()["ready"]
        assert receiver.send_request("GET", f"/v1/blocks/{block_ids[550]}").status == 503
        time.sleep(0.1)

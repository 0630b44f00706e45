"""Readiness while the disk rate delays a peer's chain."""

import time

import pytest

from block_format import CHAIN_ID
from node_process import wait_until


@pytest.mark.xfail(reason="journal/bug-ready-during-delayed-backlog.md")
def test_node_behind_a_delayed_backlog_is_not_ready(node, start_node):
    tip_id = CHAIN_ID
    for index in range(600):
        tip_id = node.publish_block([str(index).encode()], tip_id)
    limits = {"max_producer_bytes_per_s": 1_200_000, "max_producer_burst_bytes": 2_000_000}
    receiver = start_node(**limits)
    leaf = start_node(receiver, **limits)
    leaf.wait_for_status(ready=True)
    time.sleep(3)  # Ends the exemption of the first catch-up from the disk rate.
    receiver.send_request("POST", "/v1/peers", {"address": node.address})
    wait_until(lambda: receiver.get_status()["delayed_block_count"], "a delayed block")
    time.sleep(5)  # The documented time to detect a stall.
    for _ in range(40):
        assert not receiver.get_status()["ready"]
        time.sleep(0.1)

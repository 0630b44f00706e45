"""The rejection of a waiting block leaves its ancestors charged to its producer."""

from ledger_requests import prune_blocks, reject_block
from node_process import get_program_output


def test_charged_producer_survives_a_restart_after_a_rejection(start_node, producer_key, tmp_path):
    key_path = tmp_path / "charged.key"
    keys = [producer_key.public_key, get_program_output("keygen", "--output", key_path)]
    # It refuses the blocks of charged_node, whose headers would renew the charge.
    limited = start_node()
    charged_node = start_node(limited, producer=keys, producer_key=key_path)
    node = start_node(
        charged_node, producer=keys, max_producer_bytes_per_s=1, max_producer_burst_bytes=1_000_000
    )
    node.wait_for_status(ready=True)
    base_id = limited.publish_block([bytes(1_200_000)])
    node.wait_for_status(tip_id=base_id)
    delayed_id = limited.publish_block([bytes(200_000)], base_id)
    node.wait_for_status(delayed_block_count=1)
    # The maintenance run that logs this warning also saves the charge.
    node.wait_for_log("kind=storage_budget")
    node.stop()
    charged_node.wait_for_status(tip_id=delayed_id)
    (block_id,) = charged_node.publish_chain(1, delayed_id)
    # The prune keeps the gap open until the restart.
    prune_blocks(charged_node, 3).get_json()
    node.start()
    node.wait_for_status(undelivered_block_count=1)
    (child_id,) = charged_node.publish_chain(1, block_id)
    node.wait_for_status(undelivered_block_count=2)
    reject_block(node, child_id).get_json()
    node.stop()
    charged_node.stop()
    node.options["peer"] = [limited.address]
    node.start()
    node.wait_for_status(peer_count=1)
    node.wait_for_status(tip_id=block_id)

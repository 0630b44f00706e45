"""The remedy that the storage rate limit warning names."""

from block_format import CHAIN_ID
from node_process import run_program, wait_until


def test_revocation_and_rejection_end_the_warning(node, start_node, producer_key):
    receiver = start_node(node, max_producer_bytes_per_s=1, max_producer_burst_bytes=1_000_000)
    receiver.wait_for_status(ready=True)
    chain = [CHAIN_ID]

    def is_tip_settled():
        status = receiver.get_status()
        return status["tip_id"] == chain[-1] or status["warnings"]

    while not (warnings := receiver.get_status()["warnings"]):
        chain.append(node.publish_block([bytes(200_000)], chain[-1]))
        wait_until(is_tip_settled, "the delivery or delay of the tip")
    assert "last_height in PUT /v1/producers" in warnings[0]["message"]
    assert "reject the lowest invalid block that is held" in warnings[0]["message"]
    body = {"producers": [{"key": producer_key.public_key, "last_height": 1}]}
    receiver.send_request("PUT", "/v1/producers", body).get_json()
    receiver.wait_for_status(delayed_block_count=0)
    run_program("reject", "--data-dir", receiver.directory, chain[2])
    receiver.wait_for_status(tip_id=chain[1], held_block_count=1)
    assert "storage_budget" not in [item["kind"] for item in receiver.get_status()["warnings"]]

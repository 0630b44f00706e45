"""A node that is behind keeps what it needs to catch up."""

from block_format import make_transactions
from node_process import get_program_output, wait_until


def test_full_pool_keeps_the_transactions_of_a_missing_block(start_node, producer_key, tmp_path):
    other_key_path = tmp_path / "other.key"
    both_keys = [producer_key.public_key, get_program_output("keygen", "--output", other_key_path)]
    first_producer = start_node(producer=both_keys, producer_key=other_key_path)
    producer = start_node(first_producer, producer=both_keys)
    # It refuses the first block. Its pool has space for four blocks.
    node = start_node(producer, max_pool_bytes=1_250_000)
    node.wait_for_status(ready=True)

    missing_transactions = make_transactions(1_000)
    node.add_transactions(missing_transactions)
    block_id = first_producer.publish_block(missing_transactions)
    producer.wait_for_status(tip_id=block_id)
    for held_count in range(1, 9):
        transactions = make_transactions(1_000, seed=held_count)
        node.add_transactions(transactions)
        block_id = producer.publish_block(transactions, block_id)
        node.wait_for_status(held_block_count=held_count)
        wait_until(lambda: node.get_status()["pool_transaction_count"] <= 3_000, "an eviction")
    assert node.add_transactions(missing_transactions)["added_count"] == 0

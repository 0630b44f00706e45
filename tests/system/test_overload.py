"""A node that is behind keeps what it needs to catch up."""

import subprocess

import pytest

from block_format import make_transactions
from ledger_requests import prune_blocks
from node_process import BIN_DIRECTORY, wait_until


def test_full_pool_keeps_the_transactions_of_a_missing_block(start_node):
    producer = start_node()
    missing_transactions = make_transactions(1_000)
    block_id = producer.publish_block(missing_transactions)
    assert prune_blocks(producer, 2).status == 200
    # It gets only the header of the first block. Its pool has space for four blocks.
    node = start_node(producer, max_pool_bytes=1_250_000)
    node.wait_for_status(ready=True)

    node.add_transactions(missing_transactions)
    for held_count in range(1, 9):
        transactions = make_transactions(1_000, seed=held_count)
        node.add_transactions(transactions)
        block_id = producer.publish_block(transactions, block_id)
        node.wait_for_status(held_block_count=held_count)
        wait_until(lambda: node.get_status()["pool_transaction_count"] <= 3_000, "an eviction")
    assert node.add_transactions(missing_transactions)["added_count"] == 0


@pytest.mark.parametrize("seed", [12006, 13024])
def test_burst_during_faults_on_slow_links_is_delivered_within_15_s(tmp_path, seed):
    command = [BIN_DIRECTORY / "blockrelay-testnet", "simulate-random", "--seed-count", "1"]
    command += ["--first-seed", str(seed), "--output-dir", tmp_path]
    subprocess.run(command, check=True, timeout=600)

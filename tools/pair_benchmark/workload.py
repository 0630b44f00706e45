"""A block and the pools that lack a part of it."""

import random
from dataclasses import dataclass

from benchmark_api import make_transactions
from blockrelay_client import encode_transaction_list

TRANSACTIONS_PER_MB = 150_000 / 32
POOL_REQUEST_TRANSACTION_COUNT = 100_000


@dataclass(frozen=True)
class Workload:
    """The fields are request bodies, so that no encoding is timed."""

    block: bytes
    pool_parts: list[bytes]


def create_workload(block_mb: float, miss_fraction: float, seed: int) -> Workload:
    """The pool has the known transactions and a block's worth of others, in a random order."""
    generator = random.Random(seed)
    count = max(1, round(block_mb * TRANSACTIONS_PER_MB))
    transactions = make_transactions(generator, count)
    pool = generator.sample(transactions, count - round(miss_fraction * count))
    pool += make_transactions(generator, count)
    generator.shuffle(pool)
    return Workload(
        encode_transaction_list(transactions),
        [
            encode_transaction_list(pool[index : index + POOL_REQUEST_TRANSACTION_COUNT])
            for index in range(0, len(pool), POOL_REQUEST_TRANSACTION_COUNT)
        ],
    )

"""The request bodies of one block on one machine. Every machine derives them from the seed."""

import hashlib
import random
import struct
from dataclasses import dataclass

from benchmark_api import make_transactions
from blockrelay_client import encode_transaction_list

HANDLE_ENTRY_PREFIX = struct.Struct("<QI")
UNRELATED_TRANSACTION_COUNT = 150_000


@dataclass(frozen=True)
class BlockRequests:
    pool_body: bytes
    missing_bytes: int
    # These are set only on the producer.
    publish_body: bytes = b""
    list_sha256: str = ""
    list_bytes: int = 0


def create_unrelated_list(seed: int) -> bytes:
    generator = random.Random(f"{seed} unrelated")
    return encode_transaction_list(make_transactions(generator, UNRELATED_TRANSACTION_COUNT))


def create_block_requests(
    *,
    seed: int,
    height: int,
    node_index: int,
    transaction_count: int,
    miss_fraction: float,
    is_producer: bool,
    uses_handles: bool,
) -> BlockRequests:
    """As in the testnet, all receivers share half of the misses, and the producer half of those.

    Each pool has its own random order.
    """
    generator = random.Random(f"{seed} {height}")
    transactions = make_transactions(generator, transaction_count)
    shared_fraction = miss_fraction / (4 if is_producer else 2)
    indexes = [index for index in range(transaction_count) if generator.random() >= shared_fraction]
    generator.seed(f"{seed} {height} {node_index}")
    generator.shuffle(indexes)
    if not is_producer:
        del indexes[round((1 - miss_fraction) * transaction_count) :]
    pool = [transactions[index] for index in indexes]
    missing_bytes = sum(map(len, transactions)) - sum(map(len, pool))

    first_handle = height << 32
    if uses_handles:
        pool_body = b"".join(
            HANDLE_ENTRY_PREFIX.pack(handle, len(transaction)) + transaction
            for handle, transaction in enumerate(pool, first_handle)
        )
    else:
        pool_body = encode_transaction_list(pool)
    if not is_producer:
        return BlockRequests(pool_body, missing_bytes)

    publish_body = whole_list = encode_transaction_list(transactions)
    if uses_handles:
        handles = [0] * transaction_count
        for handle, index in enumerate(indexes, first_handle):
            handles[index] = handle
        others = (item for item, handle in zip(transactions, handles, strict=True) if not handle)
        publish_body = struct.pack(f"<I{transaction_count}Q", transaction_count, *handles)
        publish_body += encode_transaction_list(others)
    list_sha256 = hashlib.sha256(whole_list).hexdigest()
    return BlockRequests(pool_body, missing_bytes, publish_body, list_sha256, len(whole_list))

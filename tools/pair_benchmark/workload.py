"""A block and the pools that lack a part of it."""

import random
import struct
from dataclasses import dataclass

from benchmark_api import make_transactions
from blockrelay_client import encode_transaction_list
from separate_machines.workload import HANDLE_ENTRY_PREFIX

POOL_REQUEST_BYTES = 20_000_000


@dataclass(frozen=True)
class BlockShape:
    block_mb: float
    transaction_bytes: int
    miss_fraction: float
    unrelated_factor: float
    handles: bool
    seed: int


@dataclass(frozen=True)
class Workload:
    """The fields are request bodies, so that no encoding is timed."""

    block: bytes
    publish_body: bytes
    pool_parts: list[bytes]
    uses_handles: bool


def encode_pool_part(entries: list[tuple[int, bytes]], uses_handles: bool) -> bytes:
    if not uses_handles:
        return encode_transaction_list(transaction for _, transaction in entries)
    return b"".join(HANDLE_ENTRY_PREFIX.pack(handle, len(item)) + item for handle, item in entries)


def create_workload(shape: BlockShape) -> Workload:
    """The pool has the known transactions and the unrelated ones in a random order."""
    generator = random.Random(shape.seed)
    count = max(1, round(1e6 * shape.block_mb / shape.transaction_bytes))
    total_count = count + round(shape.unrelated_factor * count)
    entries = list(enumerate(make_transactions(generator, total_count, shape.transaction_bytes), 1))
    missing = set(generator.sample(range(1, count + 1), round(shape.miss_fraction * count)))
    publish_body = block = encode_transaction_list(item for _, item in entries[:count])
    if shape.handles:
        handles = (0 if handle in missing else handle for handle, _ in entries[:count])
        publish_body = struct.pack(f"<I{count}Q", count, *handles)
        publish_body += encode_transaction_list(
            entries[handle - 1][1] for handle in sorted(missing)
        )
    pool = [entry for entry in entries if entry[0] not in missing]
    generator.shuffle(pool)
    step = max(1, POOL_REQUEST_BYTES // shape.transaction_bytes)
    parts = [pool[index : index + step] for index in range(0, len(pool), step)]
    pool_parts = [encode_pool_part(part, shape.handles) for part in parts]
    return Workload(block, publish_body, pool_parts, shape.handles)

"""Composes large blocks from prepared chunks, because Python cannot hash them at a node's rate."""

import itertools
import math
import os
import random
from array import array
from collections import deque
from dataclasses import dataclass
from functools import cached_property
from hashlib import sha256

from blockrelay_client import encode_transaction_list
from history_checker.block_format import Commitment, compute_merkle_root

from .handles import encode_handles, encode_pool_entries

# A power of two, so that a chunk's root is a node of its block's Merkle tree.
CHUNK_LENGTH = 8192
MEAN_TRANSACTION_BYTES = 213.5
# A receiver's pool lacks one slice of each chunk, which is 5% of the transactions.
SLICE_COUNT = 20
# Bounds the memory. A chunk is reused once this many bytes and three blocks have followed it.
MIN_LIBRARY_BYTES = 500_000_000


class Chunk:
    """Consecutive transactions. Their handles start at first_handle, on every node."""

    def __init__(self, first_handle: int, count: int) -> None:
        data = os.urandom(count * 64 + 400)
        starts = range(0, count * 64, 64)
        transactions = [data[start : start + 86 + data[start]] for start in starts]
        ids = [sha256(b"\x00" + transaction).digest() for transaction in transactions]
        self.handles = range(first_handle, first_handle + count)
        self.encoded_handles = encode_handles(self.handles)
        self.encoded_ids = b"".join(ids)
        self.root = compute_merkle_root(ids)
        self.body = encode_transaction_list(transactions)
        self.offsets = array(
            "I", itertools.accumulate((4 + len(t) for t in transactions), initial=0)
        )
        self.entry_slices = [
            encode_pool_entries(self.handles[index::SLICE_COUNT], transactions[index::SLICE_COUNT])
            for index in range(SLICE_COUNT)
        ]

    def get_transaction(self, index: int) -> bytes:
        return self.body[self.offsets[index] + 4 : self.offsets[index + 1]]

    @cached_property
    def list_slices(self) -> list[bytes]:
        """The same as entry_slices, without handles."""
        transactions = [self.get_transaction(index) for index in range(len(self.handles))]
        return [
            encode_transaction_list(transactions[index::SLICE_COUNT])
            for index in range(SLICE_COUNT)
        ]


@dataclass(frozen=True)
class Contents:
    """A block's transactions. Those of tail are in no other block and no pool."""

    chunks: list[Chunk]
    tail: Chunk
    commitment: Commitment
    digest: str

    def encode_list(self, first_chunk_index: int = 0) -> list[bytes]:
        return [chunk.body for chunk in [*self.chunks[first_chunk_index:], self.tail]]

    def encode_handle_list(self, first_chunk_index: int = 0) -> list[bytes]:
        handles = b"".join(chunk.encoded_handles for chunk in self.chunks[first_chunk_index:])
        handles += bytes(8 * len(self.tail.handles))
        return [(len(handles) // 8).to_bytes(4, "little"), handles, self.tail.body]

    def encode_pool_request(
        self, missing_slice_index: int | None, has_handles: bool
    ) -> list[bytes]:
        return [
            piece
            for chunk in self.chunks
            for index, piece in enumerate(chunk.entry_slices if has_handles else chunk.list_slices)
            if index != missing_slice_index
        ]

    def compute_range_digest(self, first_index: int, count: int) -> str:
        digest = sha256()
        for chunk_index, chunk in enumerate([*self.chunks, self.tail]):
            start, end = (
                min(max(index - chunk_index * CHUNK_LENGTH, 0), len(chunk.handles))
                for index in (first_index, first_index + count)
            )
            digest.update(chunk.body[chunk.offsets[start] : chunk.offsets[end]])
        return digest.hexdigest()


class TransactionLibrary:
    def __init__(self, block_bytes: int, needs_lists: bool) -> None:
        """needs_lists prepares the requests for nodes without handles."""
        chunk_bytes = CHUNK_LENGTH * MEAN_TRANSACTION_BYTES
        self._block_chunk_count = math.ceil(block_bytes / chunk_bytes)
        chunk_count = int(max(MIN_LIBRARY_BYTES, 3 * block_bytes) / chunk_bytes)
        self._chunks = [Chunk(1 + i * CHUNK_LENGTH, CHUNK_LENGTH) for i in range(chunk_count)]
        self._queue = deque(self._chunks)
        for chunk in self._chunks if needs_lists else []:
            _ = chunk.list_slices

    def find_transaction(self, handle: int) -> bytes | None:
        chunk_index, index = divmod(handle - 1, CHUNK_LENGTH)
        is_known = chunk_index < len(self._chunks)
        return self._chunks[chunk_index].get_transaction(index) if is_known else None

    def create_contents(self, competitor: Contents | None = None) -> Contents:
        """A competitor's chunks are reused in another order."""
        chunks = list(itertools.islice(self._queue, self._block_chunk_count))
        if competitor:
            chunks = list(competitor.chunks)
        else:
            self._queue.rotate(-len(chunks))
        random.shuffle(chunks)
        tail, digest = Chunk(0, random.randint(1, 500)), sha256()
        all_chunks = [*chunks, tail]
        for chunk in all_chunks:
            digest.update(chunk.body)
        count = sum(len(chunk.handles) for chunk in all_chunks)
        byte_count = sum(len(chunk.body) for chunk in all_chunks) - 4 * count
        root = compute_merkle_root([chunk.root for chunk in all_chunks]).hex()
        return Contents(chunks, tail, Commitment(count, byte_count, root), digest.hexdigest())

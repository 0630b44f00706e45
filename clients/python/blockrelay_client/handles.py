"""Handles, which are the ledger's own 64-bit names for pool transactions."""

import bisect
import itertools
import re
import struct
import sys
from array import array
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from operator import itemgetter

from .errors import MalformedDataError
from .transactions import decode_transaction_list, encode_transaction_list

HANDLE_BYTES = 8
COUNT_BYTES = 4
LOOKUP_BATCH_COUNT = 2_048
POOL_ENTRY_PREFIX = struct.Struct("<QI")

Pool = Sequence[bytes] | Mapping[int, bytes] | Callable[[int], bytes]


@dataclass(frozen=True)
class PoolSelection:
    """The transactions of a block or a draft, by the handles that they got in pool_epoch.

    get_transaction returns the bytes at an index of handles. It is called only where the handle is
    0 or unknown to the node, or for every index once pool_epoch has ended. An array("Q") of handles
    is faster than a list.
    """

    pool_epoch: str
    handles: Sequence[int]
    get_transaction: Callable[[int], bytes]


@dataclass(frozen=True)
class HandleList:
    """A list's transactions as they were in pool_epoch.

    The handle at zero_indexes[i] is 0, and stands for transactions[i]. The indexes ascend.
    """

    pool_epoch: str
    handles: Sequence[int]
    transactions: list[bytes]
    zero_indexes: list[int]

    def resolve_transactions(self, pool: Pool) -> list[bytes]:
        """pool maps each handle of pool_epoch to its bytes. A list is the fastest."""
        result: list[bytes] = []
        for batch in self._resolve_batches(pool):
            result += batch
        return result

    def iterate_transactions(self, pool: Pool) -> Iterator[bytes]:
        """Like resolve_transactions, but yields each transaction while it is in the CPU's cache.

        pool must keep the transactions until the iteration has ended.
        """
        return itertools.chain.from_iterable(self._resolve_batches(pool))

    def _resolve_batches(self, pool: Pool) -> Iterator[list[bytes]]:
        if len(self.transactions) == len(self.handles):
            yield self.transactions
            return
        # Without zeros, the lookups need no Python code, so their cache misses overlap.
        placeholder, first = next(filter(None, self.handles)), 0
        for start in range(0, len(self.handles), LOOKUP_BATCH_COUNT):
            handles = array("Q", self.handles[start : start + LOOKUP_BATCH_COUNT]).tolist()
            end = bisect.bisect_left(self.zero_indexes, start + LOOKUP_BATCH_COUNT, first)
            zero_indexes = self.zero_indexes[first:end]
            for index in zero_indexes:
                handles[index - start] = placeholder
            if callable(pool):
                batch = list(map(pool, handles))
            else:
                batch = list(itemgetter(*handles)(pool)) if len(handles) > 1 else [pool[handles[0]]]
            for index, transaction in zip(zero_indexes, self.transactions[first:end], strict=True):
                batch[index - start] = transaction
            first = end
            yield batch


def encode_handles(handles: Iterable[int]) -> bytes:
    try:
        # array() would take bytes for encoded handles, and needs a sequence for its fast path.
        values = array("Q", handles if isinstance(handles, array | list) else list(handles))
    except (OverflowError, TypeError) as error:
        raise MalformedDataError(f"a handle is not an unsigned 64-bit integer: {error}") from error
    if sys.byteorder == "big":
        values.byteswap()
    return values.tobytes()


def encode_pool_entries(entries: Iterable[tuple[int, bytes]]) -> bytes:
    parts: list[bytes] = []
    for handle, transaction in entries:
        try:
            parts += POOL_ENTRY_PREFIX.pack(handle, len(transaction)), transaction
        except struct.error as error:
            raise MalformedDataError(f"{handle=} is not an unsigned 64-bit integer") from error
    return b"".join(parts)


def find_zero_indexes(encoded_handles: bytes) -> list[int]:
    """Combines each handle's bytes by OR in big integers, which creates no object per handle."""
    combined, count = 0, len(encoded_handles) // HANDLE_BYTES
    zeros = bytes(count)
    for byte_index in range(HANDLE_BYTES):
        if (column := encoded_handles[byte_index::HANDLE_BYTES]) != zeros:
            combined |= int.from_bytes(column, "little")
    return list(map(re.Match.start, re.finditer(b"\0", combined.to_bytes(count, "little"))))


def encode_handle_list(selection: PoolSelection, unknown_handles: Collection[int]) -> bytes:
    """Has the bytes of the transactions whose handles are 0 or among unknown_handles."""
    handles = selection.handles
    if unknown_handles:
        handles = [0 if handle in unknown_handles else handle for handle in handles]
    encoded = encode_handles(handles)
    transactions = map(selection.get_transaction, find_zero_indexes(encoded))
    count = len(handles).to_bytes(COUNT_BYTES, "little")
    return b"".join((count, encoded, encode_transaction_list(transactions)))


def decode_handle_list(pool_epoch: str, encoded: bytes) -> HandleList:
    count = int.from_bytes(encoded[:COUNT_BYTES], "little")
    list_offset = COUNT_BYTES + count * HANDLE_BYTES
    if list_offset > len(encoded):
        raise MalformedDataError(f"handle_count={count} exceeds {len(encoded)} bytes")
    encoded_handles = encoded[COUNT_BYTES:list_offset]
    transactions = decode_transaction_list(encoded, list_offset)
    zero_indexes = find_zero_indexes(encoded_handles)
    if (zero_count := len(zero_indexes)) != len(transactions):
        raise MalformedDataError(
            f"zero_handle_count={zero_count} differs from transaction_count={len(transactions)}"
        )
    handles = array("Q", encoded_handles)
    if sys.byteorder == "big":
        handles.byteswap()
    return HandleList(pool_epoch, handles, transactions, zero_indexes)

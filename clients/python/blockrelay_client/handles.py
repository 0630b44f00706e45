"""Handles, which are the ledger's own 64-bit names for pool transactions."""

import struct
import sys
from array import array
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass

from .errors import MalformedDataError
from .transactions import encode_transaction_list

HANDLE_BYTES = 8
COUNT_BYTES = 4
POOL_ENTRY_PREFIX = struct.Struct("<QI")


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
    """A search of the bytes creates no object for each handle."""
    indexes = []
    zero, offset = bytes(HANDLE_BYTES), 0
    while (offset := encoded_handles.find(zero, offset)) >= 0:
        index, remainder = divmod(offset, HANDLE_BYTES)
        if remainder == 0:
            indexes.append(index)
        offset = (index + 1) * HANDLE_BYTES
    return indexes


def encode_handle_list(selection: PoolSelection, unknown_handles: Collection[int]) -> bytes:
    """Has the bytes of the transactions whose handles are 0 or among unknown_handles."""
    handles = selection.handles
    if unknown_handles:
        handles = [0 if handle in unknown_handles else handle for handle in handles]
    encoded = encode_handles(handles)
    transactions = map(selection.get_transaction, find_zero_indexes(encoded))
    count = len(handles).to_bytes(COUNT_BYTES, "little")
    return b"".join((count, encoded, encode_transaction_list(transactions)))

"""Transaction IDs and the transaction list format."""

import hashlib
import io
import itertools
import struct
from collections.abc import Iterable

from .errors import MalformedDataError

LENGTH_PREFIX_BYTES = 4
LENGTH_PREFIX = struct.Struct("<I")
ENCODING_BATCH_COUNT = 1_024


def compute_transaction_id(transaction: bytes) -> bytes:
    return hashlib.sha256(b"\0" + transaction).digest()


def encode_transaction_list(transactions: Iterable[bytes]) -> bytes:
    # In batches, each transaction is read from main memory once, and no Python code runs for it.
    output, remaining = io.BytesIO(), iter(transactions)
    while batch := list(itertools.islice(remaining, ENCODING_BATCH_COUNT)):
        parts = 2 * batch
        parts[::2] = map(LENGTH_PREFIX.pack, map(len, batch))
        parts[1::2] = batch
        output.write(b"".join(parts))
    return output.getvalue()


def decode_transaction_list(encoded: bytes, offset: int = 0) -> list[bytes]:
    """Decodes from offset on. Raises MalformedDataError if the last transaction is truncated."""
    transactions = []
    size, unpack_length = len(encoded), LENGTH_PREFIX.unpack_from
    while (start := offset + LENGTH_PREFIX_BYTES) <= size:
        end = start + unpack_length(encoded, offset)[0]
        if end > size:
            break
        transactions.append(encoded[start:end])
        offset = end
    if offset < size:
        raise MalformedDataError(f"the transaction at {offset=} exceeds {size} bytes")
    return transactions

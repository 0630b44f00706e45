"""Transaction IDs and the transaction list format."""

import hashlib
from collections.abc import Iterable

from .errors import MalformedDataError

LENGTH_PREFIX_BYTES = 4


def compute_transaction_id(transaction: bytes) -> bytes:
    return hashlib.sha256(b"\0" + transaction).digest()


def encode_transaction_list(transactions: Iterable[bytes]) -> bytes:
    return b"".join(
        len(transaction).to_bytes(LENGTH_PREFIX_BYTES, "little") + transaction
        for transaction in transactions
    )


def decode_transaction_list(encoded: bytes) -> list[bytes]:
    """Raises MalformedDataError if the last transaction is truncated."""
    transactions = []
    offset = 0
    while offset < len(encoded):
        start = offset + LENGTH_PREFIX_BYTES
        end = start + int.from_bytes(encoded[offset:start], "little")
        if end > len(encoded):
            raise MalformedDataError(
                f"the transaction at offset={offset} exceeds {len(encoded)} bytes"
            )
        transactions.append(encoded[start:end])
        offset = end
    return transactions

"""Converts between a Bitcoin block and the entries of a relay block, independently of the bridge.

Entry 0 is everything but the transactions: the header, the transaction count, and any bytes after
the last transaction, such as Litecoin's extension block. The other entries are the transactions.
"""

import hashlib

HEADER_BYTES = 80
OUTPOINT_BYTES = 36
WITNESS_FLAG = 1
# Litecoin: one byte, which is 0 inside a block, precedes the lock time.
EXTENSION_FLAG = 8


def compute_hash(data: bytes) -> bytes:
    return hashlib.sha256(hashlib.sha256(data).digest()).digest()


def compute_native_id(header: bytes) -> str:
    """Returns the block hash in the byte order of the RPC interface."""
    return compute_hash(header[:HEADER_BYTES])[::-1].hex()


def read_compact_size(data: bytes, offset: int) -> tuple[int, int]:
    """Returns the value and the offset after it."""
    if data[offset] < 0xFD:
        return data[offset], offset + 1
    end = offset + 1 + (2 << data[offset] - 0xFD)
    return int.from_bytes(data[offset + 1 : end], "little"), end


def skip_vector(data: bytes, offset: int, prefix_bytes: int = 0, suffix_bytes: int = 0) -> int:
    """Each element is a byte string between fields of fixed size. Returns the end offset."""
    element_count, offset = read_compact_size(data, offset)
    for _ in range(element_count):
        length, offset = read_compact_size(data, offset + prefix_bytes)
        offset += length + suffix_bytes
    return offset


def read_flags(data: bytes, offset: int = 0) -> int:
    """Returns the serialization flags of the transaction at offset."""
    return data[offset + 5] if data[offset + 4] == 0 else 0


def find_transaction_end(data: bytes, offset: int) -> int:
    flags = read_flags(data, offset)
    offset += 6 if flags else 4
    input_count, _ = read_compact_size(data, offset)
    offset = skip_vector(data, offset, prefix_bytes=OUTPOINT_BYTES, suffix_bytes=4)
    offset = skip_vector(data, offset, prefix_bytes=8)
    for _ in range(input_count if flags & WITNESS_FLAG else 0):
        offset = skip_vector(data, offset)
    return offset + (5 if flags & EXTENSION_FLAG else 4)


def split_block(data: bytes) -> list[bytes]:
    """data is a block that the node can decode."""
    transaction_count, offset = read_compact_size(data, HEADER_BYTES)
    entries = [data[:offset]]
    for _ in range(transaction_count):
        start, offset = offset, find_transaction_end(data, offset)
        entries.append(data[start:offset])
    entries[0] += data[offset:]
    return entries


def join_block(entries: list[bytes]) -> bytes:
    """Accepts any entries; only the node decides whether the result is a block."""
    if not entries or len(entries[0]) <= HEADER_BYTES:
        return b"".join(entries)
    _, offset = read_compact_size(entries[0], HEADER_BYTES)
    return b"".join([entries[0][:offset], *entries[1:], entries[0][offset:]])

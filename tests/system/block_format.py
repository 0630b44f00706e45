"""The block format, implemented independently of the relay."""

import hashlib
import random
import struct

CHAIN = "system-test"
CHAIN_ID = hashlib.sha256(CHAIN.encode()).hexdigest()
SIGNATURE_DOMAIN = b"blockrelay/header/v1"


def encode_list(transactions):
    return b"".join(struct.pack("<I", len(item)) + item for item in transactions)


def make_transactions(count, seed=0):
    generator = random.Random(seed)
    return [generator.randbytes(generator.randint(100, 330)) for _ in range(count)]


def compute_root(transactions):
    if len(transactions) <= 1:
        return hashlib.sha256(b"".join(b"\0" + item for item in transactions)).digest()
    split_index = 1 << (len(transactions) - 1).bit_length() - 1
    children = compute_root(transactions[:split_index]) + compute_root(transactions[split_index:])
    return hashlib.sha256(b"\1" + children).digest()


def encode_header(
    transactions,
    *,
    producer_key,
    stream_key,
    height=1,
    parent_id=CHAIN_ID,
    chain_id=CHAIN_ID,
    extra=b"",
    version=1,
):
    fields = (
        version,
        bytes.fromhex(chain_id),
        height,
        bytes.fromhex(parent_id),
        len(transactions),
        sum(map(len, transactions)),
        compute_root(transactions),
        bytes.fromhex(producer_key),
        bytes.fromhex(stream_key),
        len(extra),
    )
    return struct.pack("<I32sQ32sIQ32s32s32sH", *fields) + extra

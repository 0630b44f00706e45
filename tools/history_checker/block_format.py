"""The block format: headers, signatures, transaction lists and the RFC 6962 commitment."""

import struct
from dataclasses import dataclass
from functools import cache
from hashlib import sha256

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

HEADER_LAYOUT = struct.Struct("<I32sQ32sIQ32s32s32sH")
LENGTH_PREFIX_BYTES = 4
SIGNATURE_DOMAIN = b"blockrelay/header/v1"
MAX_EXTRA_BYTES = 512
MAX_TRANSACTION_COUNT = 4_194_304
MAX_TRANSACTION_BYTES = 4 << 20
MAX_BLOCK_BYTES = 1 << 30


@dataclass(frozen=True)
class Commitment:
    transaction_count: int
    transaction_bytes: int
    transaction_root: str


@dataclass(frozen=True)
class Header:
    """A decoded header. Hashes, keys and `encoding` are lowercase hex."""

    encoding: str
    block_id: str
    version: int
    chain_id: str
    height: int
    parent_id: str
    commitment: Commitment
    producer_key: str
    extra_length: int


def parse_header(header_hex: str) -> Header:
    """Raises ValueError unless header_hex has the length that its extra_length implies."""
    encoding = bytes.fromhex(header_hex)
    if len(encoding) < HEADER_LAYOUT.size:
        raise ValueError(f"header has {len(encoding)} bytes, expected {HEADER_LAYOUT.size} or more")
    version, chain_id, height, parent_id, count, byte_count, root, key, _, extra_length = (
        HEADER_LAYOUT.unpack_from(encoding)
    )
    if len(encoding) != HEADER_LAYOUT.size + extra_length:
        raise ValueError(f"header has {len(encoding)} bytes but extra_length={extra_length}")
    return Header(
        encoding=encoding.hex(),
        block_id=sha256(encoding).hexdigest(),
        version=version,
        chain_id=chain_id.hex(),
        height=height,
        parent_id=parent_id.hex(),
        commitment=Commitment(count, byte_count, root.hex()),
        producer_key=key.hex(),
        extra_length=extra_length,
    )


@cache
def is_valid_signature(header: Header, signature_hex: str) -> bool:
    message = SIGNATURE_DOMAIN + bytes.fromhex(header.block_id)
    try:
        VerifyKey(bytes.fromhex(header.producer_key)).verify(message, bytes.fromhex(signature_hex))
    except (BadSignatureError, ValueError):
        return False
    return True


def compute_merkle_root(leaf_hashes: list[bytes]) -> bytes:
    """Promoting a level's unpaired hash equals RFC 6962's split at the largest power of two."""
    level = leaf_hashes or [sha256().digest()]
    while len(level) > 1:
        pairs = zip(level[::2], level[1::2], strict=False)
        parents = [sha256(b"\x01" + left + right).digest() for left, right in pairs]
        level = parents + level[2 * len(parents) :]
    return level[0]


def compute_commitment(transaction_list: bytes) -> Commitment:
    """Raises ValueError if transaction_list is truncated or a length is out of range."""
    leaf_hashes: list[bytes] = []
    offset = 0
    while offset < len(transaction_list):
        start = offset + LENGTH_PREFIX_BYTES
        length = int.from_bytes(transaction_list[offset:start], "little")
        offset = start + length
        if offset > len(transaction_list) or not 1 <= length <= MAX_TRANSACTION_BYTES:
            raise ValueError(f"transaction {len(leaf_hashes)} has an invalid length={length}")
        leaf_hashes.append(sha256(b"\x00" + transaction_list[start:offset]).digest())
    byte_count = len(transaction_list) - LENGTH_PREFIX_BYTES * len(leaf_hashes)
    return Commitment(len(leaf_hashes), byte_count, compute_merkle_root(leaf_hashes).hex())


def find_validity_error(header: Header, transaction_list: bytes, chain_id: str) -> str | None:
    """Applies every check that needs no signature, parent or producer set."""
    if header.chain_id != chain_id:
        return f"chain_id={header.chain_id}, expected {chain_id}"
    if header.height == 0 or (header.height == 1) != (header.parent_id == chain_id):
        return f"height={header.height} contradicts parent_id={header.parent_id}"
    for field_name, value, minimum, maximum in (
        ("version", header.version, 1, 1),
        ("extra_length", header.extra_length, 0, MAX_EXTRA_BYTES),
        ("transaction_count", header.commitment.transaction_count, 0, MAX_TRANSACTION_COUNT),
        ("transaction_bytes", header.commitment.transaction_bytes, 0, MAX_BLOCK_BYTES),
    ):
        if not minimum <= value <= maximum:
            return f"{field_name}={value} is outside the range [{minimum}, {maximum}]"
    try:
        commitment = compute_commitment(transaction_list)
    except ValueError as error:
        return str(error)
    if commitment != header.commitment:
        return f"the transactions have {commitment}, the header has {header.commitment}"
    return None

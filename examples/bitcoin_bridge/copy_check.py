"""Checks that a serialized block has the contents that its header commits to.

submitblock does not examine the transactions of a block that the node already has. A comparison of
bytes is no substitute: the node may have pruned the block, -rpcserialversion omits parts of it, and
submitblock ignores trailing bytes and restores a missing coinbase witness.
"""

from typing import Any

from .errors import ChainBlockedError
from .extension_check import encode_extension_header, matches_decoded_extension
from .native_block import (
    EXTENSION_FLAG,
    HEADER_BYTES,
    OUTPOINT_BYTES,
    WITNESS_FLAG,
    compute_hash,
    compute_native_id,
    read_compact_size,
    read_flags,
    skip_vector,
    split_block,
)
from .rpc import MAX_BLOCK_BYTES, RpcClient

HASH_BYTES = 32
MERKLE_ROOT_OFFSET = 36
# BIP 141: the start of the coinbase output that commits to the witnesses.
COMMITMENT_PREFIX = bytes.fromhex("6a24aa21a9ed")
# The coinbase witness is one element of 32 bytes. submitblock supplies zeros if it is missing.
COINBASE_WITNESS_PREFIX = b"\x01\x20"
# That witness, and the marker and flags that it requires.
COINBASE_WITNESS_BYTES = 36


class Transaction:
    def __init__(self, data: bytes) -> None:
        flags = read_flags(data)
        self.has_extension = bool(flags & EXTENSION_FLAG)
        start = 6 if flags else 4
        outputs_start = skip_vector(data, start, prefix_bytes=OUTPOINT_BYTES, suffix_bytes=4)
        end = skip_vector(data, outputs_start, prefix_bytes=8)
        self.outputs = data[outputs_start:end]
        self.witness = data[end : -5 if self.has_extension else -4]
        version, body, lock_time = data[:4], data[start:end], data[-4:]
        self.transaction_id = self.witness_id = compute_hash(version + body + lock_time)
        if self.witness:
            marker = bytes([0, WITNESS_FLAG])
            self.witness_id = compute_hash(version + marker + body + self.witness + lock_time)

    def find_witness_commitment(self) -> bytes | None:
        commitment = None
        output_count, offset = read_compact_size(self.outputs, 0)
        for _ in range(output_count):
            length, start = read_compact_size(self.outputs, offset + 8)
            offset = start + length
            script = self.outputs[start:offset]
            if (
                script.startswith(COMMITMENT_PREFIX)
                and length >= len(COMMITMENT_PREFIX) + HASH_BYTES
            ):
                commitment = script.removeprefix(COMMITMENT_PREFIX)[:HASH_BYTES]
        return commitment


def compute_merkle_root(hashes: list[bytes]) -> bytes:
    while len(hashes) > 1:
        pairs = zip(hashes[::2], [*hashes[1::2], hashes[-1]], strict=False)
        hashes = [compute_hash(left + right) for left, right in pairs]
    return hashes[0]


def has_committed_witnesses(transactions: list[Transaction]) -> bool:
    coinbase, *payments = transactions
    commitment = coinbase.find_witness_commitment()
    if commitment is None:
        return not any(transaction.witness for transaction in transactions)
    witness = coinbase.witness or COINBASE_WITNESS_PREFIX + bytes(HASH_BYTES)
    root = compute_merkle_root([bytes(HASH_BYTES), *(payment.witness_id for payment in payments)])
    reserved_value = witness.removeprefix(COINBASE_WITNESS_PREFIX)
    return witness != reserved_value and compute_hash(root + reserved_value) == commitment


def get_extension(data: bytes) -> bytes:
    """Returns all bytes after the last transaction of the block data."""
    prefix = split_block(data)[0]
    return prefix[read_compact_size(prefix, HEADER_BYTES)[1] :]


def has_matching_extension(
    node: RpcClient, data: bytes, transactions: list[Transaction], summary: Any, node_data: bytes
) -> bool:
    """transactions are those of data, and match its header. summary is None for a pruned block."""
    if any(transaction.has_extension for transaction in transactions[:-1]):
        return False
    native_id, extension = compute_native_id(data), get_extension(data)
    has_extension = transactions[-1].has_extension
    if not summary:
        fields = node.call_method("getblockheader", native_id).get("mweb_header")
        return not fields or (
            has_extension and extension.startswith(encode_extension_header(fields))
        )
    if has_extension != ("mweb" in summary):
        return False
    node_extension = get_extension(node_data)
    if node_extension or not has_extension:
        return extension.startswith(node_extension)
    extension_bytes = summary["size"] - (len(data) - len(extension))
    if transactions[0].find_witness_commitment() and not transactions[0].witness:
        extension_bytes -= COINBASE_WITNESS_BYTES
    return len(extension) >= extension_bytes and matches_decoded_extension(
        node, native_id, extension[:extension_bytes]
    )


def find_copy_defect(node: RpcClient, data: bytes) -> str | None:
    """Returns why a node that lacks the block would refuse data, or None.

    node has received the block, and can decode data.
    """
    native_id = compute_native_id(data)
    summary = node.find_block_summary(native_id)
    node_data = node.read_block(native_id) if summary else b""
    if summary and len(data) == summary["size"] and data == node_data:
        return None
    try:
        prefix, *entries = split_block(data)
        transactions = [Transaction(entry) for entry in entries]
    except IndexError:
        return "the transactions are malformed"
    transaction_ids = [transaction.transaction_id for transaction in transactions]
    # Repeating the last transactions leaves the Merkle root unchanged.
    if len(set(transaction_ids)) != len(transaction_ids) or (
        compute_merkle_root(transaction_ids) != prefix[MERKLE_ROOT_OFFSET:][:HASH_BYTES]
    ):
        return "the transactions do not match the Merkle root"
    if not has_committed_witnesses(transactions):
        return "the witnesses do not match the coinbase's commitment"
    if not has_matching_extension(node, data, transactions, summary, node_data):
        return "the extension block differs from the node's"
    return None


def read_complete_block(node: RpcClient, native_id: str) -> bytes:
    """Raises ChainBlockedError instead of returning data that other bridges would reject."""
    summary = node.find_block_summary(native_id)
    if not summary:
        reason = "the node has pruned it; a bridge whose node has it must publish it"
    elif summary["size"] > MAX_BLOCK_BYTES:
        reason = f"it exceeds the {MAX_BLOCK_BYTES} bytes that submitblock takes"
    else:
        data = node.read_block(native_id)
        if len(data) == summary["size"] or not find_copy_defect(node, data):
            return data
        reason = "getblock omits parts of it; restart the node without -rpcserialversion"
    raise ChainBlockedError(f"cannot publish native_id={native_id}: {reason}")

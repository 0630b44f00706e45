"""Compares a Litecoin extension block (MWEB) with the fields that the node has decoded.

This is for a node whose getblock does not return the extension block's bytes.
"""

from typing import Any

from .errors import ChainBlockedError
from .native_block import EXTENSION_FLAG, read_compact_size
from .rpc import DECODE_FAILED_CODE, RpcClient, RpcError

PRESENCE_FLAG = b"\1"
HEADER_HEX_FIELDS = ("output_root", "kernel_root", "leaf_root", "kernel_offset", "stealth_offset")
INPUT_HEX_FIELDS = ("output_id", "commit", "output_pubkey", "input_pubkey", "sig")
# The only standard value: the input has an input_pubkey and no extra data.
STANDARD_INPUT_FEATURES = b"\1"
# The counts of inputs, outputs and kernels.
EMPTY_BODY = bytes(3)
# A transaction up to its MWEB body: the version, the flags, no inputs or outputs, two zero offsets.
TRANSACTION_PREFIX = bytes([2, 0, 0, 0, 0, EXTENSION_FLAG, 0, 0]) + PRESENCE_FLAG + bytes(64)
LOCK_TIME = bytes(4)


def encode_varint(value: int) -> bytes:
    """Returns Bitcoin's base-128 VARINT, which differs from its CompactSize."""
    digits = [value & 0x7F]
    while value > 0x7F:
        value = (value >> 7) - 1
        digits.insert(0, value & 0x7F | 0x80)
    return bytes(digits)


def encode_extension_header(fields: Any) -> bytes:
    return (
        PRESENCE_FLAG
        + encode_varint(fields["height"])
        + bytes.fromhex("".join(fields[name] for name in HEADER_HEX_FIELDS))
        + encode_varint(fields["num_txos"])
        + encode_varint(fields["num_kernels"])
    )


def matches_decoded_extension(node: RpcClient, native_id: str, extension: bytes) -> bool:
    """extension has no trailing bytes. Raises ChainBlockedError if the fields do not suffice."""
    fields = node.call_method("getblock", native_id, 2)["mweb"]
    header = encode_extension_header(fields)
    body = extension[len(header) :]
    if not extension.startswith(header) or len(body) < len(EMPTY_BODY):
        return False
    if body == EMPTY_BODY:
        return not (fields["inputs"] or fields["outputs"] or fields["kernels"])
    # The ID of an output or a kernel is a BLAKE3 hash of all its fields, which the node computes.
    try:
        transaction = node.call_method(
            "decoderawtransaction", (TRANSACTION_PREFIX + body + LOCK_TIME).hex(), True
        )
    except RpcError as error:
        if error.code != DECODE_FAILED_CODE:
            raise
        return False
    for actual, expected, name in (
        (transaction["vin"], fields["inputs"], "output_id"),
        (transaction["vout"], fields["outputs"], "output_id"),
        (transaction["vkern"], fields["kernels"], "kernel_id"),
    ):
        if [item[name] for item in actual] != [item[name] for item in expected]:
            return False
    _, offset = read_compact_size(body, 0)
    for input_fields in fields["inputs"]:
        if not body.startswith(STANDARD_INPUT_FEATURES, offset):
            raise ChainBlockedError(
                f"cannot check a non-standard input in the extension block of "
                f"native_id={native_id}; restart the node without -rpcserialversion"
            )
        data = bytes.fromhex("".join(input_fields.get(name, "") for name in INPUT_HEX_FIELDS))
        if not body.startswith(STANDARD_INPUT_FEATURES + data, offset):
            return False
        offset += len(STANDARD_INPUT_FEATURES + data)
    return True

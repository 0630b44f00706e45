"""The formats of the API's handles."""

import struct
from collections.abc import Callable, Iterable, Sequence

from blockrelay_client import encode_transaction_list


def encode_handles(handles: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(handles)}Q", *handles)


def encode_pool_entries(handles: Iterable[int], transactions: Iterable[bytes]) -> bytes:
    return b"".join(
        struct.pack("<QI", handle, len(transaction)) + transaction
        for handle, transaction in zip(handles, transactions, strict=True)
    )


def encode_handle_list(handles: Sequence[int], remainder: list[bytes]) -> bytes:
    count = struct.pack("<I", len(handles))
    return count + encode_handles(handles) + encode_transaction_list(remainder)


def resolve_handle_list(
    handle_list: bytes, find_transaction: Callable[[int], bytes | None]
) -> tuple[bytes, int]:
    """Returns the transaction list and the number of nonzero handles.

    An unknown handle or trailing bytes make that list differ from every block's.
    """
    (count,) = struct.unpack_from("<I", handle_list)
    handles = struct.unpack_from(f"<{count}Q", handle_list, 4)
    offset, pieces = 4 + 8 * count, []
    for handle in handles:
        if handle:
            transaction = find_transaction(handle) or b""
            pieces.append(struct.pack("<I", len(transaction)) + transaction)
        else:
            end = offset + 4 + int.from_bytes(handle_list[offset : offset + 4], "little")
            pieces.append(handle_list[offset:end])
            offset = end
    return b"".join([*pieces, handle_list[offset:]]), count - handles.count(0)

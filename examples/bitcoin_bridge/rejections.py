"""Rejects relay blocks, and undoes the rejection of a copy of a block that the node has accepted.

The relay hides a rejected block's header until a peer has supplied the block again. A bridge that
is killed in that interval cannot restore the rejection, so only an identified copy's is undone.
"""

import contextlib
import hashlib
import logging
import struct
from collections import defaultdict

from blockrelay_client import ApiError, Block, BlockRejectedError, ConflictError, RelayClient

from .copy_check import read_complete_block
from .errors import ChainBlockedError
from .native_block import split_block
from .rpc import RpcClient

HEADER_VERSION = 1
HEADER_FORMAT = struct.Struct("<I32sQ32sIQ32s32s32sH")


def compute_transaction_root(entries: list[bytes]) -> bytes:
    """Returns the RFC 6962 Merkle Tree Hash of one or more entries."""
    if len(entries) == 1:
        return hashlib.sha256(b"\0" + entries[0]).digest()
    left_count = 1 << (len(entries) - 1).bit_length() - 1
    roots = map(compute_transaction_root, (entries[:left_count], entries[left_count:]))
    return hashlib.sha256(b"\1" + b"".join(roots)).digest()


class RejectionTracker:
    def __init__(self, node: RpcClient, relay: RelayClient) -> None:
        self._node = node
        self._relay = relay
        # By height and block ID. The relay lists no rejected blocks, so only events name them.
        self._parent_ids: defaultdict[int, dict[str, str]] = defaultdict(dict)
        # For each block rejected here: the native ID that the node refused; None for a wrong copy.
        self._refused_native_ids: dict[str, str | None] = {}
        # For each other rejected block: the latest native ID for which the rejection was kept.
        self._compared_native_ids: dict[str, str] = {}

    def add_delivery(self, block_id: str, parent_id: str, height: int) -> None:
        self._parent_ids[height][block_id] = parent_id

    def remove_deliveries(self, below_height: int) -> None:
        for height in [height for height in self._parent_ids if height < below_height]:
            for block_id in self._parent_ids.pop(height):
                self._refused_native_ids.pop(block_id, None)
                self._compared_native_ids.pop(block_id, None)

    def reject_block(self, block: Block, reason: str, native_id: str | None) -> None:
        self._refused_native_ids[block["block_id"]] = native_id
        self.add_delivery(block["block_id"], block["parent_id"], block["height"])
        self._relay.reject_block(block["block_id"])
        logging.warning("rejected block_id=%s reason=%r", block["block_id"], reason)

    def undo_rejections(self, height: int, native_height: int) -> bool:
        """Returns whether it undid the rejection of a copy of the best chain's block."""
        native_id = self._node.call_method("getblockhash", native_height)
        parent_ids = {
            block_id: parent_id
            for block_id, parent_id in self._parent_ids.get(height, {}).items()
            if self._refused_native_ids.get(block_id, native_id) == native_id
            and self._compared_native_ids.get(block_id) != native_id
            and self._is_rejected(block_id)
            and not self._is_rejected(parent_id)
        }
        unknown_ids = parent_ids.keys() - self._refused_native_ids.keys()
        if unknown_ids:
            unknown_ids -= self._compute_copy_ids(height, set(parent_ids.values()), native_id)
        for block_id in unknown_ids:
            del parent_ids[block_id]
            self._compared_native_ids[block_id] = native_id
            logging.info(
                "kept the rejection of block_id=%s; run `blockrelay reject --undo` if it is a "
                "copy of native_id=%s",
                block_id,
                native_id,
            )
        has_undone = False
        for block_id in parent_ids:
            # The relay refuses while an ancestor is rejected.
            with contextlib.suppress(ConflictError):
                self._relay.undo_rejection(block_id)
                logging.info("undid the rejection of block_id=%s", block_id)
                has_undone = True
        return has_undone

    def _is_rejected(self, block_id: str) -> bool:
        try:
            self._relay.get_block(block_id)
        except ApiError as error:
            return isinstance(error, BlockRejectedError)
        return False

    def _compute_copy_ids(self, height: int, parent_ids: set[str], native_id: str) -> set[str]:
        """Returns the IDs under which any producer's bridge would publish native_id.

        The result is empty if the node does not return the complete block.
        """
        try:
            entries = split_block(read_complete_block(self._node, native_id))
        except ChainBlockedError:
            return set()
        chain_id = bytes.fromhex(self._relay.get_status()["chain_id"])
        list_fields = (len(entries), sum(map(len, entries)), compute_transaction_root(entries))
        extra = bytes.fromhex(native_id)
        block_ids = set()
        for producer in self._relay.get_producers():
            # A relay that signs a block uses its producer key as the stream_key.
            key = bytes.fromhex(producer["key"])
            for parent_id in map(bytes.fromhex, parent_ids):
                header = HEADER_FORMAT.pack(
                    HEADER_VERSION, chain_id, height, parent_id, *list_fields, key, key, len(extra)
                )
                block_ids.add(hashlib.sha256(header + extra).hexdigest())
        return block_ids

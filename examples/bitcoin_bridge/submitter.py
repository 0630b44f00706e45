"""Submits delivered blocks to the node, and rejects those that it finds invalid."""

import logging

from blockrelay_client import Block, BlockPrunedError, BlockRejectedError, RelayClient

from .native_block import compute_native_id, get_native_parent_id, join_block
from .rpc import DECODE_FAILED_CODE, RpcClient, RpcError

# The results of submitblock. "inconclusive" means stored on a side branch.
STORED_RESULTS = (None, "inconclusive")
TEMPORARY_RESULTS = ("time-too-new", "prev-blk-not-found")


class BlockDeferredError(Exception):
    """The node may accept the block later."""


class BlockSubmitter:
    """Caches what both processes have confirmed, so it must not outlive a restart of either."""

    def __init__(self, node: RpcClient, relay: RelayClient, base_id: str) -> None:
        self._node = node
        self._relay = relay
        self._base_id = base_id
        # The relay blocks that equal the node's copies, as do all their ancestors.
        self._checked_ids: set[str] = set()
        # The head was checked before it was reported. Its ancestors are added on demand.
        self._head_ancestor = self._find_block(relay.get_status()["head_id"])

    def submit_chain(self, block_id: str) -> bool:
        """Returns whether the node now has the delivered block and all its ancestors."""
        chain = []
        try:
            parent = self._find_block(block_id)
            while parent and not (
                self._is_checked(parent) and self._node.has_block(parent["extra"])
            ):
                chain.append(parent)
                parent = self._find_parent(parent)
        except BlockRejectedError:
            return False
        for block in reversed(chain):
            if reason := self._submit_block(block, parent):
                logging.warning("rejected block_id=%s reason=%r", block["block_id"], reason)
                self._relay.reject_block(block["block_id"])
                return False
            self._checked_ids.add(block["block_id"])
            parent = block
        return parent is not None

    def _find_block(self, block_id: str | None) -> Block | None:
        try:
            return self._relay.get_block(block_id) if block_id else None
        except BlockPrunedError:
            return None

    def _find_parent(self, block: Block) -> Block | None:
        """Returns None for the base block, a checkpoint and a pruned block."""
        siblings = self._relay.list_blocks(block["height"] - 1)
        return next((item for item in siblings if item["block_id"] == block["parent_id"]), None)

    def _is_checked(self, block: Block) -> bool:
        while self._head_ancestor and self._head_ancestor["height"] >= block["height"]:
            self._checked_ids.add(self._head_ancestor["block_id"])
            self._head_ancestor = self._find_parent(self._head_ancestor)
        return block["block_id"] in self._checked_ids

    def _submit_block(self, block: Block, parent: Block | None) -> str | None:
        """Returns the reason why the block is invalid, or None."""
        data = join_block(self._relay.get_block_transactions(block["block_id"]))
        native_id = compute_native_id(data)
        if block["extra"] != native_id:
            return f"extra is not the native ID {native_id}"
        expected_parent_id = parent["extra"] if parent else self._base_id
        if (parent or block["height"] == 1) and get_native_parent_id(data) != expected_parent_id:
            return f"the native parent is not {expected_parent_id}"
        try:
            result: str | None = self._node.call_method("submitblock", data.hex())
        except RpcError as error:
            if error.code != DECODE_FAILED_CODE:
                raise
            return str(error)
        if result in TEMPORARY_RESULTS:
            raise BlockDeferredError(f"native_id={native_id} result={result}")
        if result == "duplicate":
            # The node has recognized the header, and may not have read the transactions.
            is_equal = self._node.read_block(native_id) == data
            return None if is_equal else "the contents differ from the node's block"
        logging.info("submitted native_id=%s result=%r", native_id, result)
        return None if result in STORED_RESULTS else result

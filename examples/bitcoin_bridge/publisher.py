"""Publishes the node's best chain, and reports its head to the relay."""

import logging
import random
import time
from dataclasses import dataclass

from blockrelay_client import RelayClient, Status

from .native_block import split_block
from .rpc import RpcClient
from .submitter import BlockSubmitter

# Another miner's block waits this long for a copy from the relay. The delay is random, so that
# usually only one bridge publishes it.
FOREIGN_BLOCK_DELAY_RANGE_S = (2.0, 10.0)


@dataclass(frozen=True)
class ChainOptions:
    # The native height of the parent of the relay's height 1.
    base_height: int
    is_publishing: bool
    # A block is this node's own if its coinbase transaction contains these bytes.
    coinbase_tag: bytes
    finality_depth: int | None


class ChainPublisher:
    def __init__(
        self, node: RpcClient, relay: RelayClient, submitter: BlockSubmitter, options: ChainOptions
    ) -> None:
        self._node = node
        self._relay = relay
        self._submitter = submitter
        self._options = options
        self._best_id = ""
        self._head_id: str | None = None
        self._publish_time: float | None = None

    def update_chain(self, status: Status) -> None:
        best_id = self._node.call_method("getbestblockhash")
        if best_id != self._best_id:
            self._best_id, self._head_id, self._publish_time = best_id, None, None
        if self._head_id and self._head_id == status["head_id"]:
            return
        head_id, head_height, unpublished_ids = self._find_common_block(status)
        if unpublished_ids and status["ready"] and self._is_publication_due():
            while unpublished_ids:
                native_id = unpublished_ids.pop()
                entries = split_block(self._node.read_block(native_id))
                block = self._relay.publish_block(head_id, entries, bytes.fromhex(native_id))
                head_id, head_height = block["block_id"], block["height"]
                logging.info("published native_id=%s height=%d", native_id, head_height)
        if head_height > 0 and head_id != status["head_id"]:
            self._relay.set_head(head_id, self._find_finalized_id(head_id, head_height, status))
        if not unpublished_ids:
            self._head_id = head_id

    def _find_common_block(self, status: Status) -> tuple[str, int, list[str]]:
        """Returns the highest relay block on the node's best chain, its height, and the native IDs
        above it in descending order."""
        native_ids = [self._best_id]
        while True:
            header = self._node.call_method("getblockheader", native_ids[-1])
            height = header["height"] - self._options.base_height
            if height <= 0:
                return status["chain_id"], 0, native_ids[:-1]
            # Several bridges may have published this native block. All prefer the lowest ID.
            blocks = self._relay.list_blocks(height)
            for block in sorted(blocks, key=lambda block: block["block_id"]):
                is_copy = block["delivered"] and block["extra"] == native_ids[-1]
                if is_copy and self._submitter.submit_chain(block["block_id"]):
                    return block["block_id"], height, native_ids[:-1]
            native_ids.append(header["previousblockhash"])

    def _is_publication_due(self) -> bool:
        if not self._options.is_publishing:
            return False
        if self._publish_time is None:
            self._publish_time = time.monotonic()
            tag = self._options.coinbase_tag
            if tag and tag not in split_block(self._node.read_block(self._best_id))[1]:
                self._publish_time += random.uniform(*FOREIGN_BLOCK_DELAY_RANGE_S)
        return time.monotonic() >= self._publish_time

    def _find_finalized_id(self, head_id: str, head_height: int, status: Status) -> str | None:
        depth = self._options.finality_depth
        if depth is None or head_height - depth <= status["finalized_height"]:
            return None
        for _ in range(depth):
            head_id = self._relay.get_block(head_id)["parent_id"]
        return head_id

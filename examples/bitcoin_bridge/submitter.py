"""Submits delivered blocks to the node, and rejects those that it finds invalid."""

import logging
import time
from collections import defaultdict
from dataclasses import dataclass, field

from blockrelay_client import Block, BlockPrunedError, BlockRejectedError, RelayClient, Status

from .condition_log import ConditionLog
from .copy_check import find_copy_defect
from .errors import is_retriable
from .held_blocks import list_held_blocks
from .native_block import (
    HEADER_BYTES,
    compute_native_id,
    get_native_parent_id,
    invert_nonce,
    join_block,
)
from .rejections import RejectionTracker
from .rpc import DECODE_FAILED_CODE, MAX_BLOCK_BYTES, VERIFY_FAILED_CODE, RpcClient, RpcError

# The results of submitblock. "inconclusive" means stored on a side branch.
STORED_RESULTS = (None, "inconclusive", "duplicate")
# These results depend on the node's state. Each maps to the event that ends it.
TEMPORARY_RESULTS = {
    "time-too-new": "the node's clock advances",
    "prev-blk-not-found": "the node gets the parent, which the relay lacks, from its own peers",
    "duplicate-invalid": "reconsiderblock, if invalidateblock marked the block",
    "bad-prevblk": "reconsiderblock, if invalidateblock marked an ancestor",
}
# The results of a getblocktemplate proposal that are no verdict. A proposal must extend the node's
# best block and, unlike submitblock's argument, must have the coinbase witness.
INCONCLUSIVE_PROPOSAL_RESULTS = (
    "inconclusive-not-best-prevblk",
    "duplicate",
    "duplicate-inconclusive",
    "bad-witness-nonce-size",
)
# While neither chain changes, a retry waits for a quarter of the deferral's age, within this range.
MIN_RETRY_INTERVAL_S = 0.5
MAX_RETRY_INTERVAL_S = 30.0
# Rejections can be undone down to this many heights below the head.
REPLAYED_HEIGHT_COUNT = 100


@dataclass
class Deferral:
    start_time: float = field(default_factory=time.monotonic)
    attempt_time: float = 0.0
    # The node's best block and the relay's tip at attempt_time.
    chain_ids: tuple[str, ...] = ()
    # The header that the node refused, and submitheader's latest error for it.
    header: bytes = b""
    header_error: str | None = None
    log: ConditionLog = field(default_factory=ConditionLog)

    def is_due(self, chain_ids: tuple[str, ...]) -> bool:
        age_s = self.attempt_time - self.start_time
        interval_s = min(age_s / 4, MAX_RETRY_INTERVAL_S) if chain_ids == self.chain_ids else 0
        return time.monotonic() >= self.attempt_time + max(interval_s, MIN_RETRY_INTERVAL_S)


def find_block(relay: RelayClient, block_id: str | None, height: int) -> Block | None:
    """Returns None for the base block, a checkpoint, and a pruned, rejected or missing block."""
    return next(
        (item for item in list_held_blocks(relay, height) if item["block_id"] == block_id), None
    )


def find_parent(relay: RelayClient, block: Block) -> Block | None:
    return find_block(relay, block["parent_id"], block["height"] - 1)


class BlockSubmitter:
    """Caches only verdicts on the contents of relay blocks, which no restart changes."""

    def __init__(self, node: RpcClient, relay: RelayClient, rejections: RejectionTracker) -> None:
        self._node = node
        self._relay = relay
        self._rejections = rejections
        # The relay blocks that are correct copies of native blocks, as are all their ancestors.
        self._checked_ids: set[str] = set()
        # The head was checked before it was reported. Its ancestors are added on demand.
        self._head_ancestor: Block | None = None
        self._has_read_head = False
        self._unread_deliveries: list[tuple[str, int]] = []
        self._pending_blocks: dict[str, Block] = {}
        self._deferrals: defaultdict[str, Deferral] = defaultdict(Deferral)
        self._chain_ids: tuple[str, ...] = ()
        self._max_height = 0

    def get_max_height(self) -> int:
        """Returns an upper bound for the height of the delivered blocks seen so far."""
        return self._max_height

    def mark_checked(self, block: Block) -> None:
        self._checked_ids.add(block["block_id"])
        self._max_height = max(self._max_height, block["height"])

    def add_delivery(self, block_id: str, height: int) -> None:
        self._unread_deliveries.append((block_id, height))

    def add_side_blocks(self, status: Status, side_blocks: list[Block]) -> None:
        """Adds the recent branches and those that the node lacks. An undo causes no event."""
        blocks = [block for block in side_blocks if block["delivered"]]
        parent_ids = {block["parent_id"] for block in blocks}
        for block in blocks:
            if block["height"] > status["finalized_height"] and block["block_id"] not in parent_ids:
                self._max_height = max(self._max_height, block["height"])
                is_recent = block["height"] >= status["head_height"] - REPLAYED_HEIGHT_COUNT
                if is_recent or not self._node.has_block(block["extra"]):
                    self._add_chain(block)

    def submit_blocks(self, status: Status) -> None:
        """Submits the tip's chain and the added blocks, apart from those that must wait."""
        self._chain_ids = (self._node.call_method("getbestblockhash"), status["tip_id"])
        self._add_chain(find_block(self._relay, status["tip_id"], status["tip_height"]))
        while self._unread_deliveries:
            block_id, height = self._unread_deliveries[-1]
            if block_id not in self._pending_blocks and block_id not in self._checked_ids:
                self._add_chain(find_block(self._relay, block_id, height))
            self._unread_deliveries.pop()
        self._submit_pending_blocks()

    def submit_chain(self, block: Block) -> bool:
        """Returns whether block and its ancestors are correct copies. The node has the original."""
        self._add_chain(block)
        ancestor = self._pending_blocks.get(block["block_id"])
        if ancestor:
            while ancestor["parent_id"] in self._pending_blocks:
                ancestor = self._pending_blocks[ancestor["parent_id"]]
            # The node has this chain now, so the cause of any deferral has ended.
            self._deferrals[ancestor["block_id"]].attempt_time = 0.0
            self._submit_pending_blocks()
        return block["block_id"] in self._checked_ids

    def _add_chain(self, block: Block | None) -> bool:
        """Adds block and its ancestors, unless they are pending or done. Returns whether it did."""
        pending_count = len(self._pending_blocks)
        while block and block["block_id"] not in self._pending_blocks:
            self._max_height = max(self._max_height, block["height"])
            if self._is_checked(block) and self._node.has_block(block["extra"]):
                break
            self._pending_blocks[block["block_id"]] = block
            block = find_parent(self._relay, block)
        return len(self._pending_blocks) > pending_count

    def _is_checked(self, block: Block) -> bool:
        if not self._has_read_head:
            status = self._relay.get_status()
            self._head_ancestor = find_block(self._relay, status["head_id"], status["head_height"])
            self._has_read_head = True
        while self._head_ancestor and self._head_ancestor["height"] >= block["height"]:
            self._checked_ids.add(self._head_ancestor["block_id"])
            self._head_ancestor = find_parent(self._relay, self._head_ancestor)
        return block["block_id"] in self._checked_ids

    def _submit_pending_blocks(self) -> None:
        blocks = dict(self._pending_blocks)
        for block in sorted(blocks.values(), key=lambda block: block["height"]):
            block_id = block["block_id"]
            if block["parent_id"] in self._pending_blocks:
                continue
            deferral = self._deferrals[block_id]
            if not deferral.is_due(self._chain_ids):
                continue
            try:
                is_done = self._process_block(block, blocks.get(block["parent_id"]), deferral)
            except (BlockPrunedError, BlockRejectedError):
                is_done = True
            except Exception as error:
                if not is_retriable(error):
                    raise
                deferral.log.report_condition(f"deferred block_id={block_id}: {error}")
                is_done = False
            if is_done:
                del self._pending_blocks[block_id], self._deferrals[block_id]
            else:
                deferral.attempt_time, deferral.chain_ids = time.monotonic(), self._chain_ids

    def _process_block(self, block: Block, parent: Block | None, deferral: Deferral) -> bool:
        """Returns False if block must stay pending. parent is given if it was just processed."""
        if deferral.chain_ids and not find_block(self._relay, block["block_id"], block["height"]):
            return True
        if not parent:
            parent = find_parent(self._relay, block)
            if self._add_chain(parent):
                return False
        if self._is_header_still_refused(deferral):
            return False
        if block["transaction_bytes"] > MAX_BLOCK_BYTES:
            return self._reject_block(block, f"submitblock takes at most {MAX_BLOCK_BYTES} bytes")
        data = join_block(self._relay.get_block_transactions(block["block_id"]))
        native_id = compute_native_id(data)
        if block["extra"] != native_id:
            return self._reject_block(block, f"extra is not the native ID {native_id}")
        if parent and get_native_parent_id(data) != parent["extra"]:
            return self._reject_block(block, f"the native parent is not {parent['extra']}")
        try:
            result: str | None = self._node.call_method("submitblock", data.hex())
        except RpcError as error:
            if error.code != DECODE_FAILED_CODE:
                raise
            return self._reject_block(block, str(error))
        if result == "duplicate-invalid":
            result = self._find_consensus_failure(data) or result
        if result in TEMPORARY_RESULTS:
            deferral.header = data[:HEADER_BYTES]
            deferral.log.report_condition(
                f"deferred native_id={native_id} height={block['height']} result={result!r} "
                f"and its descendants until {TEMPORARY_RESULTS[result]}"
            )
            return False
        if result != "duplicate":
            logging.info("submitted native_id=%s result=%r", native_id, result)
        if result not in STORED_RESULTS:
            return self._reject_block(block, str(result), native_id)
        # This runs after every result, so the verdict is independent of which copy came first.
        if reason := find_copy_defect(self._node, data):
            return self._reject_block(block, reason)
        self.mark_checked(block)
        return True

    def _find_consensus_failure(self, data: bytes) -> str | None:
        """Distinguishes an invalid block from a valid one that invalidateblock has marked.

        With another nonce, the node has no cached verdict. A proposal needs no proof of work.
        """
        proposal = {"mode": "proposal", "data": invert_nonce(data).hex()}
        result: str | None = self._node.call_method("getblocktemplate", proposal)
        return None if result in INCONCLUSIVE_PROPOSAL_RESULTS else result

    def _is_header_still_refused(self, deferral: Deferral) -> bool:
        """Spares the node a repeated upload of the whole block."""
        if not deferral.header:
            return False
        try:
            self._node.call_method("submitheader", deferral.header.hex())
        except RpcError as error:
            if error.code == VERIFY_FAILED_CODE and str(error) == deferral.header_error:
                return True
            deferral.header_error = str(error)
        deferral.header = b""
        return False

    def _reject_block(self, block: Block, reason: str, native_id: str | None = None) -> bool:
        # The head cannot be rejected. Once it is unchecked, it is replaced, and a retry succeeds.
        self._checked_ids.discard(block["block_id"])
        self._rejections.reject_block(block, reason, native_id)
        return True

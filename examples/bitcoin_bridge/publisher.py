"""Publishes the blocks of the node's best chain that the relay lacks."""

import logging
import random
import time
from dataclasses import dataclass
from typing import Any

from blockrelay_client import RelayClient, Status

from .copy_check import read_complete_block
from .errors import ChainBlockedError
from .head_reporter import CommonBlock, HeadReporter
from .held_blocks import list_held_blocks
from .native_block import get_native_parent_id, split_block
from .rpc import RpcClient
from .submitter import BlockSubmitter

# Another miner's block waits this long for a copy from the relay. The delay is random, so that
# usually only one bridge publishes it.
FOREIGN_BLOCK_DELAY_RANGE_S = (2.0, 10.0)
# A relay that dials no peers is ready at once after a restart or a wipe, although its former peers
# may have the blocks that it lacks. They reconnect within this time.
PEER_TIMEOUT_S = 20.0
# Within this time after a peer connects, the relay has that peer's blocks or is unready.
PEER_SYNC_TIMEOUT_S = 10.0
# The most unpublished blocks with which a peer can end the wait before PEER_TIMEOUT_S.
MAX_EARLY_BACKLOG_COUNT = 100
# Another publisher's copy of a new block arrives within this time.
BACKLOG_SAMPLE_INTERVAL_S = FOREIGN_BLOCK_DELAY_RANGE_S[1]
REFETCH_TIMEOUT_S = 5.0
# Deliveries are processed between batches.
BATCH_BLOCK_COUNT = 100


@dataclass(frozen=True)
class ChainOptions:
    # The native height of the parent of the relay's height 1.
    base_height: int
    # If False, a relay chain with another base height prevents the publication of a first block.
    has_explicit_base_height: bool
    is_publishing: bool
    # A block is this node's own if its coinbase transaction contains these bytes.
    coinbase_tag: bytes
    finality_depth: int | None


@dataclass(frozen=True)
class BacklogSample:
    time_s: float
    best_height: int
    backlog_count: int


class ChainPublisher:
    def __init__(
        self,
        node: RpcClient,
        relay: RelayClient,
        submitter: BlockSubmitter,
        head_reporter: HeadReporter,
        options: ChainOptions,
    ) -> None:
        self._node = node
        self._relay = relay
        self._submitter = submitter
        self._head_reporter = head_reporter
        self._options = options
        self._best_id = ""
        # The time at which each height, and with it every lower one, is due for publication.
        self._due_times: dict[int, float] = {}
        self._pool_epoch = ""
        self._peer_deadline: float | None = None
        # The fewest unpublished blocks during the wait for peers.
        self._min_backlog_count = 0
        # The highest common block during that wait, and PEER_TIMEOUT_S after its arrival.
        self._max_common_height = 0
        self._copy_deadline = 0.0
        self._backlog_sample: BacklogSample | None = None
        self._refetch_deadline = 0.0
        # The copies that ended the latest interrupted batch.
        self._known_copy_ids: set[str] = set()

    def postpone_publication(self) -> None:
        """Gives the relay time to fetch blocks whose rejection was undone."""
        self._refetch_deadline = time.monotonic() + REFETCH_TIMEOUT_S

    def publish_chain(self, status: Status, parent: CommonBlock, best_header: Any) -> bool:
        """Returns whether the relay had the whole chain. status is older than parent."""
        best_height: int = best_header["height"] - self._options.base_height
        if status["pool_epoch"] != self._pool_epoch:
            self._pool_epoch, self._peer_deadline = status["pool_epoch"], None
            if parent.height < best_height:
                self._restart_peer_timeout(best_height - parent.height)
                self._max_common_height, self._copy_deadline = parent.height, 0.0
                logging.info(
                    "waiting up to %d s for the blocks of the relay's peers", PEER_TIMEOUT_S
                )
        if self._peer_deadline:
            backlog_count = best_height - parent.height
            if backlog_count < self._min_backlog_count:
                self._restart_peer_timeout(backlog_count)
            if parent.height > self._max_common_height:
                self._max_common_height = parent.height
                self._copy_deadline = time.monotonic() + PEER_TIMEOUT_S
            if self._can_end_wait(self._peer_deadline, best_height, backlog_count):
                self._peer_deadline = None
            # parent may predate those blocks.
            return False
        due_height = self._find_due_height(parent.height, best_height, best_header["hash"])
        if due_height == parent.height:
            return parent.height == best_height
        if best_height > parent.height + 1 and time.monotonic() < self._refetch_deadline:
            return False
        if not self._can_publish(status):
            raise ChainBlockedError("publication waits until the relay is ready; see its status")
        current_status = self._relay.get_status()
        if self._can_publish(current_status) and current_status["pool_epoch"] == self._pool_epoch:
            self._publish_blocks(parent, min(due_height, parent.height + BATCH_BLOCK_COUNT))
        return False

    def _can_publish(self, status: Status) -> bool:
        """A chain with another base height has no copy that a publication would duplicate."""
        return status["ready"] or self._head_reporter.find_peer_base_height(status) is not None

    def _restart_peer_timeout(self, backlog_count: int) -> None:
        self._peer_deadline = time.monotonic() + PEER_TIMEOUT_S
        self._min_backlog_count, self._backlog_sample = backlog_count, None

    def _can_end_wait(self, deadline: float, best_height: int, backlog_count: int) -> bool:
        """A synchronising node raises backlog_count, which hides the arrival of existing copies."""
        if self._is_duplication_safe(backlog_count):
            return self._has_peer_timeout_expired(deadline) or self._has_peer_blocks()
        return self._has_peer_timeout_expired(deadline) and (
            self._has_peer_timeout_expired(self._copy_deadline)
            or self._is_relay_current(BacklogSample(time.monotonic(), best_height, backlog_count))
        )

    def _is_relay_current(self, sample: BacklogSample) -> bool:
        """Returns whether the relay has the previous sample's blocks and the backlog has not grown.

        The arriving copies are then those of new blocks, which would extend the wait indefinitely.
        """
        previous = self._backlog_sample
        if previous and sample.time_s < previous.time_s + BACKLOG_SAMPLE_INTERVAL_S:
            return False
        self._backlog_sample = sample
        return previous is not None and sample.backlog_count <= min(
            previous.backlog_count, sample.best_height - previous.best_height
        )

    def _has_peer_timeout_expired(self, deadline: float) -> bool:
        """New connections extend deadline by at most PEER_SYNC_TIMEOUT_S in total."""
        overdue_s = time.monotonic() - deadline
        if not 0 <= overdue_s < PEER_SYNC_TIMEOUT_S:
            return overdue_s >= 0
        peers = self._relay.list_peers()["peers"]
        return all(peer["connected_s"] >= PEER_SYNC_TIMEOUT_S for peer in peers)

    def _is_duplication_safe(self, backlog_count: int) -> bool:
        """A wiped peer lacks existing copies too, and a finalized duplicate splits the relays."""
        depth = self._options.finality_depth
        is_reversible = depth is None or backlog_count <= depth
        return is_reversible and backlog_count <= MAX_EARLY_BACKLOG_COUNT

    def _has_peer_blocks(self) -> bool:
        is_synchronised = any(peer["synchronised"] for peer in self._relay.list_peers()["peers"])
        status = self._relay.get_status()
        # An undelivered block may have ancestors that the relay refuses, and so does not count.
        pending_count = status["missing_block_count"] + status["undelivered_block_count"]
        return is_synchronised and not pending_count

    def _find_due_height(self, parent_height: int, best_height: int, best_id: str) -> int:
        """A new best block does not postpone the blocks below it."""
        now = time.monotonic()
        self._due_times = {
            height: due_time
            for height, due_time in self._due_times.items()
            if parent_height < height <= best_height
        }
        is_scheduled = best_id == self._best_id and best_height in self._due_times
        if best_height > parent_height and not is_scheduled:
            tag = self._options.coinbase_tag
            is_foreign = tag and tag not in split_block(self._node.read_block(best_id))[1]
            due_time = now + (random.uniform(*FOREIGN_BLOCK_DELAY_RANGE_S) if is_foreign else 0)
            self._due_times[best_height] = min(due_time, self._due_times.get(best_height, due_time))
            self._best_id = best_id
        due_heights = (height for height, due_time in self._due_times.items() if due_time <= now)
        return max(due_heights, default=parent_height)

    def _record_new_copies(self, height: int, native_id: str) -> bool:
        """Returns whether native_id has a new copy, which the next update may choose as head."""
        blocks = list_held_blocks(self._relay, height)
        copy_ids = {block["block_id"] for block in blocks if block["extra"] == native_id}
        if copy_ids <= self._known_copy_ids:
            return False
        self._known_copy_ids = copy_ids
        return True

    def _publish_blocks(self, parent: CommonBlock, last_height: int) -> None:
        for height in range(parent.height + 1, last_height + 1):
            native_id = self._node.call_method("getblockhash", self._options.base_height + height)
            data = read_complete_block(self._node, native_id)
            if get_native_parent_id(data) != parent.native_id:
                return  # The best chain has changed.
            if self._record_new_copies(height, native_id):
                return
            extra = bytes.fromhex(native_id)
            block = self._relay.publish_block(parent.block_id, split_block(data), extra)
            self._submitter.mark_checked(block)
            parent = CommonBlock(block["block_id"], height, native_id)
            logging.info("published native_id=%s height=%d", native_id, height)

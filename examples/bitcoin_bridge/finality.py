"""Chooses the block to finalize, once other bridges can no longer prefer another copy of it."""

import math
import time
from collections import deque

from blockrelay_client import Block, RelayClient, Status

from .held_blocks import list_held_blocks
from .submitter import find_parent

# Assumes that every relay learns of concurrently published copies of a block within this time.
FINALITY_DELAY_S = 10.0
# The delay while the relay has missing blocks or is unready. A faulty peer may never supply them.
TRANSFER_TIMEOUT_S = 300.0


class FinalityTracker:
    def __init__(self, relay: RelayClient, depth: int | None) -> None:
        self._relay = relay
        self._depth = depth
        # The heads whose delay has not expired, each with the time at which it became the head.
        self._recent_heads: deque[tuple[float, Block]] = deque()
        # The latest head before those.
        self._delayed_head: Block | None = None
        # The time of the first side block of each height and producer key. Later ones do not count,
        # so that a faulty producer cannot restart a delay indefinitely.
        self._side_block_times: dict[tuple[int, str], float] = {}
        # The relay counts no missing block while its holder reconnects, so one sample ends no wait.
        self._last_transfer_time = -math.inf
        self._has_transfer = False

    def add_head(self, head: Block) -> None:
        if self._depth is not None:
            self._recent_heads.append((time.monotonic(), head))

    def expire_delays(self, status: Status) -> None:
        """Must precede the listing of the copies among which the next head is chosen.

        A new side block up to a head's height restarts its delay: a copy of that head may follow.
        """
        # A transfer may have lasted until the first status without it, which can be seconds later.
        had_transfer = self._has_transfer
        self._has_transfer = not status["ready"] or status["missing_block_count"] > 0
        if had_transfer or self._has_transfer:
            self._last_transfer_time = time.monotonic()
        if not self._recent_heads:
            return
        is_current = time.monotonic() - self._last_transfer_time >= FINALITY_DELAY_S
        cutoff_time = time.monotonic() - (FINALITY_DELAY_S if is_current else TRANSFER_TIMEOUT_S)
        self._record_side_blocks(status["finalized_height"])
        min_side_height = min(
            (
                height
                for (height, _), time_s in self._side_block_times.items()
                if time_s > cutoff_time
            ),
            default=math.inf,
        )
        while self._recent_heads:
            start_time, head = self._recent_heads[0]
            if start_time > cutoff_time or head["height"] >= min_side_height:
                break
            self._delayed_head = self._recent_heads.popleft()[1]

    def find_finalized_id(self, head: Block, status: Status) -> str | None:
        """Returns None unless the finalized block can advance to an ancestor of head."""
        if self._depth is None or head["height"] - self._depth <= status["finalized_height"]:
            return None
        blocks = self._list_required_descendants(head)
        height = min((block["height"] for block in blocks), default=0) - self._depth
        if height <= status["finalized_height"]:
            return None
        ancestor_ids = {self._find_ancestor_id(block, height) for block in blocks}
        return ancestor_ids.pop() if len(ancestor_ids) == 1 else None

    def _record_side_blocks(self, finalized_height: int) -> None:
        times = self._side_block_times
        for block in self._relay.list_side_blocks():
            times.setdefault((block["height"], block["producer_key"]), time.monotonic())
        self._side_block_times = {key: times[key] for key in times if key[0] > finalized_height}

    def _list_required_descendants(self, head: Block) -> list[Block]:
        """Returns the blocks on which bridges may be building, or none if those are unknown."""
        # Bridges with the same key publish identical copies.
        if len({producer["key"] for producer in self._relay.get_producers()}) == 1:
            return [head]
        delayed_head = self._delayed_head
        if not delayed_head:
            return []
        if delayed_head["block_id"] == head["block_id"]:
            return [head]
        blocks = list_held_blocks(self._relay, delayed_head["height"])
        native_id = delayed_head["extra"]
        copies = [block for block in blocks if block["delivered"] and block["extra"] == native_id]
        return [head, *copies] if copies else []

    def _find_ancestor_id(self, block: Block | None, height: int) -> str | None:
        while block and block["height"] > height:
            block = find_parent(self._relay, block)
        return block["block_id"] if block else None

"""Chooses the block to finalize, once other bridges can no longer prefer another copy of it."""

import time
from collections import deque

from blockrelay_client import Block, RelayClient, Status

from .submitter import find_parent

# Concurrently published copies of a native block reach every connected relay within this time.
FINALITY_DELAY_S = 10.0


class FinalityTracker:
    def __init__(self, relay: RelayClient, depth: int | None) -> None:
        self._relay = relay
        self._depth = depth
        # The heads of the last FINALITY_DELAY_S, each with the time at which that delay ends.
        self._recent_heads: deque[tuple[float, Block]] = deque()
        # The latest head before those.
        self._delayed_head: Block | None = None

    def add_head(self, head: Block) -> None:
        self._recent_heads.append((time.monotonic() + FINALITY_DELAY_S, head))

    def expire_delays(self) -> None:
        """Must precede the listing of the copies among which the next head is chosen."""
        while self._recent_heads and self._recent_heads[0][0] <= time.monotonic():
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
        blocks = self._relay.list_blocks(delayed_head["height"])
        native_id = delayed_head["extra"]
        copies = [block for block in blocks if block["delivered"] and block["extra"] == native_id]
        return [head, *copies] if copies else []

    def _find_ancestor_id(self, block: Block | None, height: int) -> str | None:
        while block and block["height"] > height:
            block = find_parent(self._relay, block)
        return block["block_id"] if block else None

"""The head, finality, rejections and prune height that a ledger's requests imply for one node.

"Possibly" means at some time in the interval, and "confirmed" means throughout it. Queries are
valid once the whole history is loaded.
"""

import math
from collections import defaultdict
from functools import cache
from typing import NamedTuple

from . import records
from .block_format import Header
from .block_tree import BlockTree
from .register import Register


class Head(NamedTuple):
    head_id: str | None = None
    finalized_id: str | None = None


class Decisions:
    def __init__(self, tree: BlockTree) -> None:
        self.head = Register(Head())
        self._tree = tree
        self._requested_prune_height = Register(0)
        self._rejections: defaultdict[str, Register[bool]] = defaultdict(lambda: Register(False))
        self._retaining_starts: list[tuple[float, int]] = []
        self._prune_times_ms: list[float] = []  # When the prune height may have risen.
        self._first_undo_ms = math.inf
        self._get_first_prune_time = cache(self._find_first_prune_time)
        self.get_max_prune_height = cache(self._compute_max_prune_height)

    def add_record(self, record: records.NodeRecord) -> None:
        match record:
            case records.SetHead(head_id=head_id, finalized_id=finalized_id):
                self.head.add_update(
                    record, lambda head: Head(head_id, finalized_id or head.finalized_id)
                )
                self._prune_times_ms.append(record.start_ms)
                self._add_implied_undo(record)
            case records.Prune(below_height=height):
                self._requested_prune_height.add_update(record, lambda old: max(old, height))
                self._prune_times_ms.append(record.start_ms)
            case records.UndoPrune(from_height=height):
                self._requested_prune_height.add_update(record, lambda old: min(old, height))
            case records.Reject():
                self._rejections[record.block_id].add_update(record, lambda _: True)
            case records.UndoReject():
                self._rejections[record.block_id].add_update(record, lambda _: False)
            case records.NodeStart():
                self._add_start(record)
        if isinstance(record, records.UndoPrune | records.UndoReject):
            self._first_undo_ms = min(self._first_undo_ms, record.start_ms)

    def _add_implied_undo(self, request: records.SetHead) -> None:
        """A head below the prune height lowers that height, so that its children can arrive."""
        from_height = self._tree.get_height(request.head_id) + 1
        heights = self._requested_prune_height.get_possible_values(request.time_ms, request.time_ms)
        if from_height < max(heights) and not request.is_client_error:
            self.add_record(
                records.UndoPrune(
                    time_ms=request.time_ms,
                    requested_at_ms=request.start_ms,
                    node=request.node,
                    status=0,
                    from_height=from_height,
                )
            )

    def _add_start(self, start: records.NodeStart) -> None:
        if start.retain_height_count is not None:
            self._retaining_starts.append((start.time_ms, start.retain_height_count))
            self._prune_times_ms.append(start.time_ms)
        if start.checkpoint_id:

            def filter_id(block_id: str | None) -> str | None:
                is_kept = block_id and self._tree.descends_from(block_id, start.checkpoint_id)
                return block_id if is_kept else None

            reset = records.Reply(time_ms=start.time_ms, node=start.node, status=0)
            self.head.add_update(reset, lambda head: Head(*map(filter_id, head)))

    def get_finalized_heights(self, start_ms: float, end_ms: float) -> set[int]:
        heads = self.head.get_possible_values(start_ms, end_ms)
        return {self._tree.get_height(head.finalized_id) for head in heads}

    def get_min_prune_height(self, start_ms: float, end_ms: float) -> int:
        return min(self._requested_prune_height.get_possible_values(start_ms, end_ms))

    def _compute_max_prune_height(self, start_ms: float, end_ms: float) -> int:
        height = max(self._requested_prune_height.get_possible_values(start_ms, end_ms))
        if counts := [count for time_ms, count in self._retaining_starts if time_ms <= end_ms]:
            height = max(height, max(self.get_finalized_heights(end_ms, end_ms)) - min(counts))
        return height

    def _find_first_prune_time(self, height: int) -> float | None:
        times = self._prune_times_ms
        return min((t for t in times if height < self.get_max_prune_height(t, t)), default=None)

    def was_possibly_pruned(self, height: int, end_ms: float) -> bool:
        """Includes a prune that was undone."""
        time_ms = self._get_first_prune_time(height)
        return time_ms is not None and time_ms <= end_ms

    def is_possibly_rejected(self, block_id: str, start_ms: float, end_ms: float) -> bool:
        return any(
            any(register.get_possible_values(start_ms, end_ms))
            and self._tree.descends_from(block_id, rejected_id)
            for rejected_id, register in self._rejections.items()
        )

    def list_confirmed_rejections(self, start_ms: float, end_ms: float) -> list[str]:
        return [
            rejected_id
            for rejected_id, register in self._rejections.items()
            if all(register.get_possible_values(start_ms, end_ms))
        ]

    def is_possibly_excluded(self, header: Header, start_ms: float, end_ms: float) -> bool:
        """Returns whether the block may be pruned or rejected."""
        is_pruned = header.height < self.get_max_prune_height(start_ms, end_ms)
        return is_pruned or self.is_possibly_rejected(header.block_id, start_ms, end_ms)

    def was_possibly_deleted(self, block_id: str, end_ms: float) -> bool:
        """Includes a prune or rejection that was undone."""
        is_pruned = self.was_possibly_pruned(self._tree.get_height(block_id), end_ms)
        return is_pruned or self.is_possibly_rejected(block_id, 0, end_ms)

    def may_need_restoration(self, block_id: str, end_ms: float) -> bool:
        """After an undo, a deleted block is not held until it is fetched or imported again."""
        return self._first_undo_ms <= end_ms and self.was_possibly_deleted(block_id, end_ms)

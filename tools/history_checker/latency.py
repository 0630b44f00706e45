"""Each block's eligible nodes and t95."""

import math
from dataclasses import dataclass
from functools import lru_cache

from .history import History, Publication

# Promise 5's limit on t95, and the length of the interval that decides eligibility.
DEADLINE_MS = 3000.0


@dataclass(frozen=True)
class BlockLatency:
    block: Publication
    eligible_nodes: set[int]
    t95_ms: float | None  # None without eligible nodes; infinite if too few hold the block.
    is_fault_free: bool  # Whether promise 5 applies.


def _measure_block(history: History, block: Publication) -> BlockLatency:
    start_ms = block.request.time_ms
    end_ms = start_ms + DEADLINE_MS
    eligible_nodes = history.network.find_eligible_nodes(block.request.node, start_ms, end_ms)
    held_ms = dict.fromkeys(eligible_nodes, math.inf)
    is_fault_free = not history.network.get_active_faults(start_ms, end_ms)
    is_fault_free &= eligible_nodes <= history.network.get_unbanned_subgraph(start_ms, end_ms).nodes
    for node in history.node_histories:
        if node.node in eligible_nodes:
            elapsed_ms = node.get_event_time("held", block.header.block_id) - start_ms
            held_ms[node.node] = min(held_ms[node.node], elapsed_ms)
            is_fault_free &= node.must_accept_block(block.header, start_ms, end_ms)
    rank = (95 * len(held_ms) + 99) // 100
    t95_ms = sorted(held_ms.values())[rank - 1] if held_ms else None
    return BlockLatency(block, eligible_nodes, t95_ms, is_fault_free)


@lru_cache(maxsize=1)
def measure_latencies(history: History) -> list[BlockLatency]:
    """Omits the blocks that were never published, which are those that no node reported held."""
    return [
        _measure_block(history, block)
        for block_id, block in history.blocks.items()
        if any(block_id in node.held_at_ms for node in history.node_histories)
    ]

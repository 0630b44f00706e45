"""Promises 4 and 5: which blocks a node must hold, and by when."""

from collections.abc import Iterator
from dataclasses import replace

from ..history import History
from ..latency import DEADLINE_MS, measure_latencies
from ..node_history import NodeHistory
from ..records import Read
from ..violation import Violation


def _is_holder(node: NodeHistory, block_id: str, end_ms: float) -> bool:
    if not node.decisions.was_possibly_deleted(block_id, end_ms):
        return node.was_held_before(block_id, end_ms)
    # A restored block has no second event, so only its final read shows that it is back.
    return any(
        read.block_id == block_id and read.is_success and read.start_ms >= end_ms
        for read in node.get_records(Read)
    )


def check_propagation(history: History) -> Iterator[Violation]:
    """Every holder counts as a source, which is stricter than the producer alone."""
    end_ms = history.observation_end_ms
    subgraph = history.network.get_unbanned_subgraph(end_ms, end_ms)
    nodes = history.latest_histories
    for block_id, block in history.blocks.items():
        if block.validity_error:
            continue
        relays = subgraph.nodes.intersection(
            index for index in nodes if nodes[index].must_accept_block(block.header, end_ms, end_ms)
        )
        holders = [index for index in relays if _is_holder(nodes[index], block_id, end_ms)]
        for index in sorted(replace(subgraph, nodes=relays).find_reachable_nodes(holders)):
            if nodes[index].get_event_time("held", block_id) > end_ms:
                message = (
                    f"no held event {end_ms - block.request.time_ms:.0f} ms after the publish "
                    f"call, although connected to a holder (holder_count={len(holders)})"
                )
                yield Violation("missing-block", index, block_id, message)
            elif not _is_holder(nodes[index], block_id, end_ms):
                message = "not fetched again after an undo, although connected to a holder"
                yield Violation("missing-block", index, block_id, message)


def check_deadline(history: History) -> Iterator[Violation]:
    for latency in measure_latencies(history):
        if latency.is_fault_free and latency.t95_ms is not None and latency.t95_ms > DEADLINE_MS:
            message = f"t95_ms={latency.t95_ms:.1f} exceeds {DEADLINE_MS:.0f}"
            yield Violation("late-block", None, latency.block.header.block_id, message)

"""Promises 4 and 5, and readiness: which blocks a node must hold, and by when."""

from collections.abc import Iterator
from dataclasses import replace

from ..history import History
from ..latency import DEADLINE_MS, measure_latencies
from ..node_history import NodeHistory
from ..records import NodeRecord, Read, Readiness
from ..violation import Violation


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
        holders = [index for index in relays if nodes[index].was_held_before(block_id, end_ms)]
        for index in sorted(replace(subgraph, nodes=relays).find_reachable_nodes(holders)):
            if nodes[index].get_event_time("held", block_id) > end_ms:
                message = (
                    f"no held event {end_ms - block.request.time_ms:.0f} ms after the publish "
                    f"call, although connected to a holder (holder_count={len(holders)})"
                )
                yield Violation("missing-block", index, block_id, message)


def check_deadline(history: History) -> Iterator[Violation]:
    for latency in measure_latencies(history):
        if latency.is_fault_free and latency.t95_ms is not None and latency.t95_ms > DEADLINE_MS:
            message = f"t95_ms={latency.t95_ms:.1f} exceeds {DEADLINE_MS:.0f}"
            yield Violation("late-block", None, latency.block.header.block_id, message)


def _check_catch_up(
    history: History, node: NodeHistory, process: list[NodeRecord]
) -> Iterator[Violation]:
    ready = next(
        (item for item in process if isinstance(item, Readiness) and item.is_success), None
    )
    if ready is None:
        return
    start_ms = history.network.get_restart_time(node.node, process[0].time_ms)
    subgraph = history.network.get_unbanned_subgraph(start_ms, ready.time_ms)
    if node.node not in subgraph.nodes:
        return
    neighbors = set(subgraph.get_neighbors(node.node))
    peers = {  # A peer's later history replaces the one before its wipe.
        peer.node: peer
        for peer in history.node_histories
        if peer.node in neighbors
        and history.network.get_restart_time(peer.node, peer.processes[0][0].time_ms) <= start_ms
    }
    for read in process:
        if not isinstance(read, Read) or not read.is_error or read.start_ms < ready.time_ms:
            continue
        block = history.blocks.get(read.block_id)
        if block is None or not node.must_accept_block(block.header, start_ms, read.time_ms):
            continue
        holders = [
            peer.node
            for peer in peers.values()
            if peer.was_held_before(read.block_id, start_ms)
            and peer.must_accept_block(block.header, start_ms, ready.time_ms)
        ]
        if holders:
            message = (
                f"ready at {ready.time_ms:.1f} ms, but a later read has status={read.status}; "
                f"reachable peers {holders} held the block before the start at {start_ms:.1f} ms"
            )
            yield Violation("premature-readiness", node.node, read.block_id, message)


def check_readiness(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        for process in node.processes:
            yield from _check_catch_up(history, node, process)

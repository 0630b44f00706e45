"""Pruning, checkpoints and producer rotation: which blocks a node must not hold."""

from collections.abc import Iterator

from ..history import History
from ..node_history import NodeHistory, is_admitted
from ..records import Event, GetProducers, Read, Subscribe
from ..violation import Violation


def _check_pruned_reads(history: History, node: NodeHistory) -> Iterator[Violation]:
    for read in node.get_records(Read):
        block = history.blocks.get(read.block_id)
        if (
            block
            and read.status not in (0, 410)
            and read.block_id in node.held_at_ms
            and block.header.height
            < node.decisions.get_min_prune_height(read.start_ms, read.time_ms)
        ):
            message = f"the read at {read.start_ms:.1f} ms has status={read.status}, expected 410"
            yield Violation("pruned-block-status", node.node, read.block_id, message)


def _check_pruned_events(node: NodeHistory) -> Iterator[Violation]:
    """A subscription that precedes the prune may still have the deleted events in transit."""
    request_times = {
        record.subscription: record.requested_at_ms or process[0].time_ms
        for process in node.processes
        for record in process
        if isinstance(record, Subscribe)
    }
    for event in node.get_records(Event):
        request_ms = request_times.get(event.subscription, 0)
        if event.height < node.decisions.get_min_prune_height(request_ms, event.time_ms):
            message = f"subscription={event.subscription} has the pruned event id={event.id}"
            yield Violation("pruned-event", node.node, event.block_id, message)


def check_pruning(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        yield from _check_pruned_reads(history, node)
        yield from _check_pruned_events(node)


def check_checkpoints(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        for block_id in node.held_at_ms:
            if block := history.blocks.get(block_id):
                earliest_fetch_ms = max(block.request.time_ms, node.processes[0][0].time_ms)
                checkpoint_height = node.get_checkpoint_height(earliest_fetch_ms)
                if 0 < block.header.height <= checkpoint_height:
                    message = f"held at height={block.header.height} with {checkpoint_height=}"
                    yield Violation("block-below-checkpoint", node.node, block_id, message)


def check_producer_sets(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        for block_id, held_at_ms in node.held_at_ms.items():
            if block := history.blocks.get(block_id):
                header = block.header
                producer_sets = node.producers.get_possible_values(
                    block.request.time_ms, held_at_ms
                )
                if not any(is_admitted(header, producers) for producers in producer_sets):
                    message = (
                        f"held at {held_at_ms:.1f} ms, but producer_key={header.producer_key} "
                        f"is not in the node's set at height={header.height}"
                    )
                    yield Violation("unauthorized-producer", node.node, block_id, message)
        for reply in node.get_records(GetProducers):
            producer_sets = node.producers.get_possible_values(reply.start_ms, reply.time_ms)
            if reply.is_success and frozenset(reply.producers) not in producer_sets:
                message = f"producers={reply.producers} at {reply.time_ms:.1f} ms is not current"
                yield Violation("wrong-producer-set", node.node, None, message)

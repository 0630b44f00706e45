"""Promises 1 and 2: a held block is valid, and stays readable."""

from collections.abc import Iterator

from ..block_format import is_valid_signature
from ..history import History, Publication
from ..node_history import NodeHistory
from ..records import Read
from ..violation import Violation


def _check_read_contents(read: Read, block: Publication) -> Iterator[Violation]:
    if read.header != block.header.encoding:
        message = f"header={read.header} does not hash to the block ID"
        yield Violation("wrong-header", read.node, read.block_id, message)
    if not is_valid_signature(block.header, read.signature):
        message = f"signature={read.signature} does not verify"
        yield Violation("wrong-signature", read.node, read.block_id, message)
    if (read.list_bytes, read.list_sha256) != (block.list_bytes, block.list_sha256):
        message = (
            f"list_bytes={read.list_bytes} list_sha256={read.list_sha256}, "
            f"expected {block.list_bytes} and {block.list_sha256}"
        )
        yield Violation("wrong-contents", read.node, read.block_id, message)


def check_integrity(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        for block_id, time_ms in node.held_at_ms.items():
            if block_id not in history.blocks:
                message = f"held at {time_ms:.1f} ms, but no publish request has this block ID"
                yield Violation("unknown-block", node.node, block_id, message)
            elif error := history.blocks[block_id].validity_error:
                yield Violation("invalid-block", node.node, block_id, f"held although {error}")
        for read in node.get_records(Read):
            if read.is_success and read.block_id in history.blocks:
                yield from _check_read_contents(read, history.blocks[read.block_id])


def _is_possibly_unrestored(node: NodeHistory, block: Publication, read: Read) -> bool:
    """Returns whether an undone prune or rejection may follow the block's last successful read."""
    if not node.decisions.may_need_restoration(read.block_id, read.time_ms):
        return False
    success_times = (
        other.start_ms
        for other in node.get_records(Read)
        if other.block_id == read.block_id and other.is_success and other.time_ms < read.start_ms
    )
    start_ms = max(success_times, default=0)
    return node.decisions.is_possibly_excluded(block.header, start_ms, read.time_ms)


def check_durability(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        for read in node.get_records(Read):
            block = history.blocks.get(read.block_id)
            if read.is_success or not block:
                continue
            interval = read.start_ms, read.time_ms
            if read.status == 410 and node.decisions.is_possibly_excluded(block.header, *interval):
                continue
            if read.status in (404, 503) and _is_possibly_unrestored(node, block, read):
                continue
            is_running = history.network.is_running(node.node, read.start_ms, read.time_ms)
            if (read.is_error or is_running) and node.was_held_before(read.block_id, read.start_ms):
                message = (
                    f"held at {node.held_at_ms[read.block_id]:.1f} ms, "
                    f"but the read at {read.start_ms:.1f} ms has status={read.status}"
                )
                yield Violation("lost-block", node.node, read.block_id, message)


def check_read_errors(history: History) -> Iterator[Violation]:
    """Covers the blocks that a node does not hold; check_durability covers the others."""
    for node in history.node_histories:
        for read in node.get_records(Read):
            block = history.blocks.get(read.block_id)
            if not block or not read.is_error or node.was_held_before(read.block_id, read.start_ms):
                continue
            expected_statuses = [404, 503]
            if node.decisions.is_possibly_excluded(block.header, read.start_ms, read.time_ms):
                expected_statuses.append(410)
            if read.status not in expected_statuses:
                message = f"status={read.status}, expected one of {expected_statuses}"
                yield Violation("wrong-read-status", node.node, read.block_id, message)

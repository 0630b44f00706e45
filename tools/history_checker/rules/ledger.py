"""The ledger's decisions: the head, finality, rejection and retention."""

import math
from collections.abc import Iterator

from ..decisions import Head
from ..history import History
from ..node_history import NodeHistory
from ..records import NodeStatus, Prune, Read, Reject, Reply, SetHead
from ..violation import Violation

# Retention may follow the reply to PUT /v1/head, or the node's start, by this long.
RETENTION_TIMEOUT_MS = 3000.0


def _make_status_violation(reply: Reply, block_id: str | None, reason: str) -> Violation:
    message = f"{type(reply).__name__} at {reply.start_ms:.1f} ms has status={reply.status}"
    return Violation("wrong-decision-status", reply.node, block_id, f"{message} although {reason}")


def _check_set_head(history: History, node: NodeHistory, reply: SetHead) -> Iterator[Violation]:
    interval = reply.start_ms, reply.time_ms
    lowest_id = reply.finalized_id or reply.head_id
    consistency = [
        history.tree.descends_from(reply.head_id, lowest_id)
        and history.tree.descends_from(lowest_id, head.finalized_id)
        for head in node.decisions.head.get_possible_values(reply.start_ms, -math.inf)
    ]
    if reply.is_success and not any(consistency):
        reason = "the head and the old and new finalized blocks are not on one chain in that order"
        yield _make_status_violation(reply, reply.head_id, reason)
    elif reply.is_success and node.is_confirmed_rejected(reply.head_id, *interval):
        yield _make_status_violation(reply, reply.head_id, "the head is rejected")
    elif reply.is_success and history.was_never_delivered(node, reply.head_id, reply.time_ms):
        yield _make_status_violation(reply, reply.head_id, "the head is not delivered")
    elif (
        reply.is_client_error
        and all(consistency)
        and all(
            history.was_delivered_before(node, block_id, reply.start_ms)
            and not node.decisions.was_possibly_deleted(block_id, reply.time_ms)
            and history.tree.get_height(block_id) >= node.get_checkpoint_height(reply.time_ms)
            for block_id in (reply.head_id, lowest_id)
        )
    ):
        yield _make_status_violation(reply, reply.head_id, "the request is valid")


def _check_reject(history: History, node: NodeHistory, reply: Reject) -> Iterator[Violation]:
    is_on_accepted_chain = [
        head.head_id is not None and history.tree.descends_from(head.head_id, reply.block_id)
        for head in node.decisions.head.get_possible_values(reply.start_ms, reply.time_ms)
    ]
    if reply.is_success and all(is_on_accepted_chain):
        yield _make_status_violation(reply, reply.block_id, "the block is the head or its ancestor")
    elif (
        reply.is_client_error
        and not any(is_on_accepted_chain)
        and node.was_held_before(reply.block_id, reply.start_ms)
        and not node.decisions.was_possibly_deleted(reply.block_id, reply.time_ms)
        and history.tree.get_height(reply.block_id) > node.get_checkpoint_height(reply.time_ms)
    ):
        yield _make_status_violation(reply, reply.block_id, "the block is held and not accepted")


def _check_prune(node: NodeHistory, reply: Prune) -> Iterator[Violation]:
    heights = node.decisions.get_finalized_heights(reply.start_ms, reply.time_ms)
    previous_height = node.decisions.get_max_prune_height(reply.start_ms, -math.inf)
    if (
        reply.is_success
        and 0 not in heights
        and reply.below_height > max(*heights, previous_height)
    ):
        reason = f"below_height={reply.below_height} exceeds finalized_height={max(heights)}"
        yield _make_status_violation(reply, None, reason)


def _check_status(history: History, node: NodeHistory, status: NodeStatus) -> Iterator[Violation]:
    interval = status.start_ms, status.time_ms
    head = Head(status.head_id, status.finalized_id)
    is_height_known = status.finalized_id is None or status.finalized_id in history.blocks
    if status.finalized_height is not None and (
        head not in node.decisions.head.get_possible_values(*interval)
        or (is_height_known and status.finalized_height != history.tree.get_height(head[1]))
    ):
        message = f"{head}, finalized_height={status.finalized_height} at {status.time_ms:.1f} ms"
        yield Violation("wrong-head", node.node, status.head_id, f"{message} is not current")
    if status.prune_height is None:
        return
    minimum = node.decisions.get_min_prune_height(*interval)
    due_ms = status.start_ms - RETENTION_TIMEOUT_MS
    start = node.get_latest_start(status.start_ms)
    if start.retain_height_count is not None and (
        start.time_ms <= due_ms and history.network.is_running(node.node, due_ms, status.start_ms)
    ):
        finalized_height = min(node.decisions.get_finalized_heights(due_ms, due_ms))
        minimum = max(minimum, finalized_height - start.retain_height_count)
    maximum = node.decisions.get_max_prune_height(*interval)
    # No block has height 0, so the prune heights 0 and 1 are equivalent.
    if not minimum <= max(1, status.prune_height) <= max(1, maximum):
        message = f"prune_height={status.prune_height}, expected {minimum} to {maximum}"
        yield Violation("wrong-prune-height", node.node, None, f"{message} at {interval[1]:.1f} ms")


def _check_held_blocks(history: History, node: NodeHistory) -> Iterator[Violation]:
    for block_id, held_ms in node.held_at_ms.items():
        if not (block := history.blocks.get(block_id)):
            continue
        interval = block.request.time_ms, held_ms
        finalized_height = min(node.decisions.get_finalized_heights(*interval))
        if 0 < block.header.height <= finalized_height:
            message = f"published at height={block.header.height} with {finalized_height=}"
            yield Violation("block-below-finality", node.node, block_id, message)
        if node.is_confirmed_rejected(block.header.parent_id, *interval):
            message = f"held at {held_ms:.1f} ms, although published after its parent's rejection"
            yield Violation("rejected-block-held", node.node, block_id, message)
    for read in node.get_records(Read):
        interval = read.start_ms, read.time_ms
        if read.status not in (0, 410) and node.is_confirmed_rejected(read.block_id, *interval):
            message = f"the read at {read.start_ms:.1f} ms has status={read.status}, expected 410"
            yield Violation("rejected-block-status", node.node, read.block_id, message)


def check_decisions(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        yield from _check_held_blocks(history, node)
        for set_head in node.get_records(SetHead):
            yield from _check_set_head(history, node, set_head)
        for reject in node.get_records(Reject):
            yield from _check_reject(history, node, reject)
        for prune in node.get_records(Prune):
            yield from _check_prune(node, prune)
        for status in node.get_records(NodeStatus):
            if status.is_success:
                yield from _check_status(history, node, status)

"""Replies to publish calls, for node-signed and ledger-signed headers."""

from collections import defaultdict
from collections.abc import Iterator

from ..block_format import is_valid_signature
from ..history import History, Publication
from ..records import PublishReply
from ..violation import Violation


def _check_success(history: History, call: Publication, reply: PublishReply) -> Iterator[Violation]:
    header = call.header
    if (reply.block_id, reply.header) != (header.block_id, header.encoding):
        message = f"block_id={reply.block_id} header={reply.header}, expected {header.encoding}"
        yield Violation("wrong-publish-reply", reply.node, header.block_id, message)
    elif not is_valid_signature(header, reply.signature):
        message = f"signature={reply.signature} does not verify"
        yield Violation("wrong-publish-reply", reply.node, header.block_id, message)
    error = call.validity_error
    if history.was_never_delivered(call.producer, header.parent_id, reply.time_ms):
        error = f"parent_id={header.parent_id} is not delivered"
    if error:
        message = f"status={reply.status} although {error}"
        yield Violation("invalid-publish-accepted", reply.node, header.block_id, message)


def _check_refusal(history: History, call: Publication, reply: PublishReply) -> Iterator[Violation]:
    start_ms = call.request.time_ms
    if (
        not call.validity_error
        and history.was_delivered_before(call.producer, call.header.parent_id, start_ms)
        and call.producer.must_accept_block(call.header, start_ms, reply.time_ms)
        and not call.producer.decisions.may_need_restoration(call.header.parent_id, reply.time_ms)
    ):
        parent = history.blocks.get(call.header.parent_id)
        if parent is None or call.header.height == parent.header.height + 1:
            message = f"status={reply.status} for a valid block with a delivered parent"
            yield Violation("valid-publish-refused", reply.node, call.header.block_id, message)


def _get_success_statuses(call: Publication, call_count: int) -> tuple[int, ...]:
    """call_count is the number of calls in the run that have the same block ID."""
    if call_count == 1:
        return (201,)
    if call.producer.decisions.may_need_restoration(call.header.block_id, call.request.time_ms):
        return (200, 201)
    held_at_ms = call.producer.held_at_ms.get(call.header.block_id, call.request.time_ms)
    return (200,) if held_at_ms < call.request.time_ms else (200, 201)


def _check_block(history: History, block_id: str, calls: list[Publication]) -> Iterator[Violation]:
    for call in calls:
        if call.reply and call.reply.is_error:
            yield from _check_refusal(history, call, call.reply)
        elif call.reply and call.reply.is_success:
            yield from _check_success(history, call, call.reply)
            expected_statuses = _get_success_statuses(call, len(calls))
            if call.reply.status not in expected_statuses:
                message = f"status={call.reply.status}, expected one of {list(expected_statuses)}"
                yield Violation("wrong-publish-status", call.reply.node, block_id, message)
    if all(call.reply and call.reply.is_client_error for call in calls):
        for node in history.node_histories:
            if block_id in node.held_at_ms:
                message = "held although every publish call for it has a 4xx status"
                yield Violation("refused-block-held", node.node, block_id, message)


def check_publications(history: History) -> Iterator[Violation]:
    calls_by_block = defaultdict(list)
    for call in history.publications.values():
        calls_by_block[call.header.block_id].append(call)
    for block_id, calls in calls_by_block.items():
        yield from _check_block(history, block_id, calls)

"""Promise 3, and the tip that follows from the deliveries."""

from collections.abc import Iterator

from ..history import History
from ..node_history import NodeHistory
from ..records import NodeStatus, PrunedEvent
from ..violation import Violation

# The event is committed with its last prerequisite, or directly afterwards.
DELIVERY_TIMEOUT_MS = 3000.0


def _was_reported_pruned(node: NodeHistory, height: int) -> bool:
    return any(height < event.below_height for event in node.get_records(PrunedEvent))


def _check_order(history: History, node: NodeHistory) -> Iterator[Violation]:
    held_ids = set()
    delivered_heights: dict[str, int] = {}
    for event in node.first_events.values():
        if event.event == "held":
            held_ids.add(event.block_id)
            continue
        prefix = f"{event.event} event id={event.id} at {event.time_ms:.1f} ms"
        if event.block_id not in held_ids:
            message = f"{prefix} has no preceding held event"
            yield Violation("delivery-before-held", node.node, event.block_id, message)
        delivered_heights |= history.get_root_heights(node, event.time_ms)
        parent_height = delivered_heights.get(event.parent_id)
        if parent_height is None and _was_reported_pruned(node, event.height - 1):
            parent_height = history.tree.get_height(event.parent_id)
        if parent_height is None:
            message = f"{prefix} precedes the delivery of parent_id={event.parent_id}"
            yield Violation("delivery-before-parent", node.node, event.block_id, message)
        elif event.event != ("delivered" if event.height == parent_height + 1 else "invalid"):
            message = f"{prefix} has height={event.height}; the parent has height={parent_height}"
            yield Violation("wrong-event-type", node.node, event.block_id, message)
        if event.event == "delivered":
            delivered_heights[event.block_id] = event.height


def _check_pending_blocks(history: History, node: NodeHistory) -> Iterator[Violation]:
    end_ms = history.observation_end_ms
    for (event_type, block_id), event in node.first_events.items():
        if (
            event_type == "held"
            and event.time_ms <= end_ms
            and history.was_delivered_before(node, event.parent_id, end_ms)
            and ("delivered", block_id) not in node.first_events
            and ("invalid", block_id) not in node.first_events
            and not node.decisions.was_possibly_deleted(block_id, end_ms)
            and event.height > node.get_checkpoint_height(end_ms)
        ):
            message = f"held at {event.time_ms:.1f} ms and not delivered, although its parent is"
            yield Violation("undelivered-block", node.node, block_id, message)


def _check_delivery_times(history: History, node: NodeHistory) -> Iterator[Violation]:
    """Finds a missed delivery that a restart or a later block repaired before the end."""
    for (event_type, block_id), event in node.first_events.items():
        due_ms = node.get_event_time("held", block_id)
        if event.parent_id != history.chain_id:
            due_ms = max(due_ms, node.get_event_time("delivered", event.parent_id))
        deadline_ms = due_ms + DELIVERY_TIMEOUT_MS
        is_late = event.time_ms > deadline_ms
        is_late = is_late and not node.decisions.was_possibly_deleted(block_id, deadline_ms)
        if is_late and history.network.is_running(node.node, due_ms, deadline_ms):
            message = f"{event_type} at {event.time_ms:.1f} ms, but due at {due_ms:.1f} ms"
            yield Violation("late-delivery", node.node, block_id, message)


def check_delivery(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        yield from _check_order(history, node)
        yield from _check_delivery_times(history, node)
    if history.is_complete:
        subgraph = history.network.get_subgraph(history.observation_end_ms, history.end_ms)
        for node in history.latest_histories.values():
            if node.node in subgraph.nodes:
                yield from _check_pending_blocks(history, node)


def _find_tip_error(
    history: History, node: NodeHistory, status: NodeStatus, head_id: str | None
) -> str | None:
    """Returns why the tip is wrong if head_id is the node's head."""
    if not history.tree.descends_from(status.tip_id, head_id):
        return f"the tip does not descend from {head_id=}"
    if node.is_confirmed_rejected(status.tip_id, status.start_ms, status.time_ms):
        return "the tip is rejected"
    candidates = [
        event
        for event in node.first_events.values()
        if event.height >= status.tip_height
        and event.event == "delivered"
        and history.tree.descends_from(event.block_id, head_id)
        and (
            event.block_id == status.tip_id
            or not node.decisions.is_possibly_rejected(event.block_id, 0, status.time_ms)
        )
    ]
    root_heights = history.get_root_heights(node, status.time_ms)
    heights = [event.height for event in candidates if event.time_ms < status.start_ms]
    minimum_height = max([*heights, *root_heights.values()])
    if status.tip_height < minimum_height:
        return f"tip_height={status.tip_height} after a delivery at height={minimum_height}"
    first = next((event for event in candidates if event.height == status.tip_height), None)
    if first and status.tip_id not in (first.block_id, *root_heights):
        return f"the first block delivered at tip_height={first.height} is {first.block_id}"
    return None


def check_tips(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        for status in node.get_records(NodeStatus):
            if not status.is_success:
                continue
            heads = node.decisions.head.get_possible_values(status.start_ms, status.time_ms)
            errors = [_find_tip_error(history, node, status, head.head_id) for head in heads]
            if all(errors):
                message = f"{errors[0]}, at {status.time_ms:.1f} ms"
                yield Violation("wrong-tip", node.node, status.tip_id, message)

"""A reader gets `pruned` exactly where a prune has deleted events that it had not read."""

import math
from bisect import bisect_right
from collections.abc import Iterator

from ..history import History
from ..node_history import NodeHistory
from ..records import Event, PrunedEvent, Subscribe
from ..violation import Violation


class _EventOrder:
    def __init__(self, history: History, node: NodeHistory) -> None:
        self._history = history
        self._node = node
        self._indexes = {
            subscription: {event.id: index for index, event in enumerate(stream)}
            for subscription, stream in node.streams.items()
        }
        self._publications = sorted(
            (history.blocks[block_id].request.time_ms, block_id)
            for block_id in node.held_at_ms.keys() & history.blocks.keys()
        )

    def list_heights_between(self, earlier: Event, later: Event) -> Iterator[int]:
        """Yields the heights of events that are known to lie between two events of the log."""
        for subscription, indexes in self._indexes.items():
            if earlier.id in indexes and later.id in indexes:
                stream = self._node.streams[subscription]
                events = stream[indexes[earlier.id] + 1 : indexes[later.id]]
                yield from (event.height for event in events if isinstance(event, Event))
        # No subscription may have read the event, but a publish reply or a read implies it.
        if later_block := self._history.blocks.get(later.block_id):
            end_ms = later_block.request.time_ms
            first, last = (
                bisect_right(self._publications, (t,)) for t in (earlier.time_ms, end_ms)
            )
            for _, block_id in self._publications[first:last]:
                if self._node.held_at_ms[block_id] < end_ms:
                    yield self._history.tree.get_height(block_id)


def _check_gaps(history: History, node: NodeHistory) -> Iterator[Violation]:
    order = _EventOrder(history, node)
    first_observations = {event.id: event for event in reversed(node.get_records(Event))}
    for subscribe in node.get_records(Subscribe):
        # A replay from the start silently omits what was pruned before it.
        silent_until_ms = -math.inf if subscribe.last_event_id else subscribe.time_ms
        previous = first_observations.get(subscribe.last_event_id or "")
        for event in node.streams.get(subscribe.subscription, []):
            if previous and isinstance(event, Event):
                for height in order.list_heights_between(previous, event):
                    is_silent = node.decisions.was_possibly_pruned(height, silent_until_ms)
                    if node.decisions.was_possibly_pruned(height, event.time_ms) and not is_silent:
                        message = (
                            f"subscription={event.subscription} skips an event of {height=} "
                            f"between id={previous.id} and id={event.id}"
                        )
                        yield Violation("unreported-prune", node.node, None, message)
                        break
            previous = first_observations.get(event.id)


def check_pruned_events(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        if node.decisions.was_possibly_pruned(1, math.inf):
            yield from _check_gaps(history, node)
        block_event_ids = {event.id for event in node.first_events.values()}
        for event in node.get_records(PrunedEvent):
            if not node.decisions.was_possibly_pruned(event.below_height - 1, event.time_ms):
                message = f"id={event.id} has below_height={event.below_height}, unlike any prune"
                yield Violation("false-pruned-event", node.node, None, message)
            if event.id in block_event_ids:
                message = f"id={event.id} names both a pruned event and a block's event"
                yield Violation("reused-event-id", node.node, None, message)

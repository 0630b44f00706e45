"""The event log: unique IDs, and one order without gaps on every subscription."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..history import History
from ..node_history import NodeHistory
from ..records import Event, Subscribe
from ..violation import Violation

# A subscription that lacks an event this long after another one supplied it has lost the event.
STREAM_TIMEOUT_MS = 3000.0


class _ObservedLog:
    """One node's events in order of first observation.

    Each subscription starts at an observed event and has no gaps, so this is the log's order.
    The exception is an event that a concurrent prune deletes, which the comparisons skip.
    """

    def __init__(self, history: History, node: NodeHistory) -> None:
        self._history = history
        self._node = node
        self._events: list[Event] = []
        self._cursors: dict[str | None, int] = {None: 0}  # The index that follows each event ID.
        self._streams: defaultdict[int, list[Event]] = defaultdict(list)
        for event in node.get_records(Event):
            self._streams[event.subscription].append(event)
            if event.id not in self._cursors:
                self._events.append(event)
                self._cursors[event.id] = len(self._events)
        for subscribe in node.get_records(Subscribe):
            cursor = self._cursors.get(subscribe.last_event_id, 0)
            for item in node.streams.get(subscribe.subscription, []):
                # A pruned event has the position of its predecessor.
                cursor = self._cursors.setdefault(item.id, cursor)

    def check_events(self) -> Iterator[Violation]:
        for event in self._events:
            first = self._node.first_events[event.event, event.block_id]
            if first.id != event.id:
                message = f"two {event.event} events, id={first.id} and id={event.id}"
                yield Violation("duplicate-event", event.node, event.block_id, message)
        for event in self._node.get_records(Event):
            if block := self._history.blocks.get(event.block_id):
                header = block.header
                if (event.height, event.parent_id) != (header.height, header.parent_id):
                    message = (
                        f"event id={event.id} has height={event.height} "
                        f"parent_id={event.parent_id}, expected {header.height} {header.parent_id}"
                    )
                    yield Violation("wrong-event-fields", event.node, event.block_id, message)

    def check_subscription(self, subscribe: Subscribe) -> Iterator[Violation]:
        expected_status = 200 if subscribe.last_event_id in self._cursors else 410
        if subscribe.status not in (0, expected_status):
            message = (
                f"subscription={subscribe.subscription} last_event_id={subscribe.last_event_id} "
                f"has status={subscribe.status}, expected {expected_status}"
            )
            yield Violation("wrong-resume-status", subscribe.node, None, message)
        elif subscribe.is_success:
            yield from self._check_stream(subscribe)

    def _find_retained_event(self, start: int, end: int, time_ms: float) -> Event | None:
        for event in self._events[start:end]:
            if not self._node.decisions.was_possibly_pruned(event.height, time_ms):
                return event
        return None

    def _check_stream(self, subscribe: Subscribe) -> Iterator[Violation]:
        """Reports only the first difference, since the later ones follow from it."""
        prefix = f"subscription={subscribe.subscription}"
        cursor = self._cursors[subscribe.last_event_id]
        for event in self._streams[subscribe.subscription]:
            if self._node.decisions.was_possibly_pruned(event.height, event.time_ms):
                continue
            index = self._cursors[event.id] - 1
            if index < cursor:
                message = f"{prefix} repeats or reorders event id={event.id}"
                yield Violation("stream-order", event.node, event.block_id, message)
                return
            if skipped := self._find_retained_event(cursor, index, event.time_ms):
                message = f"{prefix} has event id={event.id}, expected id={skipped.id}"
                yield Violation("stream-gap", event.node, skipped.block_id, message)
                return
            cursor = index + 1
        missing = self._find_retained_event(cursor, len(self._events), math.inf)
        if missing and self._has_timed_out(subscribe, missing):
            message = f"{prefix} ends before event id={missing.id}"
            yield Violation("stream-truncated", missing.node, missing.block_id, message)

    def _has_timed_out(self, subscribe: Subscribe, missing: Event) -> bool:
        deadline_ms = max(subscribe.time_ms, missing.time_ms) + STREAM_TIMEOUT_MS
        return (
            self._history.is_complete
            and deadline_ms <= self._history.observation_end_ms
            and self._history.network.is_running(subscribe.node, subscribe.time_ms, deadline_ms)
        )


def _check_event_ids(history: History) -> Iterator[Violation]:
    first_uses: dict[tuple[int, str], tuple[NodeHistory, Event]] = {}
    for node in history.node_histories:
        for event in node.get_records(Event):
            owner, first = first_uses.setdefault((node.node, event.id), (node, event))
            if owner is not node or (first.event, first.block_id) != (event.event, event.block_id):
                message = f"id={event.id} named another event at {first.time_ms:.1f} ms"
                yield Violation("reused-event-id", node.node, event.block_id, message)


def check_event_logs(history: History) -> Iterator[Violation]:
    yield from _check_event_ids(history)
    for node in history.node_histories:
        log = _ObservedLog(history, node)
        yield from log.check_events()
        for subscribe in node.get_records(Subscribe):
            yield from log.check_subscription(subscribe)

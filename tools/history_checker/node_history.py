"""The records of one node between two wipes, and the durable state that they imply."""

import math
from collections import defaultdict
from typing import TypeVar, cast

from .block_format import Header
from .block_tree import BlockTree
from .decisions import Decisions
from .records import (
    Event,
    NodeRecord,
    NodeStart,
    ProducerRange,
    PrunedEvent,
    PublishReply,
    Read,
    SetProducers,
)
from .register import Register

RecordType = TypeVar("RecordType", bound=NodeRecord)
ProducerSet = frozenset[ProducerRange]


def is_admitted(header: Header, producers: ProducerSet) -> bool:
    return any(
        entry.key == header.producer_key
        and entry.first_height <= header.height <= entry.last_height
        for entry in producers
    )


class NodeHistory:
    def __init__(self, node: int, initial_producers: ProducerSet, tree: BlockTree) -> None:
        self.node = node
        self.decisions = Decisions(tree)
        self.producers = Register(initial_producers)
        # The events of each subscription.
        self.streams: dict[int, list[Event | PrunedEvent]] = {}
        # The records of each process, beginning with its NodeStart.
        self.processes: list[list[NodeRecord]] = []
        # The first observation of each (event type, block ID), in order of observation.
        self.first_events: dict[tuple[str, str], Event] = {}
        # When an event, a publish reply or a read first reported each block ID as held.
        self.held_at_ms: dict[str, float] = {}
        self._tree = tree
        self._records: defaultdict[type, list[NodeRecord]] = defaultdict(list)

    def add_record(self, record: NodeRecord) -> None:
        if isinstance(record, NodeStart):
            self.processes.append([])
        elif isinstance(record, Event):
            self.first_events.setdefault((record.event, record.block_id), record)
            if record.event == "held":
                self.held_at_ms.setdefault(record.block_id, record.time_ms)
        elif isinstance(record, (PublishReply, Read)) and record.is_success:
            self.held_at_ms.setdefault(record.block_id, record.time_ms)
        elif isinstance(record, SetProducers):
            producers = frozenset(record.producers)
            self.producers.add_update(record, lambda _: producers)
        if isinstance(record, Event | PrunedEvent):
            self.streams.setdefault(record.subscription, []).append(record)
        else:
            self.decisions.add_record(record)
        self.processes[-1].append(record)
        self._records[type(record)].append(record)

    def get_records(self, record_type: type[RecordType]) -> list[RecordType]:
        return cast(list[RecordType], self._records[record_type])

    def get_event_time(self, event_type: str, block_id: str) -> float:
        """Returns infinity if the event was never observed."""
        event = self.first_events.get((event_type, block_id))
        return event.time_ms if event else math.inf

    def was_held_before(self, block_id: str, time_ms: float) -> bool:
        return self.held_at_ms.get(block_id, math.inf) <= time_ms

    def get_checkpoint_height(self, time_ms: float) -> int:
        starts = (start for start in self.get_records(NodeStart) if start.time_ms <= time_ms)
        return max((start.checkpoint_height for start in starts), default=0)

    def get_latest_start(self, time_ms: float) -> NodeStart:
        starts = self.get_records(NodeStart)
        return next((start for start in reversed(starts) if start.time_ms <= time_ms), starts[0])

    def is_confirmed_rejected(self, block_id: str, start_ms: float, end_ms: float) -> bool:
        """The node can recognize a descendant only if it has held the blocks in between."""
        for rejected_id in self.decisions.list_confirmed_rejections(start_ms, end_ms):
            path = self._tree.find_path(block_id, rejected_id)
            if path and all(self.was_held_before(path_id, start_ms) for path_id in path):
                return True
        return False

    def must_accept_block(self, header: Header, start_ms: float, end_ms: float) -> bool:
        """True if no decision, checkpoint or producer set can exclude the block meanwhile."""
        return (
            not self.decisions.is_possibly_excluded(header, start_ms, end_ms)
            and header.height > max(self.decisions.get_finalized_heights(start_ms, end_ms))
            and header.height > self.get_checkpoint_height(end_ms)
            and all(
                is_admitted(header, producers)
                for producers in self.producers.get_possible_values(start_ms, end_ms)
            )
        )

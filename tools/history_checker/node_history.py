"""The records of one node between two wipes, and the durable state that they imply.

A request takes effect at an unknown time before its reply, and an unanswered one may never take
effect. Queries therefore distinguish the possible state from the confirmed state.
"""

import math
from collections import defaultdict
from typing import TypeVar, cast

from .block_format import Header
from .records import (
    Event,
    NodeRecord,
    NodeStart,
    ProducerRange,
    Prune,
    PublishReply,
    Read,
    SetProducers,
)

RecordType = TypeVar("RecordType", bound=NodeRecord)
ProducerSet = frozenset[ProducerRange]


def is_admitted(header: Header, producers: ProducerSet) -> bool:
    return any(
        entry.key == header.producer_key
        and entry.first_height <= header.height <= entry.last_height
        for entry in producers
    )


class NodeHistory:
    def __init__(self, node: int, initial_producers: ProducerSet) -> None:
        self.node = node
        # The records of each process, beginning with its NodeStart.
        self.processes: list[list[NodeRecord]] = []
        # The first observation of each (event type, block ID), in order of observation.
        self.first_events: dict[tuple[str, str], Event] = {}
        # When an event, a publish reply or a read first reported each block ID as held.
        self.held_at_ms: dict[str, float] = {}
        self._initial_producers = initial_producers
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

    def is_possibly_pruned(self, height: int, time_ms: float) -> bool:
        return any(
            height < prune.below_height and not prune.is_client_error and prune.start_ms <= time_ms
            for prune in self.get_records(Prune)
        )

    def is_confirmed_pruned(self, height: int, time_ms: float) -> bool:
        return any(
            height < prune.below_height and prune.is_success and prune.time_ms < time_ms
            for prune in self.get_records(Prune)
        )

    def get_possible_producer_sets(self, start_ms: float, end_ms: float) -> list[ProducerSet]:
        """Returns every set that may have been in effect at some time in [start_ms, end_ms]."""
        producer_sets = [self._initial_producers]
        for update in self.get_records(SetProducers):
            if update.is_success and update.time_ms < start_ms:
                producer_sets.clear()
            if not update.is_client_error and update.start_ms <= end_ms:
                producer_sets.append(frozenset(update.producers))
        return producer_sets

    def must_accept_block(self, header: Header, start_ms: float, end_ms: float) -> bool:
        """True if no prune, checkpoint or producer set can exclude the block in the interval."""
        return (
            not self.is_possibly_pruned(header.height, end_ms)
            and header.height > self.get_checkpoint_height(end_ms)
            and all(
                is_admitted(header, producers)
                for producers in self.get_possible_producer_sets(start_ms, end_ms)
            )
        )

"""What a record proves about each node at each time, and the results of the rules."""

from collections import Counter, defaultdict
from typing import Any

from .record import INFINITY, Block, Chain, Entry, Record

# A node's decisions. A state may apply from its `start` to its `until`, and certainly applies at
# its `end`. Retention and a falling tip change prune_height without a response, so a state has the
# bounds `min_prune` and `max_prune`.
State = dict[str, Any]
# (node, generation, block_id)
BlockKey = tuple[str, int, str]


class Model:
    """decision_states.build_model fills `states` and `status_states`."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.blocks: dict[str, Block] = record["blocks"]
        self.chain = Chain(self.blocks)
        self.violations: dict[str, list[tuple[Any, ...]]] = defaultdict(list)
        self.subjects: dict[str, list[Any]] = defaultdict(list)
        self.check_counts: Counter[str] = Counter()
        self.entries_by_kind: dict[str, list[Entry]] = defaultdict(list)
        self.states: dict[tuple[str, int], list[State]] = defaultdict(list)
        self.status_states: list[tuple[Entry, State]] = []
        self.peers: dict[str, list[str]] = {
            name: [b if a == name else a for a, b in record["links"] if name in (a, b)]
            for name in record["nodes"]
        }
        # Each interval contains an instant at which the node held the block.
        self.held_intervals: dict[BlockKey, list[tuple[float, float]]] = defaultdict(list)
        self.delivery_times: dict[BlockKey, float] = {}
        for entry in record["records"]:
            self._add_entry(entry)

    def _add_entry(self, entry: Entry) -> None:
        self.entries_by_kind[entry["kind"]].append(entry)
        if entry.get("block_id") not in self.blocks or entry["generation"] is None:
            return
        key = (entry["node"], entry["generation"], entry["block_id"])
        if entry["kind"] == "event":
            self.held_intervals[key].append((self.blocks[key[2]].get("time", 0), entry["end"]))
            if entry["type"] == "delivered":
                self.delivery_times.setdefault(key, entry["end"])
        elif entry["kind"] in ("read", "header", "publish") and entry["status"] in (200, 201):
            self.held_intervals[key].append((entry["start"], entry["end"]))

    def check_rule(self, rule: str, is_satisfied: object, *details: Any) -> None:
        """rule names the violation. The mutation test mutates the entries among details[:2]."""
        self.check_counts[rule] += 1
        self.subjects[rule] += details[:2]
        if not is_satisfied:
            self.violations[rule].append(details)

    def list_states(
        self, entry: Entry, start: float | None = None, end: float | None = None
    ) -> list[State]:
        """Returns the states that may apply between start and end, which default to entry's."""
        start = entry["start"] if start is None else start
        end = entry["end"] if end is None else end
        states = self.states[entry["node"], entry["generation"]]
        return [state for state in states if state["start"] <= end and state["until"] >= start]

    def list_faults(self, entry: Entry, margin_s: float = 0) -> set[str]:
        return {
            fault["fault"]
            for fault in self.entries_by_kind["fault"]
            if fault["node"] == entry["node"]
            and fault["start"] <= entry["end"]
            and fault["end"] + margin_s >= entry["start"]
        }

    def list_restores(self, entry: Entry) -> list[Entry]:
        """Returns the restore that began entry's generation, if any."""
        return [
            change
            for change in self.entries_by_kind["generation"]
            if change["node"] == entry["node"]
            and change["generation"] == entry["generation"]
            and "restore" in change["cause"]
        ]

    def get_generation(self, name: str, time: float) -> int:
        changes = self.entries_by_kind["generation"]
        return sum(change["node"] == name and change["start"] <= time for change in changes)

    def get_anchor_id(self, state: State) -> str | None:
        """Returns the higher of the head and the checkpoint."""
        anchor_id: str | None = max(
            state["head_id"], state["checkpoint_id"], key=self.chain.get_height
        )
        return anchor_id

    def is_rejected(self, block_id: str, state: State) -> bool:
        return not state["rejected_ids"].isdisjoint(self.chain.get_ancestors(block_id))

    def may_be_deleted(self, block_id: str, *states: State) -> bool:
        height = self.chain.get_height(block_id)
        return any(
            height < state["max_prune"] or self.is_rejected(block_id, state) for state in states
        )

    def is_admitted(self, block_id: str, state: State) -> bool:
        block = self.blocks[block_id]
        return bool(block["height"] <= state["limits"].get(block["producer_key"], INFINITY))

    def must_accept(self, block_id: str, state: State) -> bool:
        get_height = self.chain.get_height
        min_height = max(get_height(state["finalized_id"]), get_height(state["checkpoint_id"]))
        return (
            not self.may_be_deleted(block_id, state)
            and self.is_admitted(block_id, state)
            and get_height(block_id) > min_height
        )

    def was_delivered(self, entry: Entry, block_id: str) -> bool:
        time = self.delivery_times.get((entry["node"], entry["generation"], block_id), INFINITY)
        return block_id == self.chain.root_id or time < entry["start"]

    def was_damaged(self, entry: Entry, block_id: str) -> bool:
        return any(
            damage["node"] == entry["node"]
            and damage["block_id"] == block_id
            and damage["start"] < entry["end"]
            for damage in self.entries_by_kind["damage"]
        )

    def was_inherited(self, entry: Entry, block_id: str) -> bool:
        """A restored backup can have the events of a block that was deleted before the backup."""
        return any(
            restore["start"] > self.blocks[block_id]["time"]
            for restore in self.list_restores(entry)
        )

    def must_be_held(self, entry: Entry, block_id: str) -> bool:
        intervals = self.held_intervals[entry["node"], entry["generation"], block_id]
        held_time = max((start for start, end in intervals if end < entry["start"]), default=None)
        if held_time is None:
            return False
        if held_time == self.blocks[block_id]["time"] and self.was_inherited(entry, block_id):
            return False
        return not self.may_be_deleted(block_id, *self.list_states(entry, held_time))

"""Rules for the event streams."""

from collections import defaultdict

from ..model import Model
from ..record import Entry

# (type, block_id)
Event = tuple[str, str]


def check_events(model: Model) -> None:
    logs = defaultdict(list)
    for entry in model.entries_by_kind["event"]:
        logs[entry["node"], entry["generation"], entry["reader"]].append(entry)
    checker = LogChecker(model)
    for log in logs.values():
        checker.check_log(log)
    check_resumptions(model)
    check_failing_syncs(model)


class LogChecker:
    """A log is the events that one reader got from one generation of a node."""

    def __init__(self, model: Model) -> None:
        self._model = model
        self._events_by_id: dict[tuple[str, str], Event] = {}
        self._ids_by_event: dict[tuple[str, int, Event], str] = {}
        self._published_ids = {
            entry["block_id"]
            for entry in model.entries_by_kind["publish"]
            if not 400 <= entry["status"] < 500
        }
        self._published_ids |= {
            block_id for block_id, block in model.blocks.items() if block.get("is_external")
        }

    def check_log(self, log: list[Entry]) -> None:
        model = self._model
        seen_events, previous_sequence, has_gap = {("delivered", model.chain.root_id)}, 0, False
        was_pruned_at_start = model.list_restores(log[0]) or any(
            state["max_prune"] > 1 for state in model.list_states(log[0], 0)
        )
        for entry in log:
            # The ID is opaque. The check for gaps relies on its present form, SEQUENCE-EPOCH.
            sequence, is_pruned = int(entry["id"].split("-")[0]), entry["type"] == "pruned"
            is_ordered = sequence > previous_sequence or is_pruned and sequence == previous_sequence
            model.check_rule("events are out of order", is_ordered, entry)
            is_consecutive = sequence <= previous_sequence + 1
            model.check_rule(
                "event gap without a pruned event",
                is_consecutive or is_pruned or was_pruned_at_start,
                previous_sequence,
                entry,
            )
            has_gap, previous_sequence = has_gap or not is_consecutive or is_pruned, sequence
            if is_pruned:
                max_prune = self._get_max_prune(entry)
                model.check_rule(
                    "below_height exceeds every prune",
                    entry["below_height"] <= max_prune,
                    entry,
                    max_prune,
                )
                continue
            is_published = entry["block_id"] in self._published_ids
            model.check_rule("event for an unpublished block", is_published, entry)
            if not is_published:
                continue
            self._check_identity(entry)
            seen_events.add((entry["type"], entry["block_id"]))
            if entry["type"] == "held":
                check_admission(model, entry)
            else:
                self._check_outcome(entry, seen_events, has_gap)

    def _get_max_prune(self, entry: Entry) -> int:
        states = self._model.list_states(entry, 0)
        if self._model.list_restores(entry):
            states = [
                state
                for (name, _), generation_states in self._model.states.items()
                if name == entry["node"]
                for state in generation_states
            ]
        return max(int(state["max_prune"]) for state in states)

    def _check_identity(self, entry: Entry) -> None:
        model, event = self._model, (entry["type"], entry["block_id"])
        first_event = self._events_by_id.setdefault((entry["node"], entry["id"]), event)
        model.check_rule("event ID is reused", first_event == event, entry)
        first_id = self._ids_by_event.setdefault(
            (entry["node"], entry["generation"], event), entry["id"]
        )
        model.check_rule("block has a second event of one type", first_id == entry["id"], entry)
        block = model.blocks[entry["block_id"]]
        is_correct = all(entry[key] == block[key] for key in ("height", "parent_id"))
        model.check_rule("event fields differ from the block", is_correct, entry)

    def _check_outcome(self, entry: Entry, seen_events: set[Event], has_gap: bool) -> None:
        model = self._model
        block = model.blocks[entry["block_id"]]
        height, parent_id = block["height"], block["parent_id"]
        is_valid = height == model.chain.get_height(parent_id) + 1
        model.check_rule(
            "delivered or invalid event contradicts the heights",
            (entry["type"] == "delivered") == is_valid,
            entry,
        )
        if has_gap and height <= self._get_max_prune(entry):
            return
        has_parent = ("delivered", parent_id) in seen_events or any(
            state["checkpoint_id"] == parent_id for state in model.list_states(entry, 0)
        )
        is_held = ("held", entry["block_id"]) in seen_events
        model.check_rule("delivery precedes the parent's", has_parent and is_held, entry)


def check_admission(model: Model, entry: Entry) -> None:
    """Some state between the block's creation and its first observation must accept it."""
    block_id, get_height = entry["block_id"], model.chain.get_height
    height, creation_time = get_height(block_id), model.blocks[block_id]["time"]
    if creation_time <= model.states[entry["node"], entry["generation"]][0]["end"]:
        return
    intervals = model.held_intervals[entry["node"], entry["generation"], block_id]
    states = model.list_states(entry, creation_time, min(end for _, end in intervals))
    model.check_rule(
        "new block at a finalized height",
        any(height > get_height(state["finalized_id"]) for state in states),
        entry,
    )
    model.check_rule(
        "new block at a pruned height", any(height >= state["min_prune"] for state in states), entry
    )
    model.check_rule(
        "new block of a revoked producer",
        any(model.is_admitted(block_id, state) for state in states),
        entry,
    )
    model.check_rule(
        "new block at or below the checkpoint",
        any(height > get_height(state["checkpoint_id"]) for state in states),
        entry,
    )


def check_resumptions(model: Model) -> None:
    for entry in model.entries_by_kind["resume"]:
        if entry["generation"] == entry["last_generation"]:
            model.check_rule("event stream resumption is refused", entry["status"] == 200, entry)
        elif not model.list_restores(entry):
            model.check_rule("event ID of another log is accepted", entry["status"] == 410, entry)


def check_failing_syncs(model: Model) -> None:
    for fault in model.entries_by_kind["failing_syncs"]:
        held_ids = [
            block_id
            for (name, _, block_id), intervals in model.held_intervals.items()
            if name == fault["node"]
            and any(end < fault["end"] for _, end in intervals)
            and model.blocks[block_id].get("time", 0) > fault["start"]
        ]
        model.check_rule("block is held without a sync", not held_ids, fault, held_ids)

"""Replays each node's decisions into its states, and checks the responses that report them."""

from .model import Model, State
from .record import INFINITY, Entry, Record
from .rules.decisions import check_decision, check_producer_limits, check_status

INITIAL_STATE: State = dict(
    head_id=None,
    finalized_id=None,
    checkpoint_id=None,
    min_prune=0,
    max_prune=0,
    rejected_ids=frozenset(),
    limits={},
    is_head_known=True,
)


def build_model(record: Record) -> Model:
    model = Model(record)
    for name in record["nodes"]:
        builder = StateBuilder(model, name)
        for entry in record["records"]:
            if entry["node"] == name:
                builder.add_entry(entry)
    return model


class StateBuilder:
    def __init__(self, model: Model, name: str) -> None:
        self._model = model
        self._name = name
        self._retain_count = model.record["nodes"][name]["retain_count"]
        self._state = self._backup = INITIAL_STATE
        # The last certain state, and the states after requests with an unknown outcome.
        self._possible_states: list[State] = []
        # The cause of the current generation, until the producer set is read.
        self._cause: str | None = None
        self._set_state(INITIAL_STATE, dict(start=0, end=0, generation=0))

    def add_entry(self, entry: Entry) -> None:
        kind, is_success = entry["kind"], entry.get("status") == 200
        if kind == "decision":
            self._add_decision(entry)
        elif kind == "backup":
            self._backup = self._state
        elif kind == "checkpoint":
            changes = dict(
                checkpoint_id=entry["block_id"],
                head_id=None,
                finalized_id=None,
                is_head_known=False,
            )
            self._set_state(self._state | changes, entry)
        elif kind == "generation":
            self._add_generation(entry)
        elif kind == "producers" and is_success:
            self._add_producers(entry)
        elif (
            kind == "status"
            and is_success
            and entry.get("is_serialized")
            and self._state["is_head_known"]
        ):
            self._add_status(entry)

    def _add_possible_state(self, state: State, entry: Entry) -> State:
        state = {**state, "start": entry["start"], "end": INFINITY, "until": INFINITY}
        self._possible_states.append(state)
        self._model.states[self._name, entry["generation"]].append(state)
        return state

    def _set_state(self, state: State, entry: Entry) -> None:
        while self._possible_states:
            self._possible_states.pop()["until"] = entry["end"]
        self._state = self._add_possible_state(state, entry)
        self._state["end"] = entry["end"]

    def _apply_decision(self, entry: Entry) -> State:
        action, value, state = entry["action"], entry["value"], dict(self._state)
        get_height = self._model.chain.get_height
        if action == "head":
            state.update(value, is_head_known=True)
            self._apply_retention(state)
        elif action == "reject":
            state["rejected_ids"] = state["rejected_ids"] | {value}
        elif action == "undo_rejection":
            state["rejected_ids"] = state["rejected_ids"] - {value}
        elif action == "producers":
            state["limits"] = value
        else:
            for key in ("min_prune", "max_prune"):
                state[key] = max(state[key], value) if action == "prune" else min(state[key], value)
        if action in ("head", "reject"):
            state["min_prune"] = min(state["min_prune"], get_height(state["head_id"]) + 1)
        return state

    def _add_decision(self, entry: Entry) -> None:
        if not 0 < entry["status"] < 500:
            self._add_possible_state(self._apply_decision(entry), entry)
            return
        if self._state["is_head_known"] and len(self._possible_states) == 1:
            check_decision(self._model, self._state, entry)
        if entry["status"] == 200:
            state = self._apply_decision(entry)
            if entry["action"] in ("head", "reject", "undo_rejection"):
                # An earlier attempt with an unknown outcome may have lowered prune_height.
                state["min_prune"] = min(
                    other["min_prune"] for other in [state, *self._possible_states]
                )
            self._set_state(state, entry)

    def _add_generation(self, entry: Entry) -> None:
        self._cause = cause = entry["cause"]
        base = self._backup if cause == "restore" else INITIAL_STATE
        limits = (self._backup if cause == "restore" else self._state)["limits"]
        self._set_state(
            {**base, "checkpoint_id": self._state["checkpoint_id"], "limits": limits}, entry
        )

    def _apply_retention(self, state: State) -> None:
        if self._retain_count:
            finalized_height = self._model.chain.get_height(state["finalized_id"])
            state["max_prune"] = max(state["max_prune"], finalized_height - self._retain_count)

    def _add_producers(self, entry: Entry) -> None:
        last_heights = {
            producer["key"]: producer.get("last_height", INFINITY)
            for producer in entry["reply"]["producers"]
        }
        keys = [node["producer_key"] for node in self._model.record["nodes"].values()]
        limits = {key: height for key in keys if (height := last_heights.get(key, 0)) < INFINITY}
        check_producer_limits(self._model, self._state, entry, limits, self._cause)
        if limits != self._state["limits"] or len(self._possible_states) > 1:
            self._set_state({**self._state, "limits": limits}, entry)
        self._cause = None

    def _add_status(self, entry: Entry) -> None:
        reply, state = entry["reply"], self._state
        check_status(self._model, state, entry)
        observed_state = state | dict(
            head_id=reply["head_id"],
            finalized_id=reply["finalized_id"],
            min_prune=reply["prune_height"],
            max_prune=max(state["max_prune"] if self._retain_count else 0, reply["prune_height"]),
        )
        if len(self._possible_states) > 1 or observed_state != state:
            self._set_state(observed_state, entry)
        self._model.status_states.append((entry, self._state))

"""Rules for the ledger's decisions, and for the tip that follows from them."""

from collections import defaultdict

from ..model import Model, State
from ..record import Entry


def check_decision(model: Model, state: State, entry: Entry) -> None:
    """state is the only state that may apply before entry."""
    action, value, chain = entry["action"], entry["value"], model.chain
    is_success = entry["status"] == 200
    if action == "head":
        check_head(model, state, entry)
    elif action == "reject" and state["head_id"] and chain.has_ancestor(state["head_id"], value):
        model.check_rule("ancestor of the head is rejected", not is_success, entry, state)
    elif action == "prune" and state["head_id"]:
        if state["finalized_id"]:
            limit = chain.get_height(state["finalized_id"])
        else:
            limit = chain.get_height(state["head_id"]) + 1
        if is_success:
            is_correct = value <= max(limit, state["max_prune"])
        else:
            is_correct = value > max(limit, state["min_prune"])
        model.check_rule("prune response contradicts the prune limit", is_correct, entry, state)


def check_head(model: Model, state: State, entry: Entry) -> None:
    value, chain, is_success = entry["value"], model.chain, entry["status"] == 200
    finalized_id = value.get("finalized_id", state["finalized_id"])
    is_allowed = (
        chain.has_ancestor(value["head_id"], finalized_id)
        and not model.is_rejected(value["head_id"], state)
        and chain.has_ancestor(finalized_id or chain.root_id, state["finalized_id"])
    )
    model.check_rule("forbidden head is accepted", is_allowed or not is_success, entry, state)
    if (
        is_allowed
        and all(model.was_delivered(entry, block_id) for block_id in value.values())
        and chain.has_ancestor(value["head_id"], state["checkpoint_id"])
    ):
        is_below_checkpoint = state["checkpoint_id"] and chain.root_id in value.values()
        model.check_rule("allowed head is refused", is_success or is_below_checkpoint, entry, state)


def check_producer_limits(
    model: Model, state: State, entry: Entry, limits: dict[str, int], cause: str | None
) -> None:
    """cause names the replacement of the event log since the previous read of the producer set."""
    rule = "producer set is wrong after a wipe" if cause else "producer set is not durable"
    model.check_rule(rule, limits == state["limits"], entry, state)


def check_status(model: Model, state: State, entry: Entry) -> None:
    reply = entry["reply"]
    is_correct = (
        reply["head_id"] == state["head_id"]
        and reply["finalized_id"] == state["finalized_id"]
        and state["min_prune"] <= reply["prune_height"] <= state["max_prune"]
    )
    model.check_rule("decision is not durable", is_correct, entry, state)


def check_tips(model: Model) -> None:
    chain = model.chain
    deliveries = defaultdict(list)
    for (name, generation, block_id), time in model.delivery_times.items():
        deliveries[name, generation].append((block_id, time))
    for entry, state in model.status_states:
        tip_id, anchor_id = entry["reply"]["tip_id"], model.get_anchor_id(state)
        is_allowed = chain.has_ancestor(tip_id, anchor_id) and not model.is_rejected(tip_id, state)
        model.check_rule("tip is rejected or not above the head", is_allowed, entry, state)
        higher_ids = [
            block_id
            for block_id, time in deliveries[entry["node"], entry["generation"]]
            if time < entry["start"]
            and chain.get_height(block_id) > entry["reply"]["tip_height"]
            and chain.has_ancestor(block_id, anchor_id)
            and not model.may_be_deleted(
                block_id, *model.list_states(entry, model.blocks[block_id]["time"])
            )
            and not model.was_inherited(entry, block_id)
        ]
        model.check_rule("tip is below a delivered block", not higher_ids, entry, higher_ids)

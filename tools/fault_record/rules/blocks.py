"""Rules for reading and publishing blocks."""

from ..model import Model
from ..record import HANDLE_ERRORS, RESOURCE_FAULTS, Entry, get_error_code

# A started node waits at least this long for a configured peer before it ends its catch-up.
MIN_CATCH_UP_TIMEOUT_S = 9


def check_reads(model: Model) -> None:
    starts = {
        (entry["node"], entry["process_index"]): entry for entry in model.entries_by_kind["start"]
    }
    for entry in model.entries_by_kind["read"] + model.entries_by_kind["header"]:
        status = entry["status"]
        if status == 200:
            check_contents(model, entry)
        if entry["generation"] is None or not status:
            continue
        if status == 200:
            check_served_block(model, entry)
        else:
            check_read_error(model, entry)
        if entry.get("is_listed"):
            model.check_rule("listed block is unreadable without faults", status == 200, entry)
        is_conclusive = status < 500 or get_error_code(entry) in ("catching_up", "not_held")
        if is_conclusive and model.must_be_held(entry, entry["block_id"]):
            model.check_rule("held block is absent", status == 200, entry)
        if start := starts.get((entry["node"], entry["process_index"])):
            check_catch_up(model, entry, start["start"])
    for entry in model.entries_by_kind["listing"]:
        if entry["status"] == 200 and entry["generation"] is not None:
            check_height_listing(model, entry)


def check_height_listing(model: Model, entry: Entry) -> None:
    """entry lists the height of its block_id."""
    block_id, reply = entry["block_id"], entry["reply"]
    held_ids = {block["block_id"] for block in reply["blocks"]}
    pending_ids = set(reply.get("pending_ids", []))
    height = model.chain.get_height(block_id)
    # Until its header has arrived, a drafted block is pending at its draft's height.
    draft_nodes = {
        draft["node"] for draft in model.entries_by_kind["draft"] if draft["height"] == height
    }
    drafted_ids = {
        call["block_id"] for call in model.entries_by_kind["publish"] if call["node"] in draft_nodes
    }
    is_correct = held_ids.isdisjoint(pending_ids) and all(
        model.blocks.get(other_id, {}).get("height") == height
        for other_id in held_ids | (pending_ids - drafted_ids)
    )
    model.check_rule("height lists a wrong block", is_correct, entry)
    if model.must_be_held(entry, block_id) and not model.was_damaged(entry, block_id):
        model.check_rule("height omits a held block", block_id in held_ids, entry)


def check_contents(model: Model, entry: Entry) -> None:
    block = model.blocks[entry["block_id"]]
    if entry["kind"] == "read":
        is_correct = entry["digest"] == entry.get("range_digest", block["digest"])
        subject = "handles" if entry.get("handle_count") else "transactions"
        model.check_rule(f"served {subject} are wrong", is_correct, entry)
    else:
        is_correct = all(entry["reply"][key] == block[key] for key in ("header", "signature"))
        model.check_rule("served header is wrong", is_correct, entry)


def check_served_block(model: Model, entry: Entry) -> None:
    block_id, states = entry["block_id"], model.list_states(entry)
    is_rejected = all(block_id in state["rejected_ids"] for state in states)
    model.check_rule("rejected block is served", not is_rejected, entry)
    is_descendant = all(
        model.is_rejected(block_id, state) and block_id not in state["rejected_ids"]
        for state in states
    )
    model.check_rule("descendant of a rejected block is served", not is_descendant, entry)
    is_pruned = all(model.chain.get_height(block_id) < state["min_prune"] for state in states)
    model.check_rule("pruned block is served", not is_pruned, entry)
    if entry["kind"] == "header" and model.was_delivered(entry, block_id):
        model.check_rule(
            "delivered block is reported as undelivered", entry["reply"]["delivered"], entry
        )


def check_read_error(model: Model, entry: Entry) -> None:
    block_id, code, states = entry["block_id"], get_error_code(entry), model.list_states(entry)
    if code == "block_rejected":
        has_cause = any(model.is_rejected(block_id, state) for state in states)
        model.check_rule("block_rejected without a rejection", has_cause, entry)
    elif code == "block_pruned":
        has_cause = any(model.chain.get_height(block_id) < state["max_prune"] for state in states)
        model.check_rule("block_pruned without a prune", has_cause, entry)
    elif code == "block_damaged":
        has_cause = (
            model.was_damaged(entry, block_id)
            or model.was_inherited(entry, block_id)
            or bool(model.list_faults(entry) & {"read_error", "open_error"})
            or model.may_be_deleted(block_id, *states)
        )
        model.check_rule("block_damaged without a cause", has_cause, entry)


def check_catch_up(model: Model, entry: Entry, start_time: float) -> None:
    """Applies to a peer of the archive n0, and to a block that n0 held before start_time."""
    block_id = entry["block_id"]
    if (
        entry["end"] < start_time + MIN_CATCH_UP_TIMEOUT_S
        and "n0" in model.peers[entry["node"]]
        and not model.record.get("has_discovery")
        and not model.list_faults({**entry, "start": start_time}) & RESOURCE_FAULTS
        and any(end < start_time for _, end in model.held_intervals["n0", 0, block_id])
        and model.get_generation("n0", entry["end"]) == 0
        and all(
            model.must_accept(block_id, state) for state in model.list_states(entry, start_time)
        )
    ):
        model.check_rule("404 during the catch-up after a start", entry["status"] != 404, entry)


def check_publishes(model: Model) -> None:
    undelivered_times = {
        (entry["node"], entry["generation"], entry["block_id"]): entry["start"]
        for entry in model.entries_by_kind["header"]
        if entry["status"] == 200 and not entry["reply"]["delivered"]
    }
    for entry in model.entries_by_kind["publish"]:
        if entry["generation"] is None or not 0 < entry["status"] < 500:
            continue
        if get_error_code(entry) in HANDLE_ERRORS:
            continue
        if entry["status"] >= 400:
            check_refused_publish(model, entry)
        else:
            key = (entry["node"], entry["generation"], entry["block_id"])
            check_accepted_publish(model, entry, undelivered_times.get(key, 0))


def check_refused_publish(model: Model, entry: Entry) -> None:
    block_id, states = entry["block_id"], model.list_states(entry)
    if (
        entry["status"] != 404
        and model.was_delivered(entry, model.blocks[block_id]["parent_id"])
        and all(model.must_accept(block_id, state) and state["is_head_known"] for state in states)
    ):
        model.check_rule("acceptable block is refused", False, entry, states)
    if model.must_be_held(entry, block_id) and entry["is_signed"] and not entry["has_draft"]:
        model.check_rule("repeated publish does not get 200", False, entry)


def check_accepted_publish(model: Model, entry: Entry, last_undelivered_time: float) -> None:
    block_id, reply, states = entry["block_id"], entry["reply"], model.list_states(entry)
    block, node = model.blocks[block_id], model.record["nodes"][entry["node"]]
    model.check_counts["acceptable block is refused"] += 1
    model.check_rule("publish returns a wrong block_id", reply["block_id"] == block_id, entry)
    is_rejected = all(block_id in state["rejected_ids"] for state in states)
    model.check_rule("rejected block is published", not is_rejected, entry)
    model.check_rule(
        "publish reports an undelivered block as delivered",
        not reply["delivered"] or last_undelivered_time < entry["end"],
        entry,
    )
    if (
        model.must_be_held(entry, block_id)
        and not model.was_damaged(entry, block_id)
        and not model.was_inherited(entry, block_id)
    ):
        model.check_rule("repeated publish does not get 200", entry["status"] == 200, entry)
    if model.was_delivered(entry, block["parent_id"]) and not model.may_be_deleted(
        block_id, *states
    ):
        model.check_rule(
            "published child of a delivered block is undelivered", reply["delivered"], entry
        )
    if entry["status"] == 201:
        is_foreign = block["stream_key"] not in (node["stream_key"], node["producer_key"])
        model.check_rule(
            "foreign_stream_key warning is wrong", is_foreign == ("warnings" in reply), entry
        )

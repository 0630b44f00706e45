"""Rules for each node's whole state after the faults have ended."""

from collections import defaultdict

from ..model import Model
from ..record import Entry


def find_missing_blocks(
    model: Model, held_ids: dict[str, set[str]], time: float
) -> list[tuple[str, int, str]]:
    """Returns (node, height, block_id) for each block that a node must get from a direct peer."""
    missing_blocks = []
    for name, own_ids in held_ids.items():
        generation = max(generation for other, generation in model.states if other == name)
        state = model.list_states(dict(node=name, generation=generation), time, time)[-1]
        peer_ids = {block_id for peer in model.peers[name] for block_id in held_ids[peer]}
        former_ids = {
            block_id
            for block_id in model.blocks
            if any(
                end < time for _, end in model.held_intervals.get((name, generation, block_id), [])
            )
        }
        # The node keeps the header of a pruned block, and needs none up to its checkpoint.
        checkpoint_id = state["checkpoint_id"] or model.chain.root_id
        known_ids = own_ids | former_ids | model.chain.get_ancestors(checkpoint_id)
        for block_id in peer_ids - own_ids:
            height = model.chain.get_height(block_id)
            is_restorable = (
                block_id in former_ids
                and not model.may_be_deleted(block_id, state)
                and height > model.chain.get_height(state["checkpoint_id"])
            )
            # The header of a refused producer stays out of the tree, so no descendant connects.
            is_connected = all(
                model.is_admitted(ancestor_id, state)
                for ancestor_id in model.chain.get_ancestors(block_id) - known_ids
            )
            if is_restorable or (is_connected and model.must_accept(block_id, state)):
                missing_blocks.append((name, height, block_id))
    return sorted(missing_blocks)


def check_snapshots(model: Model) -> None:
    phases: dict[str, dict[str, Entry]] = defaultdict(dict)
    for entry in model.entries_by_kind["snapshot"]:
        phases[entry["phase"]][entry["node"]] = entry
    for phase, snapshots in phases.items():
        if phase != "isolated" and len(snapshots) == len(model.peers):
            held_ids = {name: set(entry["listing"]) for name, entry in snapshots.items()}
            end_time = max(entry["end"] for entry in snapshots.values())
            missing = find_missing_blocks(model, held_ids, end_time)
            model.check_rule(
                "node lacks a peer's block", not missing, phase, len(missing), missing[:5]
            )
        for name, entry in snapshots.items():
            check_node(model, entry)
            check_listing(model, entry)
            if phase == "isolated":
                check_restart(model, entry, (phases.get("undone") or phases["healed"])[name])
            else:
                check_connections(model, entry, snapshots)


def get_label(entry: Entry) -> tuple[str, str]:
    return entry["phase"], entry["node"]


def check_node(model: Model, entry: Entry) -> None:
    listing, reply, label = entry["listing"], entry["reply"], get_label(entry)
    differing_ids, held_count = set(entry["files"]) ^ set(listing), reply["held_block_count"]
    # An interrupted save leaves a file without a record, which the next start must report.
    is_equal = (
        held_count == len(listing)
        and differing_ids.isdisjoint(listing)
        and len(differing_ids) <= entry["unrecorded_file_count"]
        and not any(model.must_be_held(entry, block_id) for block_id in differing_ids)
    )
    model.check_rule(
        "files differ from the index", is_equal, label, differing_ids, held_count, len(listing)
    )
    model.check_rule("correct peer is banned", not entry["ban_lines"], label, entry["ban_lines"])
    events = [event for event in entry["filtered_events"] if event["type"] != "pruned"]
    expected = [event for event in entry["events"] if event["height"] >= entry["from_height"]]
    model.check_rule("from_height selects wrong events", events == expected, label)
    if retain_count := model.record["nodes"][entry["node"]]["retain_count"]:
        is_pruned = reply["prune_height"] >= reply["finalized_height"] - retain_count
        model.check_rule("retention does not prune", is_pruned, label, reply)


def check_listing(model: Model, entry: Entry) -> None:
    listing, tip_id, label = entry["listing"], entry["reply"]["tip_id"], get_label(entry)
    chain, state = model.chain, model.list_states(entry)[-1]
    indexes = {
        (event["type"], event["block_id"]): index for index, event in enumerate(entry["events"])
    }
    checkpoint_ids = {earlier["checkpoint_id"] for earlier in model.list_states(entry, 0)}
    for block_id, is_delivered in listing.items():
        has_events = ("held", block_id) in indexes and is_delivered == (
            ("delivered", block_id) in indexes
        )
        model.check_rule(
            "events differ from the held blocks",
            has_events or block_id in checkpoint_ids,
            label,
            block_id,
        )
        parent_id = model.blocks[block_id]["parent_id"]
        if listing.get(parent_id) or parent_id == (state["checkpoint_id"] or chain.root_id):
            has_outcome = is_delivered or ("invalid", block_id) in indexes
            model.check_rule(
                "child of a delivered block has no outcome", has_outcome, label, block_id
            )
    anchor_id = model.get_anchor_id(state)
    ranks = {
        block_id: (chain.get_height(block_id), -indexes["delivered", block_id])
        for block_id in listing
        if ("delivered", block_id) in indexes and chain.has_ancestor(block_id, anchor_id)
    }
    if ranks and tip_id in listing:
        expected_id = max(ranks, key=lambda block_id: ranks[block_id])
        model.check_rule(
            "tip is not the first highest block", tip_id == expected_id, label, tip_id, expected_id
        )


def check_restart(model: Model, entry: Entry, previous: Entry) -> None:
    is_equal = (
        entry["listing"] == previous["listing"]
        and entry["events"] == previous["events"]
        and entry["reply"]["tip_id"] == previous["reply"]["tip_id"]
    )
    model.check_rule("state differs after SIGKILL", is_equal, get_label(entry))


def check_connections(model: Model, entry: Entry, snapshots: dict[str, Entry]) -> None:
    reply, peers, label = entry["reply"], model.peers[entry["node"]], get_label(entry)
    min_peer_count = 1 if model.record.get("has_discovery") else len(peers)
    model.check_rule(
        "configured peer is not connected", reply["peer_count"] >= min_peer_count, label, reply
    )
    tip_ids = [snapshots[peer]["reply"]["tip_id"] for peer in peers if peer in snapshots]
    if all(entry["listing"].get(tip_id) for tip_id in tip_ids):
        model.check_rule("node with its peers' tips is unready", reply["ready"], label, reply)

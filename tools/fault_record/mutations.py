"""For each rule, a change to a record's entries that violates it."""

from collections.abc import Callable

from .model import Model, State
from .record import Entry, get_error_code

Mutate = Callable[[Entry], object]
# The candidate entries and their change. None selects the entries on which the rule was evaluated.
Mutation = tuple[list[Entry] | None, Mutate]


def set_fields(**fields: object) -> Mutate:
    return lambda entry: entry.update(fields)


def set_reply(**fields: object) -> Mutate:
    return lambda entry: entry["reply"].update(fields)


def set_error(status: int, code: str) -> Mutate:
    return set_fields(status=status, reply={"error": {"code": code, "message": ""}})


def accept_publish(entry: Entry) -> None:
    entry.update(status=201, reply=dict(block_id=entry["block_id"], delivered=True))


def lose_files(entry: Entry) -> None:
    del entry["block_ids"][: len(entry["block_ids"]) // 2]


def remove_producer(entry: Entry) -> None:
    entry["reply"]["producers"].pop(0)


def toggle_warnings(entry: Entry) -> None:
    if not entry["reply"].pop("warnings", None):
        entry["reply"]["warnings"] = []


def insert_held_event(
    baseline: Model, reads: list[Entry], is_excluded: Callable[[str, State], bool]
) -> Mutation:
    """Replaces a read by the held event of a block that the state at its creation excludes."""
    published_ids = {
        entry["block_id"] for entry in baseline.entries_by_kind["publish"] if entry["status"] == 201
    }

    def mutate_entry(entry: Entry) -> None:
        for state in baseline.states[entry["node"], entry["generation"]]:
            for block_id, block in baseline.blocks.items():
                if (
                    block_id in published_ids
                    and state["end"] < block["time"] < state["until"]
                    and is_excluded(block_id, state)
                ):
                    entry.update(kind="event", reader="mutated", type="held", id="1-mutated")
                    entry.update(block_id=block_id, start=block["time"], end=block["time"])
                    entry.update(height=block["height"], parent_id=block["parent_id"])
                    return

    return reads, mutate_entry


def create_mutations(baseline: Model) -> dict[str, Mutation]:
    """Each key is a rule's name, or the common prefix of several."""
    blocks, root_id, get_height = baseline.blocks, baseline.chain.root_id, baseline.chain.get_height
    highest_id = max(blocks, key=get_height)
    used_ids = {root_id, *(entry.get("block_id") for entry in baseline.record["records"])}
    unpublished_id = next((block_id for block_id in blocks if block_id not in used_ids), root_id)

    def select_entries(kind: str, **fields: object) -> list[Entry]:
        return [
            entry
            for entry in baseline.entries_by_kind[kind]
            if entry["generation"] is not None and fields.items() <= entry.items()
        ]

    def select_errors(code: str) -> list[Entry]:
        return [entry for entry in select_entries("read") if get_error_code(entry) == code]

    def serve_block(entry: Entry) -> None:
        entry.update(status=200, reply={}, digest=blocks[entry["block_id"]]["digest"])

    def remove_listed_block(entry: Entry) -> None:
        entry["listing"].pop(max(entry["listing"], key=get_height))

    drop_entry = set_fields(kind="dropped")
    reads, events = select_entries("read", status=200), select_entries("event")
    snapshots = select_entries("snapshot", phase="undone") or select_entries(
        "snapshot", phase="healed"
    )
    return {
        "event gap without a pruned event": (events, drop_entry),
        "events differ from the held blocks": (
            snapshots,
            lambda entry: entry.update(events=entry["events"][:-3]),
        ),
        "events are out of order": (None, set_fields(id="0-mutated")),
        "event stream resumption is refused": (None, set_fields(status=410)),
        "event ID of another log is accepted": (None, set_fields(status=200)),
        "event ID is reused": (None, set_fields(type="invalid")),
        "block has a second event of one type": (
            None,
            lambda entry: entry.update(id=entry["id"] + "0"),
        ),
        "delivered block is reported as undelivered": (None, set_reply(delivered=False)),
        "below_height exceeds every prune": (None, set_fields(below_height=10**6)),
        "from_height selects wrong events": (
            snapshots,
            lambda entry: entry.update(filtered_events=entry["events"]),
        ),
        "event for an unpublished block": (None, set_fields(block_id=unpublished_id)),
        "acceptable block is refused": (
            select_entries("publish", status=201),
            set_error(409, "conflict"),
        ),
        "published child of a delivered block is undelivered": (None, set_reply(delivered=False)),
        "foreign_stream_key warning is wrong": (None, toggle_warnings),
        "pool_epoch survives a restart": (None, set_reply(pool_epoch="constant")),
        "transaction has left the pool": (None, set_reply(duplicate_count=0)),
        "pool exceeds max_pool_bytes": (None, set_reply(pool_bytes=1 << 40)),
        "404 during the catch-up after a start": (None, set_error(404, "block_not_found")),
        "ready during": (None, set_fields(status=200, reply={"ready": True})),
        "ready without peers or saves": (None, set_reply(ready=True, peer_count=0)),
        "node with its peers' tips is unready": (snapshots, set_reply(ready=False)),
        "write depends on readiness": (None, set_error(503, "catching_up")),
        "500 or storage_failure without a fault": (reads, set_error(500, "internal_error")),
        "response violates the OpenAPI schema": (
            select_entries("status", status=200)[:20],
            lambda entry: entry["reply"].pop("stream_key"),
        ),
        "served transactions are wrong": (None, set_fields(digest="0")),
        "served handles are wrong": (None, set_fields(digest="0")),
        "height lists a wrong block": (None, set_reply(pending_ids=[root_id])),
        "height omits a held block": (None, set_reply(blocks=[])),
        "response contradicts the pool_epoch": (None, set_error(409, "stale_pool_epoch")),
        "unknown handles differ from the removed ones": (None, set_fields(removed_handles=[0])),
        "block exceeds 3 s during an upgrade": (
            None,
            lambda entry: entry.update(start=entry["start"] - 3),
        ),
        "lagging node stalls for 20 s": (None, lambda entry: entry.update(start=-1000)),
        "held block is absent": (None, set_error(404, "block_not_found")),
        "listed block is unreadable without faults": (None, set_error(503, "block_damaged")),
        "start deletes a block": (select_entries("files"), lose_files),
        "child of a delivered block has no outcome": (
            snapshots,
            lambda entry: entry["listing"].update({entry["reply"]["tip_id"]: False}),
        ),
        "delivery precedes the parent's": (select_entries("event", type="delivered"), drop_entry),
        "publish reports an undelivered block as delivered": (
            select_entries("header", status=200),
            set_reply(delivered=False),
        ),
        "node lacks a peer's block": (snapshots, remove_listed_block),
        "publish returns a wrong block_id": (None, set_reply(block_id=root_id)),
        "event fields differ from the block": (None, set_fields(height=0)),
        "served header is wrong": (None, set_reply(signature="00")),
        "delivered or invalid event contradicts the heights": (
            select_entries("event", type="invalid"),
            set_fields(type="delivered"),
        ),
        "new block at or below the checkpoint": (
            select_entries("checkpoint"),
            set_fields(block_id=highest_id),
        ),
        "burst limit or its warning is wrong": (None, set_fields(held_count=34)),
        "blocks stay delayed after another producer extends them": (
            None,
            set_fields(sponsored_count=33),
        ),
        "tip is below a delivered block": (
            None,
            lambda entry: entry["reply"].update(tip_height=entry["reply"]["tip_height"] - 1),
        ),
        "tip is not the first highest block": (
            snapshots,
            lambda entry: entry["reply"].update(
                tip_id=blocks[entry["reply"]["tip_id"]]["parent_id"]
            ),
        ),
        "tip is rejected or not above the head": (None, set_reply(tip_id=root_id)),
        "repeated publish does not get 200": (None, set_fields(status=201)),
        "decision is not durable": (None, set_reply(head_id=None)),
        "producer set is not durable": (None, remove_producer),
        "allowed head is refused": (None, set_error(409, "conflict")),
        "forbidden head is accepted": (
            select_entries("decision", action="head", status=409),
            set_fields(status=200),
        ),
        "new block at a finalized height": insert_held_event(
            baseline,
            reads,
            lambda block_id, state: get_height(block_id) <= get_height(state["finalized_id"]),
        ),
        "block_rejected without a rejection": (reads, set_error(410, "block_rejected")),
        "ancestor of the head is rejected": (None, set_fields(status=200)),
        "descendant of a rejected block is served": (select_errors("block_rejected"), serve_block),
        "rejected block is published": (select_entries("publish", status=409), accept_publish),
        "rejected block is served": (select_errors("block_rejected"), serve_block),
        "block_pruned without a prune": (reads, set_error(410, "block_pruned")),
        "new block at a pruned height": insert_held_event(
            baseline, reads, lambda block_id, state: get_height(block_id) < int(state["min_prune"])
        ),
        "pruned block is served": (select_errors("block_pruned"), serve_block),
        "prune response contradicts the prune limit": (
            None,
            lambda entry: entry.update(status=409 if entry["status"] == 200 else 200),
        ),
        "new block of a revoked producer": insert_held_event(
            baseline, reads, lambda block_id, state: not baseline.is_admitted(block_id, state)
        ),
        "files differ from the index": (snapshots, lambda entry: entry["files"].append(root_id)),
        "retention does not prune": (
            select_entries("snapshot", node="n3"),
            set_reply(prune_height=0, finalized_height=50),
        ),
        "correct peer is banned": (snapshots, set_fields(ban_lines=["banned"])),
        "configured peer is not connected": (snapshots, set_reply(peer_count=1)),
        "shutdown fails or is slow": (None, set_fields(exit_code=-6)),
        "state differs after SIGKILL": (
            select_entries("snapshot", phase="isolated"),
            remove_listed_block,
        ),
        "process exits unexpectedly": (select_entries("shutdown"), set_fields(kind="exit")),
        "request has no response for 90 s": (
            None,
            lambda entry: entry.update(end=entry["end"] + 90),
        ),
        "draft has a wrong transaction_count": (None, set_reply(transaction_count=10**6)),
        "draft survives a restart": (None, set_fields(status=200)),
        "block_damaged without a cause": (reads, set_error(503, "block_damaged")),
        "locked directory is opened": (None, set_fields(exit_code=124)),
        "start fails": (None, set_fields(is_started=False)),
        "request fails on a full disk": (None, set_error(503, "storage_failure")),
        "block is held without a sync": (
            None,
            lambda entry: entry.update(start=entry["start"] - 30),
        ),
        "producer set is wrong after a wipe": (None, remove_producer),
        "invalid request is accepted": (None, set_fields(status=201)),
    }

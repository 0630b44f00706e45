"""A ledger that finalises, rejects and prunes on a node without peers, and that node's check."""

from pathlib import Path

from blockrelay_client import ApiError, BlockRejectedError, Event, Producer, RelayClient
from local_node import CheckError

from .cluster import LEDGER_NODE_NAME, Cluster
from .record import Record

RETAINED_HEIGHT_COUNT = 3


def _make_transactions(parent_id: str) -> list[bytes]:
    return [bytes.fromhex(parent_id) * 100]


def make_decisions(client: RelayClient, record: Record) -> None:
    """Records each confirmed value. Heights only rise, so the latest one is a lower bound."""
    status = client.get_status()
    if "head_id" not in status:  # An older program, whose directory the next start upgrades.
        return
    producers: list[Producer] = [
        {"key": str(status["producer_key"])},
        {"key": "ab" * 32, "last_height": 7},
    ]
    client.set_producers(producers)
    record.append_entry("producers", producers=client.get_producers())
    head_id = status["head_id"] or status["chain_id"]
    # Differs in each load, because the previous one may have rejected its block at this height.
    invalid_extra = b"invalid %d" % len(record.publish_counts)
    while True:
        block = client.publish_block(head_id, _make_transactions(head_id))
        branch_ids = [head_id]
        for _ in range(2):
            branch_ids.append(client.publish_block(branch_ids[-1], [], invalid_extra)["block_id"])
        client.reject_block(branch_ids[1])
        record.append_entry("rejection", node=LEDGER_NODE_NAME, block_ids=branch_ids[1:])
        head_id, height = block["block_id"], block["height"]
        client.set_head(head_id, block["parent_id"])
        heights = {"head_height": height, "finalized_height": height - 1}
        record.append_entry("heights", node=LEDGER_NODE_NAME, heights=heights)
        heights = {"prune_height": client.prune_blocks(max(0, height - RETAINED_HEIGHT_COUNT))}
        record.append_entry("heights", node=LEDGER_NODE_NAME, heights=heights)


def _check_retained_events(events: list[Event], record: Record) -> None:
    """events is the node's log, which omits the pruned and rejected blocks."""
    event_ids = {(event.type, event.block_id): event.id for event in events}
    held_ids = {event.block_id for event in events}
    for event in record.events[LEDGER_NODE_NAME]:
        event_id = event_ids.get((event.type, event.block_id))
        if event.block_id in held_ids and event_id != event.id:
            raise CheckError(f"{LEDGER_NODE_NAME}: {event} has {event_id=}")


def check_decisions(
    cluster: Cluster, client: RelayClient, record: Record, events: list[Event]
) -> None:
    status = client.get_status()
    heights = {
        "head_height": status["head_height"],
        "finalized_height": status["finalized_height"],
        "prune_height": status["prune_height"],
    }
    for name, confirmed_height in record.heights.items():
        if heights[name] < confirmed_height:
            raise CheckError(f"{LEDGER_NODE_NAME}: {name}={heights[name]}, but {confirmed_height=}")
    if record.producers and (producers := client.get_producers()) != record.producers:
        raise CheckError(f"{LEDGER_NODE_NAME}: {producers=}, expected {record.producers}")
    _check_retained_events(events, record)
    for block_id in record.rejected_ids:
        try:
            client.get_block(block_id)
        except BlockRejectedError:
            continue
        raise CheckError(f"{LEDGER_NODE_NAME}: the rejected block {block_id} is held")
    block_id = status["head_id"] or status["chain_id"]
    for _ in range(max(status["prune_height"], 1), status["head_height"] + 1):
        parent_id = client.get_block(block_id)["parent_id"]
        if client.get_block_transactions(block_id) != _make_transactions(parent_id):
            raise CheckError(f"{LEDGER_NODE_NAME}: block {block_id} has wrong transactions")
        block_id = parent_id
    cluster.wait_until(
        lambda: _has_only_listed_files(client, cluster.directory / LEDGER_NODE_NAME),
        f"{LEDGER_NODE_NAME} has deleted the files of all pruned and rejected blocks",
    )
    print(f"{LEDGER_NODE_NAME}: {heights} rejected_count={len(record.rejected_ids)}", flush=True)


def _has_only_listed_files(client: RelayClient, directory: Path) -> bool:
    status = client.get_status()
    heights = range(max(status["prune_height"], 1), status["tip_height"] + 1)
    block_ids = {block["block_id"] for height in heights for block in client.list_blocks(height)}
    file_ids = {path.stem for path in directory.glob("blocks/*.block")}
    return block_ids <= file_ids and all(_is_unknown(client, key) for key in file_ids - block_ids)


def _is_unknown(client: RelayClient, block_id: str) -> bool:
    """An interrupted save leaves a file without a record. A deleted block gets 410 instead."""
    try:
        client.get_block(block_id)
    except ApiError as error:
        return error.status == 404
    return False

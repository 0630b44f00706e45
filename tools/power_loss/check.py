"""Checks each node alone against the record, so no peer can repair a loss, then all together."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from hashlib import sha256
from itertools import combinations, islice
from pathlib import Path

from blockrelay_client import Event, RelayClient, RelayError, encode_transaction_list
from blockrelay_client.connection import open_response, read_endpoint
from blockrelay_client.event_stream import parse_events
from local_node import CheckError

from .cluster import LEDGER_NODE_NAME, NODE_NAMES, Cluster
from .decisions import check_decisions
from .record import Record

# Below the 15 s between an idle stream's comments, so that a log that is too short is an error.
REPLAY_TIMEOUT_S = 12.0


def _read_event_log(directory: Path) -> list[Event]:
    status = RelayClient(directory).get_status()
    event_count = 2 * status["held_block_count"] - status["undelivered_block_count"]
    endpoint = read_endpoint(directory)
    with open_response(endpoint, "GET", "/v1/events", timeout_s=REPLAY_TIMEOUT_S) as response:
        return list(islice(parse_events(response), event_count))


def _check_log_prefix(name: str, events: list[Event], expected_prefix: list[Event]) -> None:
    for index, expected in enumerate(expected_prefix):
        actual = events[index] if index < len(events) else None
        # Every block of the load has an extra, but the events of version 0.5.0 omit it.
        if actual and not expected.extra:
            actual = replace(actual, extra="")
        if actual != expected:
            raise CheckError(f"{name}: event {index} is {actual or 'absent'}, expected {expected}")


def _check_log_order(name: str, events: list[Event], chain_id: str) -> None:
    if len({event.id for event in events}) != len(events):
        raise CheckError(f"{name}: the event log repeats an ID")
    seen = {("delivered", chain_id)}
    for event in events:
        prerequisites = {("held", event.block_id), ("delivered", event.parent_id)}
        is_expected = event.type == "held" or (event.type == "delivered" and prerequisites <= seen)
        if not is_expected or (event.type, event.block_id) in seen:
            raise CheckError(f"{name}: {event} is repeated, out of order or of the wrong type")
        seen.add((event.type, event.block_id))


def _has_deliverable_block(events: list[Event], chain_id: str) -> bool:
    delivered_ids = {chain_id} | {event.block_id for event in events if event.type == "delivered"}
    return any(
        event.parent_id in delivered_ids and event.block_id not in delivered_ids for event in events
    )


def _check_block(name: str, client: RelayClient, block_id: str, record: Record) -> None:
    try:
        block = client.get_block(block_id)
        transaction_list = encode_transaction_list(client.get_block_transactions(block_id))
    except (RelayError, ValueError) as error:
        raise CheckError(f"{name}: block {block_id} is unreadable: {error}") from error
    header = bytes.fromhex(block["header"])
    has_wrong_signature = any(
        signatures[block_id] != block["signature"]
        for signatures in record.signatures.values()
        if block_id in signatures
    )
    if sha256(header).hexdigest() != block_id or has_wrong_signature:
        raise CheckError(f"{name}: block {block_id} has a wrong header or signature: {block}")
    if not header.endswith(sha256(transaction_list).digest()):  # extra is the last field.
        raise CheckError(f"{name}: block {block_id} has wrong transactions")


def check_height_index(name: str, client: RelayClient, events: list[Event]) -> None:
    """Compares the tip and the blocks listed at each height with events, the node's whole log."""
    status = client.get_status()
    deliveries = [(event.height, event.block_id) for event in events if event.type == "delivered"]
    expected_tip = max([(0, status["chain_id"]), *deliveries], key=lambda entry: entry[0])
    if (tip := (status["tip_height"], status["tip_id"])) != expected_tip:
        raise CheckError(f"{name}: the tip is {tip}, expected {expected_tip}")
    ids_by_height = defaultdict(set)
    for event in events:
        ids_by_height[event.height].add(event.block_id)
    for height, expected_ids in ids_by_height.items():
        block_ids = sorted(block["block_id"] for block in client.list_blocks(height))
        if block_ids != sorted(expected_ids):
            raise CheckError(f"{name}: {height=} lists {block_ids}, expected {expected_ids}")


def _get_block_ids(events: Iterable[Event]) -> set[str]:
    return {event.block_id for event in events}


def _check_node(
    cluster: Cluster,
    name: str,
    record: Record,
    expected_events: list[Event],
    expected_ids: Iterable[str],
) -> list[Event]:
    """Reads every block in the running node's event log, recorded or not. Returns that log."""
    directory = cluster.directory / name
    client = RelayClient(directory)
    chain_id = client.get_status()["chain_id"]
    # A block whose interrupted save startup completes may be delivered after the API opens.
    cluster.wait_until(
        lambda: not _has_deliverable_block(_read_event_log(directory), chain_id),
        f"{name} has delivered every held block whose parent is delivered",
    )
    events = _read_event_log(directory)
    _check_log_prefix(name, events, expected_events)
    _check_log_order(name, events, chain_id)
    block_ids = _get_block_ids(events)
    if absent_ids := set(expected_ids) - block_ids:
        raise CheckError(f"{name}: block {min(absent_ids)} has no held event")
    for block_id in block_ids:
        _check_block(name, client, block_id, record)
    check_height_index(name, client, events)
    return events


def check_nodes(cluster: Cluster, record: Record) -> None:
    if record.load_error:
        raise CheckError(f"the latest load ended without a power loss: {record.load_error}")
    if not record.publish_counts or not record.publish_counts[-1] or not record.events:
        raise CheckError(f"{record.path} has no event, or no publish reply from the latest load")
    print(f"confirmed publish calls in each load: {record.publish_counts}", flush=True)
    reference_file_count = len(list(cluster.directory.glob("*/blocks/*.references")))
    print(f"blocks that depend on the pool log: {reference_file_count}", flush=True)
    with cluster.run_node(LEDGER_NODE_NAME, record.public_key) as ledger_client:
        events = _read_event_log(cluster.directory / LEDGER_NODE_NAME)
        check_decisions(cluster, ledger_client, record, events)
    logs = {}
    for name in NODE_NAMES:
        with cluster.run_node(name, record.public_key):
            logs[name] = _check_node(
                cluster, name, record, record.events[name], record.signatures[name]
            )
        print(
            f"{name} alone: intact_block_count={len(_get_block_ids(logs[name]))} "
            f"event_count={len(logs[name])} recorded_event_count={len(record.events[name])}",
            flush=True,
        )
    block_ids = _get_block_ids(event for events in logs.values() for event in events)

    def has_converged(client: RelayClient) -> bool:
        status = client.get_status()
        return status["held_block_count"] - status["undelivered_block_count"] == len(block_ids)

    description = f"every node has delivered all {len(block_ids)} blocks"
    with cluster.run_connected_nodes(record.public_key, combinations(NODE_NAMES, 2)) as clients:
        cluster.wait_until(lambda: all(map(has_converged, clients.values())), description)
        for name in NODE_NAMES:
            _check_node(cluster, name, record, logs[name], block_ids)
    print(description)

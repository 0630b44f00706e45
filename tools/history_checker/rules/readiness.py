"""When a node must not report that it is ready."""

from collections.abc import Iterator

from ..history import History
from ..node_history import NodeHistory
from ..records import NodeRecord, Read, Readiness
from ..violation import Violation
from .delivery import DELIVERY_TIMEOUT_MS

# The time in which a node must notice that its links are dead, or that a parent does not arrive.
DETECTION_TIMEOUT_MS = 20_000.0


def _check_catch_up(
    history: History, node: NodeHistory, process: list[NodeRecord]
) -> Iterator[Violation]:
    ready = next(
        (item for item in process if isinstance(item, Readiness) and item.is_success), None
    )
    if ready is None:
        return
    start_ms = history.network.get_restart_time(node.node, process[0].time_ms)
    subgraph = history.network.get_unbanned_subgraph(start_ms, ready.time_ms)
    if node.node not in subgraph.nodes:
        return
    neighbors = set(subgraph.get_neighbors(node.node))
    peers = {  # A peer's later history replaces the one before its wipe.
        peer.node: peer
        for peer in history.node_histories
        if peer.node in neighbors
        and history.network.get_restart_time(peer.node, peer.processes[0][0].time_ms) <= start_ms
    }
    for read in process:
        if not isinstance(read, Read) or not read.is_error or read.start_ms < ready.time_ms:
            continue
        block = history.blocks.get(read.block_id)
        if block is None or not node.must_accept_block(block.header, start_ms, read.time_ms):
            continue
        holders = [
            peer.node
            for peer in peers.values()
            if peer.was_held_before(read.block_id, start_ms)
            and peer.must_accept_block(block.header, start_ms, ready.time_ms)
        ]
        if holders:
            message = (
                f"ready at {ready.time_ms:.1f} ms, but a later read has status={read.status}; "
                f"reachable peers {holders} held the block before the start at {start_ms:.1f} ms"
            )
            yield Violation("premature-readiness", node.node, read.block_id, message)


def _check_isolation(history: History, node: NodeHistory, ready: Readiness) -> Iterator[Violation]:
    network = history.network
    restart_ms = network.get_restart_time(node.node, node.get_latest_start(ready.start_ms).time_ms)
    start_ms = max(restart_ms, ready.start_ms - DETECTION_TIMEOUT_MS)
    peers = network.peers[node.node]
    if peers and all(
        network.is_cut_off(node.node, peer, start_ms, ready.time_ms) for peer in peers
    ):
        message = f"ready at {ready.time_ms:.1f} ms, without any peer since {start_ms:.1f} ms"
        yield Violation("isolated-readiness", node.node, None, message)


def _check_stall(history: History, node: NodeHistory, ready: Readiness) -> Iterator[Violation]:
    """Looks for a peer's chain that was already beyond the node's reach, and has advanced since."""
    start_ms = ready.start_ms - DETECTION_TIMEOUT_MS
    end_ms = ready.time_ms + DELIVERY_TIMEOUT_MS
    subgraph = history.network.get_unbanned_subgraph(start_ms, end_ms)
    if node.node not in subgraph.nodes:
        return
    neighbors = set(subgraph.get_neighbors(node.node))
    peers = [peer for peer in history.node_histories if peer.node in neighbors]
    events = [event for event in node.first_events.values() if event.time_ms <= end_ms]
    heights = [event.height for event in events if event.event == "delivered"]
    tip_height = max([*heights, *history.get_root_heights(node, end_ms).values()])
    waiting = [
        event
        for event in events
        if event.height > tip_height + 1
        and event.time_ms <= ready.start_ms - DELIVERY_TIMEOUT_MS
        and not node.decisions.was_possibly_deleted(event.block_id, end_ms)
        and any(peer.get_event_time("delivered", event.block_id) < ready.start_ms for peer in peers)
    ]
    if waiting and waiting[0].time_ms <= start_ms:
        highest = max(waiting, key=lambda event: event.height)
        if highest.time_ms > start_ms:
            message = f"ready at {ready.time_ms:.1f} ms with {tip_height=}, while its peers' chain"
            message += f" has advanced to height={highest.height}"
            yield Violation("stalled-readiness", node.node, highest.block_id, message)


def check_readiness(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        for process in node.processes:
            yield from _check_catch_up(history, node, process)
        for ready in node.get_records(Readiness):
            if ready.is_success:
                yield from _check_isolation(history, node, ready)
                yield from _check_stall(history, node, ready)

"""Connectivity and eligibility, derived from the topology and the fault schedule alone."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace

STOPPING_KINDS = frozenset({"kill", "wipe", "pause"})
BANNABLE_KINDS = frozenset({"corrupt_symbols", "false_claims", "flood"})
FAULT_KINDS = STOPPING_KINDS | BANNABLE_KINDS | {"withhold", "partition"}
# A ban lasts 8 s. The remainder lets the node reconnect and catch up.
BAN_RECOVERY_MS = 12_000.0


@dataclass
class Fault:
    kind: str
    nodes: frozenset[int]
    start_ms: float
    end_ms: float = math.inf


@dataclass(frozen=True)
class Subgraph:
    """The nodes that are correct and running throughout an interval, and their uncut links."""

    peers: list[list[int]]
    nodes: frozenset[int]
    partitions: list[frozenset[int]]

    def get_neighbors(self, node: int) -> list[int]:
        return [
            peer
            for peer in self.peers[node]
            if peer in self.nodes
            and all((node in side) == (peer in side) for side in self.partitions)
        ]

    def find_reachable_nodes(self, sources: Iterable[int]) -> set[int]:
        reachable = set(self.nodes.intersection(sources))
        pending = list(reachable)
        while pending:
            discovered = set(self.get_neighbors(pending.pop())) - reachable
            reachable |= discovered
            pending.extend(discovered)
        return reachable

    def find_largest_component(self) -> set[int]:
        """Among components of equal size, returns the one with the lowest node index."""
        largest: set[int] = set()
        remaining = set(self.nodes)
        while len(remaining) > len(largest):
            component = self.find_reachable_nodes([min(remaining)])
            remaining -= component
            largest = max(largest, component, key=len)
        return largest


class Network:
    def __init__(self, peers: list[list[int]]) -> None:
        self.peers = peers
        self.faults: dict[int, Fault] = {}

    def get_active_faults(self, start_ms: float, end_ms: float) -> list[Fault]:
        """Returns the faults that are active at any time in [start_ms, end_ms]."""
        return [
            fault
            for fault in self.faults.values()
            if fault.start_ms <= end_ms and start_ms < fault.end_ms
        ]

    def is_running(self, node: int, start_ms: float, end_ms: float) -> bool:
        return not any(
            fault.kind in STOPPING_KINDS and node in fault.nodes
            for fault in self.get_active_faults(start_ms, end_ms)
        )

    def is_cut_off(self, node: int, peer: int, start_ms: float, end_ms: float) -> bool:
        """Returns whether one fault keeps node from reaching peer throughout the interval."""
        return any(
            (fault.kind in STOPPING_KINDS and peer in fault.nodes)
            or (fault.kind == "partition" and (node in fault.nodes) != (peer in fault.nodes))
            for fault in self.faults.values()
            if fault.start_ms <= start_ms and end_ms < fault.end_ms
        )

    def get_restart_time(self, node: int, node_start_ms: float) -> float:
        """Returns when the restart that completed at node_start_ms began; 0 for a first startup."""
        end_times = (
            fault.end_ms
            for fault in self.faults.values()
            if fault.kind in ("kill", "wipe") and node in fault.nodes
        )
        return max((end_ms for end_ms in end_times if end_ms <= node_start_ms), default=0.0)

    def get_subgraph(self, start_ms: float, end_ms: float) -> Subgraph:
        nodes = frozenset(range(len(self.peers)))
        partitions = []
        for fault in self.get_active_faults(start_ms, end_ms):
            if fault.kind == "partition":
                partitions.append(fault.nodes)
            else:
                nodes -= fault.nodes
        return Subgraph(self.peers, nodes, partitions)

    def get_unbanned_subgraph(self, start_ms: float, end_ms: float) -> Subgraph:
        """Also omits the nodes that corrupted data recently, whose bans may outlast the fault."""
        subgraph = self.get_subgraph(start_ms, end_ms)
        for fault in self.get_active_faults(start_ms - BAN_RECOVERY_MS, end_ms):
            if fault.kind in BANNABLE_KINDS:
                subgraph = replace(subgraph, nodes=subgraph.nodes - fault.nodes)
        return subgraph

    def find_eligible_nodes(self, producer: int, start_ms: float, end_ms: float) -> set[int]:
        subgraph = self.get_subgraph(start_ms, end_ms)
        if producer not in subgraph.nodes:
            return subgraph.find_largest_component()
        return subgraph.find_reachable_nodes([producer]) - {producer}

"""Rules for the time from a publish call until `held`, in the chain workload."""

import statistics
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from ..model import Model
from ..record import Entry

TIME_BUDGET_S = 3
MAX_STALL_S = 20


def list_arrivals(model: Model, load: Entry) -> Iterator[tuple[Entry, str, float]]:
    """Yields (the first publish call, node, the time at which the node was first seen to hold it).

    Only the blocks of the load count. Those that a node never got are the snapshots' subject.
    """
    first_calls: dict[str, Entry] = {}
    for entry in sorted(model.entries_by_kind["publish"], key=lambda entry: float(entry["start"])):
        first_calls.setdefault(entry["block_id"], entry)
    held_times: dict[tuple[str, str], float] = {}
    for (name, _, block_id), intervals in model.held_intervals.items():
        for _, end in intervals:
            held_times[name, block_id] = min(end, held_times.get((name, block_id), end))
    for (name, block_id), held_time in held_times.items():
        if model.blocks[block_id].get("mirror_time", 0) >= load["start"]:
            yield first_calls[block_id], name, held_time


def had_fault(model: Model, call: Entry, name: str, held_time: float) -> bool:
    """Returns whether the node had a fault since the block's transactions were mirrored."""
    start = model.blocks[call["block_id"]]["mirror_time"]
    return bool(model.list_faults(dict(node=name, start=start, end=held_time)))


def find_supply_time(model: Model, call: Entry, name: str, held_time: float) -> float:
    """Returns the time from which the node could have obtained the block of call."""
    if name == call["node"]:
        return float(call["start"])
    keys = [
        (peer, model.get_generation(peer, held_time), call["block_id"])
        for peer in model.peers[name]
    ]
    return min([held_time, *(end for key in keys for _, end in model.held_intervals.get(key, []))])


def measure_stall(model: Model, start: float, end: float, held_times: list[float]) -> float:
    """Returns the longest time between start and end without a fault or any of held_times."""
    times = sorted([start, end, *(time for time in held_times if start < time < end)])
    return max(
        second
        - first
        - sum(
            max(0, min(float(fault["end"]), second) - max(float(fault["start"]), first))
            for fault in model.entries_by_kind["fault"]
        )
        for first, second in pairwise(times)
    )


def check_latencies(model: Model) -> None:
    times_by_node = defaultdict(list)
    for entry in model.entries_by_kind["event"]:
        if entry["type"] == "held" and entry["reader"] == "fast":
            times_by_node[entry["node"]].append(entry["end"])
    for load in model.entries_by_kind["load"]:
        for call, name, held_time in list_arrivals(model, load):
            # On a limited link, a node's share of its peer's uplink can take longer for one block.
            if not load.get("uplink_mbps"):
                start = find_supply_time(model, call, name, held_time)
                stall_s = measure_stall(model, start, held_time, times_by_node[name])
                model.check_rule("lagging node stalls for 20 s", stall_s < MAX_STALL_S, call, name)
            latency_s = held_time - call["start"]
            if load["is_upgrade"] and not had_fault(model, call, name, held_time):
                model.check_rule(
                    "block exceeds 3 s during an upgrade",
                    latency_s <= TIME_BUDGET_S,
                    call,
                    name,
                    latency_s,
                )


def print_latencies(model: Model) -> None:
    """A block's latency is that of its last node."""
    for load in model.entries_by_kind["load"]:
        rates = (f"{key}={value:.0f}" for key, value in load.items() if key.endswith("mb_per_s"))
        print(*rates)
        latencies: dict[str, float] = {}
        for call, _, held_time in list_arrivals(model, load):
            block_id = call["block_id"]
            latencies[block_id] = max(latencies.get(block_id, 0), held_time - call["start"])
        if values := list(latencies.values()):
            print(f"load_block_count={len(values)}", end=" ")
            print(
                f"median_latency_s={statistics.median(values):.2f} max_latency_s={max(values):.2f}"
            )

"""Merges the machines' results into each block's table of where the time went.

A machine with a fault counts only in correct_count, and in recovery_ms, from the fault's end.
"""

import heapq
import math
import statistics
from collections import Counter
from dataclasses import dataclass
from operator import itemgetter
from typing import Any

from local_node import CheckError

from .plan import Plan

ID_BYTES_PER_TRANSACTION = 3.5
STAGE_NAMES = ("header", "manifest", "matched", "last_symbol", "verified", "held")

Result = dict[str, Any]


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[math.ceil(percent * len(values) / 100) - 1]


def compute_path_delays_ms(
    plan: Plan, machines: list[Result], site_rtts_ms: list[float], producer: int
) -> dict[int, float]:
    site_count = 1 + max(machine["site_index"] for machine in machines)
    delays_ms: dict[int, float] = {}
    frontier = [(0.0, producer)]
    while frontier:
        delay_ms, index = heapq.heappop(frontier)
        if index in delays_ms:
            continue
        delays_ms[index] = delay_ms
        for peer in plan.peer_indexes[index]:
            distance = abs(machines[index]["site_index"] - machines[peer]["site_index"])
            rtt_ms = site_rtts_ms[min(distance, site_count - distance)]
            heapq.heappush(frontier, (delay_ms + rtt_ms / 2, peer))
    return delays_ms


@dataclass(frozen=True)
class NodeBlock:
    """One machine's result for one block. Times are ms from the publish call."""

    index: int
    mbps: float
    downlink_mbps: float
    result: Result
    publish_time: float

    def get_stage_ms(self, name: str) -> float:
        stage_time: float = self.result["stage_times"].get(name, math.inf)
        return 1e3 * (stage_time - self.publish_time)

    def get_needed_bytes(self) -> float:
        id_bytes = ID_BYTES_PER_TRANSACTION * self.result["transaction_count"]
        return float(id_bytes + self.result["missing_bytes"])

    def measure_growth(self, end_ms: float) -> dict[str, float]:
        """Returns each counter's growth between the samples that are nearest to 0 and end_ms."""
        samples: list[dict[str, float]] = self.result["samples"]
        first, last = (
            min(samples, key=lambda sample: abs(sample["time"] - time))
            for time in (
                self.publish_time,
                min(self.publish_time + end_ms / 1e3, samples[-1]["time"]),
            )
        )
        return {name: last[name] - value for name, value in first.items()}

    def measure_usage(self, end_ms: float) -> dict[str, float]:
        """Returns the busy seconds of each resource per second."""
        growth = self.measure_growth(end_ms)
        disk_times_s = (value for name, value in growth.items() if name.startswith("disk "))
        busy_times_s = {
            "computing": growth["running_s"],
            "waiting for a core": growth["runnable_s"],
            "uplink": growth["sent_bytes"] * 8e-6 / self.mbps,
            "downlink": growth["received_bytes"] * 8e-6 / self.downlink_mbps,
            "disk": max(disk_times_s, default=0),
        }
        return {name: value / (growth["time"] or math.nan) for name, value in busy_times_s.items()}


def explain_last_nodes(receivers: list[NodeBlock], t90_ms: float) -> Result:
    """A node's cause is the phase that exceeded that phase's median by the most."""

    def list_phases_ms(node: NodeBlock) -> list[float]:
        times = [0, *map(node.get_stage_ms, STAGE_NAMES)]
        return [end - start for start, end in zip(times, times[1:], strict=False)]

    streamed = [node for node in receivers if math.isfinite(sum(list_phases_ms(node)))]
    medians: list[float] = [
        statistics.median(phase) for phase in zip(*map(list_phases_ms, streamed), strict=True)
    ]

    def find_cause(node: NodeBlock) -> str:
        if node not in streamed or math.isfinite(node.get_stage_ms("fetch_started")):
            return "fetch"
        excesses = [ms - median for ms, median in zip(list_phases_ms(node), medians, strict=True)]
        return STAGE_NAMES[excesses.index(max(excesses))]

    last_nodes = [node for node in receivers if node.get_stage_ms("held") > t90_ms]
    return {
        "by_mbps": Counter(node.downlink_mbps for node in last_nodes),
        "by_phase": Counter(map(find_cause, last_nodes)),
    }


def report_block(
    plan: Plan, machines: list[Result], site_rtts_ms: list[float], block_index: int
) -> Result:
    results = [machine["blocks"][block_index] for machine in machines]
    source = next(index for index, result in enumerate(results) if "publish_time" in result)
    publish_time = results[source]["publish_time"]
    nodes = [
        NodeBlock(index, machine["mbps"], machine["downlink_mbps"], result, publish_time)
        for index, (machine, result) in enumerate(zip(machines, results, strict=True))
    ]
    producer = nodes[source]
    faulty_nodes = [node for node in nodes if "fault_end_time" in node.result]
    receivers = [node for node in nodes if node is not producer and node not in faulty_nodes]
    delays_ms = compute_path_delays_ms(plan, machines, site_rtts_ms, source)
    max_mbps = min(producer.mbps, statistics.fmean(node.mbps for node in nodes))
    limits_ms = [
        delays_ms[node.index] + node.get_needed_bytes() * 8e-3 / min(node.downlink_mbps, max_mbps)
        for node in receivers
    ]
    held_ms = [node.get_stage_ms("held") for node in receivers]
    t90_ms = get_percentile(held_ms, 90)
    usages = [node.measure_usage(min(t90_ms, node.get_stage_ms("held"))) for node in receivers]
    totals = [node.measure_growth(math.inf) for node in receivers]
    slowest_mbps = min(node.downlink_mbps for node in receivers)
    return {
        "list_mb": producer.result["list_bytes"] / 1e6,
        "producer_mbps": producer.mbps,
        "t95_ms": get_percentile(held_ms, 95),
        "limit_ms": get_percentile(limits_ms, 95),
        "correct_count": sum(
            result["read_sha256"] == producer.result["list_sha256"] for result in results
        ),
        "recovery_ms": sorted(
            node.get_stage_ms("held") - 1e3 * (node.result["fault_end_time"] - publish_time)
            for node in faulty_nodes
        ),
        "late_pool_count": sum(result["is_late"] for result in results),
        "fetch_count": sum(math.isfinite(node.get_stage_ms("fetch_started")) for node in receivers),
        "first_header_ms": min(node.get_stage_ms("header") for node in receivers),
        "phases_ms": {
            name: [
                get_percentile([node.get_stage_ms(name) for node in receivers], percent)
                for percent in (50, 90, 100)
            ]
            for name in STAGE_NAMES
        },
        "usage": {name: statistics.fmean(usage[name] for usage in usages) for name in usages[0]},
        "producer_usage": producer.measure_usage(t90_ms),
        "cpu_ms": statistics.median(1e3 * total["running_s"] for total in totals),
        "kernel_ms": statistics.median(1e3 * total["kernel_s"] for total in totals),
        "page_fault_count": statistics.median(total["page_fault_count"] for total in totals),
        "peak_memory_mb": statistics.median(node.result["peak_memory_mb"] for node in receivers),
        "received_ratio": statistics.fmean(
            total["received_bytes"] / node.get_needed_bytes()
            for node, total in zip(receivers, totals, strict=True)
        ),
        "slowest_line_received_ratio": statistics.median(
            node.measure_growth(min(map(node.get_stage_ms, ("last_symbol", "verified"))))[
                "received_bytes"
            ]
            / node.get_needed_bytes()
            for node in receivers
            if node.downlink_mbps == slowest_mbps
        ),
        "last_nodes": explain_last_nodes(receivers, t90_ms),
    }


def create_report(plan: Plan, machines: list[Result], site_rtts_ms: list[float]) -> Result:
    machines = sorted(machines, key=itemgetter("index"))
    if missing := set(range(len(plan.node_ids))) - {machine["index"] for machine in machines}:
        raise CheckError(
            f"the results of the machines with the indexes {sorted(missing)} are missing"
        )
    return {
        "hop_delay_p99_ms": statistics.median(machine["hop_delay_p99_ms"] for machine in machines),
        "hop_delay_parts": {
            name: statistics.median(machine["hop_delay_parts"][name] for machine in machines)
            for name in machines[0].get("hop_delay_parts", ())
        },
        "simd_kernels": Counter(machine["simd_kernel"] for machine in machines),
        "blocks": [
            report_block(plan, machines, site_rtts_ms, block_index)
            for block_index in range(len(machines[0]["blocks"]))
        ],
    }

"""Compares the machines' results with the simulation."""

import math
import statistics
from typing import Any

from local_node import CheckError

from .plan import Plan


def create_report(plan: Plan, results: list[dict[str, Any]]) -> dict[str, Any]:
    blocks_by_host = {result["index"]: result["blocks"] for result in results}
    if missing_indexes := set(range(plan.network["node_count"])) - blocks_by_host.keys():
        raise CheckError(f"the results of hosts {sorted(missing_indexes)} are missing")
    t95_ms = []
    for index, block in enumerate(plan.simulation["blocks"]):
        held_times = sorted(
            blocks[index].get("held_time", math.inf)
            for host, blocks in blocks_by_host.items()
            if host != block["producer"]
        )
        publish_time = blocks_by_host[block["producer"]][index]["publish_time"]
        t95_s = held_times[math.ceil(0.95 * len(held_times)) - 1] - publish_time
        t95_ms.append(round(1e3 * t95_s, 1))
    simulated_t95_ms = [block["t95_ms"] or math.inf for block in plan.simulation["blocks"]]
    ratios = [
        block["estimated_mbps"] / plan.topology["uplink_mbps"][host]
        for host, blocks in blocks_by_host.items()
        for block in blocks
    ]
    return {
        "t95_ms": t95_ms,
        "simulated_t95_ms": simulated_t95_ms,
        "median_t95_ms": statistics.median(t95_ms),
        "simulated_median_t95_ms": statistics.median(simulated_t95_ms),
        "estimate_to_uplink_ratio": {
            "minimum": min(ratios),
            "median": statistics.median(ratios),
            "maximum": max(ratios),
            "share_within_25_percent": statistics.fmean(abs(ratio - 1) <= 0.25 for ratio in ratios),
        },
    }

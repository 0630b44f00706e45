"""One run: new nodes with full pools relay the same list at consecutive heights."""

import contextlib
import json
import os
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from local_node import CheckError, NodeLauncher, wait_until

from .machine import make_affinity_prefix, make_slow_disk_prefix, occupy_core, restrict_affinity
from .measured_node import TIMEOUT_S, Figures, MeasuredNode, get_percentile
from .workload import Workload

MEASURED_ROLES = ("producer", "receiver")
ROLES = (*MEASURED_ROLES, "leaf")
CORES_PER_NODE = 2
STAGE_NAMES = ("first_symbol", "manifest", "matched", "last_symbol", "verified", "held")


@dataclass(frozen=True)
class Conditions:
    block_count: int
    warmup_count: int
    pause_s: float
    mbps: float
    busy_count: int
    disk_mb_per_s: float | None


def get_cores(role: str) -> list[int]:
    """With fewer than six cores, the nodes share them."""
    cores = sorted(os.sched_getaffinity(0))
    first_index = CORES_PER_NODE * ROLES.index(role)
    return [cores[(first_index + offset) % len(cores)] for offset in range(CORES_PER_NODE)]


def start_nodes(
    launcher: NodeLauncher, conditions: Conditions, cleanup: contextlib.ExitStack
) -> dict[str, MeasuredNode]:
    public_key = launcher.create_producer_key()
    nodes = {}
    peer_options: list[str] = []
    for role in ROLES:
        prefix = make_affinity_prefix(get_cores(role))
        if conditions.disk_mb_per_s and role in MEASURED_ROLES:
            prefix += make_slow_disk_prefix(launcher.directory, conditions.disk_mb_per_s)
        options = ["--no-discovery", "--max-upload-mbps", str(conditions.mbps), *peer_options]
        launcher.create_node(role)
        node = cleanup.enter_context(
            launcher.launch_node(
                role, public_key, *options, command_prefix=prefix, is_producer=role == "producer"
            )
        )
        wait_until(node.has_started, f"the {role} has started", TIMEOUT_S)
        nodes[role] = MeasuredNode(node)
        peer_options = node.get_peer_options()
    return nodes


def get_stage_figures(node: MeasuredNode, block_id: str, start_ms: float) -> Figures:
    summary = node.wait_for_summary(block_id)
    header_ms = summary["started_at_monotonic_ms"] - start_ms
    stage_ms = summary["stage_ms"]
    return {
        "header_ms": header_ms,
        **{f"{name}_ms": header_ms + stage_ms[name] for name in STAGE_NAMES if name in stage_ms},
        "fetched_mb": summary["fetched_bytes"] / 1e6,
    }


def measure_block(
    nodes: dict[str, MeasuredNode], workload: Workload, pause_s: float
) -> dict[str, Figures]:
    """Returns the figures of each measured role."""
    status = nodes["producer"].client.get_status()
    target = f"/v1/blocks?parent={status['tip_id']}"
    if workload.uses_handles:
        target += f"&format=handles&pool_epoch={status['pool_epoch']}"
    initial_delays = nodes["receiver"].read_hop_delays()
    initial_counters = {role: nodes[role].read_counters() for role in MEASURED_ROLES}
    for node in nodes.values():
        node.reset_peak_memory()
    with restrict_affinity(get_cores("producer")):
        start_ms = 1e3 * time.monotonic()
        block = json.loads(nodes["producer"].send_request("POST", target, workload.publish_body))
    # Polling the leaf first spares the receiver's CPU.
    for role in reversed(ROLES):
        nodes[role].wait_for_summary(block["block_id"])
    time.sleep(pause_s)
    figures = {}
    for role in MEASURED_ROLES:
        node = nodes[role]
        counters = node.read_counters()
        figures[role] = {
            **get_stage_figures(node, block["block_id"], start_ms),
            **{name: value - initial_counters[role][name] for name, value in counters.items()},
            "peak_memory_mb": node.read_memory_mb("VmHWM"),
            "final_memory_mb": node.read_memory_mb("VmRSS"),
        }
    delays = nodes["receiver"].read_hop_delays() - initial_delays
    figures["receiver"]["hop_delay_p99_ms"] = get_percentile(delays, 99)
    return figures


def check_last_block(node: MeasuredNode, workload: Workload) -> None:
    block_id = node.client.get_status()["tip_id"]
    if node.send_request("GET", f"/v1/blocks/{block_id}/transactions") != workload.block:
        raise CheckError(f"the list of block_id={block_id} differs from the published one")


def measure_run(
    program: Path, workload: Workload, conditions: Conditions
) -> list[dict[str, Figures]]:
    """Returns the results of measure_block, without those of the warm-up."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        nodes = start_nodes(NodeLauncher(program, Path(directory)), conditions, cleanup)
        pool_target = "/v1/transactions" + ("?format=handles" if workload.uses_handles else "")
        for part in workload.pool_parts:
            for node in nodes.values():
                node.send_request("POST", pool_target, part)
        for role in MEASURED_ROLES:
            for core in get_cores(role) * conditions.busy_count:
                cleanup.enter_context(occupy_core(core))
        time.sleep(conditions.pause_s)
        for node in nodes.values():
            node.wait_for_pool_log()
        results = []
        for tip_height in range(conditions.warmup_count + conditions.block_count):
            for node in nodes.values() if tip_height > 2 else ():
                node.client.prune_blocks(tip_height - 1)  # Bounds the disk usage.
            results.append(measure_block(nodes, workload, conditions.pause_s))
        check_last_block(nodes["receiver"], workload)
    return results[conditions.warmup_count :]

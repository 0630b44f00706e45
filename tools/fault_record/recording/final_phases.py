"""The steps after the load: three snapshots of every node, an invalid block and a burst."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from local_node import CheckError

from ..decision_states import build_model
from ..rules.snapshots import find_missing_blocks
from .cluster import Cluster
from .decisions import execute_decision, read_decision_state
from .node import Node, poll_until
from .publishing import create_block, get_signed_query, publish_block

# Each small block counts as 64 KiB against the burst limit.
BURST_LIMIT_BLOCK_COUNT = 20
BURST_BLOCK_COUNT = 34
# Beside a lost block, nodes that start together are ready only 70 s after their last progress.
CATCH_UP_TIMEOUT_S = 80


def run_final_phases(cluster: Cluster, spare_node: Node) -> None:
    record_snapshots(cluster, "healed")
    for node in cluster.nodes[1:]:
        execute_decision(cluster, node, "producers", {})
        for block_id in sorted(node.all_rejected_ids, key=cluster.chain.get_height):
            execute_decision(cluster, node, "undo_rejection", block_id)
        execute_decision(cluster, node, "undo_prune", 1)
    publish_invalid_height(cluster, spare_node)
    record_snapshots(cluster, "undone")
    record_isolated_restarts(cluster)
    exceed_disk_rate(cluster, cluster.nodes[5])


def record_isolated_restarts(cluster: Cluster) -> None:
    cluster.router.set_rules("all", ["drop"])
    for node in cluster.nodes:
        cluster.restart_node(node, "isolation")
    record_snapshots(cluster, "isolated")
    cluster.router.set_rules("all", [])


def list_heights(cluster: Cluster) -> list[int]:
    return sorted({block["height"] for block in cluster.blocks.values()} - {0})


def list_held_blocks(cluster: Cluster, node: Node) -> dict[str, bool]:
    """Maps each held block's ID to whether it is delivered."""
    return {
        block["block_id"]: block["delivered"]
        for height in list_heights(cluster)
        for block in node.get_json(f"/v1/blocks?height={height}").get("blocks", [])
    }


def has_converged(cluster: Cluster) -> bool:
    model = build_model(cluster.build_record())
    held_ids = {node.name: set(list_held_blocks(cluster, node)) for node in cluster.nodes}
    return not find_missing_blocks(model, held_ids, time.monotonic())


def is_idle(node: Node) -> bool:
    status = node.get_status()
    return bool(status.get("ready")) and not status["missing_block_count"]


def wait_for_catch_up(nodes: list[Node]) -> None:
    def is_catching_up(node: Node) -> bool:
        return str(node.get_status().get("not_ready_reason")).startswith("catching up")

    poll_until(lambda: not any(map(is_catching_up, nodes)), CATCH_UP_TIMEOUT_S, interval_s=0.3)


def record_snapshots(cluster: Cluster, phase: str) -> None:
    damages = {
        (entry["node"], entry["block_id"]) for entry in cluster.entries if entry["kind"] == "damage"
    }
    nodes_by_name = {node.name: node for node in cluster.nodes}
    for name, block_id in damages:  # A node finds damage only when it reads the block.
        cluster.read_block(nodes_by_name[name], block_id)
    if phase != "isolated":
        start = time.monotonic()
        is_converged = poll_until(lambda: has_converged(cluster), timeout_s=90, interval_s=3)
        print(f"phase={phase} is_converged={is_converged} wait_s={time.monotonic() - start:.1f}")
        time.sleep(2)
        wait_for_catch_up(cluster.nodes)
        poll_until(lambda: all(map(is_idle, cluster.nodes)), timeout_s=20, interval_s=1)
    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        list(executor.map(lambda node: record_snapshot(cluster, node, phase), cluster.nodes))


def record_snapshot(cluster: Cluster, node: Node, phase: str) -> None:
    listing = list_held_blocks(cluster, node)
    from_height, events = random.choice(list_heights(cluster)), node.read_events()
    for event in events:
        cluster.add_entry("event", node, reader=phase, **event)
    filtered_events = node.read_events(f"?from_height={from_height}")
    if phase != "undone":
        for block_id in listing:
            cluster.read_block(node, block_id, is_listed=True)
    cluster.read_producers(node)
    cluster.add_entry(
        "snapshot",
        node,
        phase=phase,
        listing=listing,
        files=node.list_block_files(),
        unrecorded_file_count=node.read_unrecorded_file_count(),
        events=events,
        from_height=from_height,
        filtered_events=filtered_events,
        reply=read_decision_state(cluster, node),
        ban_lines=[line for line in node.read_log_lines() if "banned" in line][:3],
    )


def publish_invalid_height(cluster: Cluster, spare_node: Node) -> None:
    """A wrong checkpoint makes spare_node relay a block whose height contradicts its parent's."""
    archive = cluster.archive
    block_ids = [archive.get_status()["tip_id"]]
    wrong_height = cluster.chain.get_height(block_ids[0]) + 1
    spare_node.options += ["--checkpoint", f"{wrong_height}:{block_ids[0]}"]
    spare_node.start_process()
    for height in (wrong_height + 1, wrong_height + 2):
        block_id = create_block(
            cluster, archive, spare_node.producer_key, block_ids[-1], [b"invalid height"], height
        )
        block_ids.append(block_id)
        cluster.blocks[block_id]["is_external"] = True
        path = f"/v1/blocks?{get_signed_query(cluster.blocks[block_id])}"
        spare_node.send_request("POST", path, cluster.bodies[block_id])
    status = spare_node.send_request("POST", "/v1/peers", {"address": archive.address}).status
    if status != 200:
        raise CheckError(f"POST /v1/peers on {spare_node.name} returned status={status}")
    poll_until(lambda: all(map(archive.get_block, block_ids[1:])), timeout_s=20, interval_s=0.2)
    spare_node.kill_process()


def exceed_disk_rate(cluster: Cluster, node: Node) -> None:
    """Records how much of a burst node holds before and after a second producer extends it."""
    archive = cluster.archive
    node.options += ["--max-producer-bytes-per-s", "2000"]
    node.options += ["--max-producer-burst-bytes", str(BURST_LIMIT_BLOCK_COUNT << 16)]
    cluster.restart_node(node, "disk rate")
    wait_for_catch_up([node])  # Only a ready peer's height ends the exemption from the limit.
    time.sleep(2)
    block_id, burst_ids = archive.get_status()["tip_id"], set()
    for _ in range(BURST_BLOCK_COUNT):
        block_id = create_block(cluster, archive, archive.producer_key, block_id, [os.urandom(20)])
        burst_ids.add(block_id)
        publish_block(cluster, archive, block_id, is_signed=False)
        time.sleep(0.15)
    time.sleep(2)

    def count_held_blocks() -> int:
        return len(burst_ids.intersection(node.list_block_files()))

    held_count, status = count_held_blocks(), node.get_status()
    sponsor_id = create_block(cluster, node, archive.stream_key, block_id, [b"sponsor"])
    publish_block(cluster, archive, sponsor_id)
    poll_until(lambda: count_held_blocks() == BURST_BLOCK_COUNT, timeout_s=15, interval_s=0.3)
    cluster.add_entry(
        "disk_rate",
        node,
        block_count=BURST_BLOCK_COUNT,
        burst_count=BURST_LIMIT_BLOCK_COUNT,
        held_count=held_count,
        warnings=status["warnings"],
        sponsored_count=count_held_blocks(),
    )

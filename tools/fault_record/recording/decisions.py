"""Each node's ledger, which makes random decisions. node.decision_lock serializes them."""

import random
import time
from typing import Any

from local_node import CheckError

from .cluster import Cluster
from .node import Body, JsonObject, Node
from .publishing import publish_block

# (action, value)
Decision = tuple[str, Any]

ACTION_WEIGHTS = dict(
    head=2, finalize=1, reject=2, undo_rejection=3, prune=1, undo_prune=1, producers=2
)
FINALITY_DEPTH = 8
MAX_ATTEMPT_COUNT = 400


def advance_finality(cluster: Cluster) -> None:
    """Chooses the blocks that the ledgers may finalize, so that all finalize one chain."""
    while cluster.wait_for_next_request(2):
        block_id = cluster.find_best_block()
        for _ in range(min(FINALITY_DEPTH, cluster.chain.get_height(block_id))):
            block_id = cluster.blocks[block_id]["parent_id"]
        is_descendant = cluster.chain.has_ancestor(block_id, cluster.finalized_ids[-1])
        if is_descendant and cluster.archive.get_block(block_id).get("delivered"):
            cluster.finalized_ids.append(block_id)


def encode_producers(cluster: Cluster, limits: dict[str, int]) -> JsonObject:
    """limits maps a key to its last height, where 0 removes the producer."""
    producers = [
        {"key": key, "last_height": limits[key]} if key in limits else {"key": key}
        for key in (node.producer_key for node in cluster.nodes)
        if limits.get(key) != 0
    ]
    return {"producers": producers}


def send_decision(cluster: Cluster, node: Node, action: str, value: Any) -> int:
    requests: dict[str, tuple[str, str, Body]] = {
        "head": ("PUT", "/v1/head", value),
        "reject": ("POST", f"/v1/blocks/{value}/reject", None),
        "undo_rejection": ("DELETE", f"/v1/blocks/{value}/reject", None),
        "prune": ("POST", "/v1/prune", {"below_height": value}),
        "undo_prune": ("POST", "/v1/prune/undo", {"from_height": value}),
    }
    if action == "producers":
        requests[action] = ("PUT", "/v1/producers", encode_producers(cluster, value))
    entry = cluster.record_call("decision", node, *requests[action], action=action, value=value)
    return int(entry["status"])


def execute_decision(
    cluster: Cluster, node: Node, action: str, value: Any, reversal: Decision | None = None
) -> int | None:
    """Repeats the request until its status is 2xx or 4xx. Returns None if reversal succeeded."""
    for _ in range(MAX_ATTEMPT_COUNT):
        status = send_decision(cluster, node, action, value)
        if 0 < status < 500:
            return status
        time.sleep(0.5)
        if (
            reversal
            and "reversal" not in cluster.settings.skipped_faults
            and random.random() < 0.5
            and send_decision(cluster, node, *reversal) == 200
        ):
            return None
    raise CheckError(f"{action} on {node.name} got no 2xx or 4xx status: {node.read_log_tail(3)}")


def read_decision_state(cluster: Cluster, node: Node) -> JsonObject | None:
    """The caller ensures that no decision is concurrent."""
    if random.random() < 0.3:
        cluster.read_producers(node)
    entry = cluster.record_call("status", node, "GET", "/v1/status", is_serialized=True)
    reply: JsonObject = entry["reply"]
    return reply if entry["status"] == 200 else None


def make_random_decision(cluster: Cluster, node: Node, status: JsonObject) -> None:
    block_id = random.choice(cluster.published_ids[-random.choice([5, 40]) :])
    [action] = random.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))
    if action in ("head", "finalize"):
        head = {"head_id": random.choice([block_id, cluster.find_best_block(), status["tip_id"]])}
        reversal = None
        if action == "finalize" and node.name != "n1":
            head["finalized_id"] = random.choice(cluster.finalized_ids[-random.choice([1, 1, 8]) :])
        elif status["head_id"]:
            reversal = ("head", {"head_id": status["head_id"]})
        execute_decision(cluster, node, "head", head, reversal)
    elif action == "reject":
        node.rejected_ids.add(block_id)
        node.all_rejected_ids.add(block_id)
        if execute_decision(cluster, node, action, block_id, ("undo_rejection", block_id)) != 200:
            node.rejected_ids.discard(block_id)
    elif action == "undo_rejection" and node.rejected_ids:
        block_id = random.choice(sorted(node.rejected_ids))
        if execute_decision(cluster, node, action, block_id) != 409:
            node.rejected_ids.discard(block_id)
        if random.random() < 0.5:
            publish_block(cluster, node, block_id)
            cluster.read_header(node, block_id)
    elif action == "prune":
        limit = status["head_height" if status["head_id"] else "tip_height"] + 1
        if status["finalized_id"]:
            limit = status["finalized_height"]
        height = max(1, limit - random.choice([-1, 0, 3, 10, 30]))
        execute_decision(cluster, node, action, height, ("undo_prune", status["prune_height"]))
    elif action == "undo_prune" and status["prune_height"] > 1:
        height = max(1, status["prune_height"] - random.choice([1, 10, 100]))
        execute_decision(cluster, node, action, height)
    elif action == "producers":
        limits = {}
        if random.random() < 0.35:
            producer_key = random.choice(cluster.nodes).producer_key
            limits[producer_key] = random.choice([0, status["tip_height"] + 2])
        if execute_decision(cluster, node, action, limits, ("producers", node.producer_limits)):
            node.producer_limits = limits


def make_decisions(cluster: Cluster, node: Node) -> None:
    while cluster.wait_for_next_request(0.9):
        with node.decision_lock:
            if cluster.published_ids and (status := read_decision_state(cluster, node)):
                make_random_decision(cluster, node, status)
                read_decision_state(cluster, node)

"""Clients that read blocks and follow events."""

import http.client
import random
import time

from .cluster import Cluster
from .node import Node, iterate_events
from .publishing import publish_block


def query_block(cluster: Cluster, node: Node, block_id: str) -> None:
    """Sends one request whose response has no transactions."""
    choice = random.randrange(4)
    if choice == 0:
        cluster.record_call("status", node, "GET", "/v1/status")
    elif choice == 1:
        cluster.read_header(node, block_id, "" if node.is_previous_version else "?wait_s=1")
    else:
        path = f"/v1/blocks?height={cluster.chain.get_height(block_id)}"
        cluster.record_call("listing", node, "GET", path, block_id=block_id)


def read_blocks(cluster: Cluster) -> None:
    while cluster.wait_for_next_request(0.06):
        node = random.choice(cluster.nodes)
        if not cluster.published_ids or node.is_paused:
            continue
        block_id = random.choice(cluster.published_ids[-random.choice([2, 50, 100_000]) :])
        query = random.choice(["", "?format=handles"])
        if random.random() < 0.3:
            query_block(cluster, node, block_id)
        elif cluster.read_block(node, block_id, query)["status"] > 200 and random.random() < 0.25:
            publish_block(cluster, node, block_id)
            cluster.read_header(node, block_id)


def follow_events(cluster: Cluster, node: Node, reader: str) -> None:
    """reader is "fast" or "slow". Both disconnect at random and resume."""
    last_id, last_generation = None, 0
    while not cluster.followers_stopped.is_set():
        generation = node.generation
        try:
            with node.open_response(
                "GET", "/v1/events", timeout_s=3, last_event_id=last_id
            ) as response:
                if generation != node.generation:
                    continue
                if response.status not in (200, 410):
                    raise OSError(f"GET /v1/events returned status={response.status}")
                if last_id:
                    cluster.add_entry(
                        "resume",
                        node,
                        generation=generation,
                        last_generation=last_generation,
                        status=response.status,
                    )
                    if generation != last_generation or response.status == 410:
                        last_id = None
                        continue
                last_generation = generation
                for event in iterate_events(response):
                    cluster.add_entry("event", node, generation=generation, reader=reader, **event)
                    last_id = event["id"]
                    if reader == "fast" and event["type"] == "delivered":
                        node.deliveries.append((generation, event["block_id"]))
                    if reader == "fast" and event["type"] != "pruned" and random.random() < 0.15:
                        cluster.read_header(node, event["block_id"])
                    if random.random() < (0.01 if reader == "fast" else 0.03):
                        break
        except (OSError, http.client.HTTPException):
            time.sleep(0.3)
        cluster.load_stopped.wait(8 if reader == "slow" else 0)

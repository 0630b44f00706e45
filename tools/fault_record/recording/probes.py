"""A client that tests the pool and ended drafts, and sends invalid requests."""

import os
import random
import time

from blockrelay_client import encode_transaction_list

from .cluster import Cluster
from .node import CHAIN_ID, Node
from .publishing import abandon_draft, create_block, get_signed_query


def probe_pool(cluster: Cluster, node: Node) -> None:
    body = encode_transaction_list([os.urandom(40)])
    reply = cluster.record_call("pool", node, "POST", "/v1/transactions", body)["reply"]
    time.sleep(0.2)
    cluster.record_call("pool", node, "POST", "/v1/transactions", body, first_reply=reply)


def abandon_old_draft(cluster: Cluster, node: Node) -> None:
    if node.draft_ids:
        abandon_draft(cluster, node, random.choice(node.draft_ids[:-3][-6:] or [CHAIN_ID]))


def create_high_draft(cluster: Cluster, node: Node) -> None:
    path = f"/v1/drafts?height={cluster.chain.get_height(cluster.find_best_block()) + 500}"
    cluster.record_call(
        "invalid", node, "POST", path, defect="draft far above the tip", statuses=[400, 409]
    )


def publish_invalid_block(cluster: Cluster, node: Node) -> None:
    block_id = create_block(cluster, node, node.stream_key, cluster.find_best_block(), [b"a", b"b"])
    block, body = cluster.blocks[block_id], cluster.bodies[block_id]
    query, parent_query = get_signed_query(block), f"parent={block['parent_id']}"
    requests = [
        ("transactions differ from the header", query, encode_transaction_list([b"a", b"c"])),
        ("wrong signature", get_signed_query({**block, "signature": "00" * 64}), body),
        ("unknown parameter", query + "&unknown=1", body),
        ("length outside the block limits", f"{parent_query}&extra={'00' * 513}", body),
        ("length outside the block limits", parent_query, bytes(4)),
    ]
    defect, query, body = random.choice(requests)
    cluster.record_call(
        "invalid", node, "POST", f"/v1/blocks?{query}", body, defect=defect, statuses=[400]
    )


def send_probes(cluster: Cluster) -> None:
    probes = [probe_pool, abandon_old_draft, create_high_draft, publish_invalid_block]
    while cluster.wait_for_next_request(0.4):
        node = random.choice(cluster.nodes)
        if not node.is_paused:
            random.choice(probes)(cluster, node)

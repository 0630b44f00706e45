"""Creates blocks, and publishes them with and without drafts."""

import os
import random
import struct
import time
from hashlib import sha256

from blockrelay_client import encode_transaction_list
from history_checker.block_format import (
    HEADER_LAYOUT,
    SIGNATURE_DOMAIN,
    Commitment,
    compute_commitment,
)

from ..record import HANDLE_ERRORS, Block, Entry, get_error_code
from .cluster import Cluster
from .handles import encode_handle_list, encode_handles, encode_pool_entries
from .node import CHAIN_ID, Body, Node

DRAFT_SIGNATURE_DOMAIN = b"blockrelay/draft/v1"
# How a block's transactions relate to its draft's. A repetition raises the probability.
DRAFT_MODES = ["none"] * 4 + ["extended", "extended", "reordered", "truncated", "abandoned"]

# (pool_epoch, the handle of each transaction)
PoolHandles = tuple[str, dict[bytes, int]]


def create_block(
    cluster: Cluster,
    signer: Node,
    stream_key: str,
    parent_id: str,
    transactions: list[bytes],
    height: int | None = None,
) -> str:
    body = encode_transaction_list(transactions)
    commitment, digest = compute_commitment(body), sha256(body).hexdigest()
    block_id = create_header(cluster, signer, stream_key, parent_id, commitment, digest, height)
    cluster.bodies[block_id] = body
    return block_id


def create_header(
    cluster: Cluster,
    signer: Node,
    stream_key: str,
    parent_id: str,
    commitment: Commitment,
    digest: str,
    height: int | None = None,
) -> str:
    """digest is the SHA-256 of the transaction list. Returns the block's ID."""
    height, extra = height or cluster.chain.get_height(parent_id) + 1, random.randbytes(12)
    header = HEADER_LAYOUT.pack(
        1,
        bytes.fromhex(CHAIN_ID),
        height,
        bytes.fromhex(parent_id),
        commitment.transaction_count,
        commitment.transaction_bytes,
        bytes.fromhex(commitment.transaction_root),
        bytes.fromhex(signer.producer_key),
        bytes.fromhex(stream_key),
        len(extra),
    )
    header += extra
    block_id = sha256(header).hexdigest()
    cluster.blocks[block_id] = dict(
        height=height,
        parent_id=parent_id,
        digest=digest,
        header=header.hex(),
        extra=extra.hex(),
        signature=signer.sign_message(SIGNATURE_DOMAIN + bytes.fromhex(block_id)),
        time=time.monotonic(),
        producer_key=signer.producer_key,
        stream_key=stream_key,
    )
    return block_id


def get_signed_query(block: Block) -> str:
    return f"header={block['header']}&signature={block['signature']}"


def publish_block(
    cluster: Cluster,
    node: Node,
    block_id: str,
    is_signed: bool = True,
    list_query: str = "",
    body: Body = None,
    **fields: object,
) -> Entry:
    """Unless is_signed, node builds and signs the same header.

    list_query names the draft or the handles that body refers to.
    """
    block = cluster.blocks[block_id]
    unsigned_query = f"parent={block['parent_id']}&extra={block['extra']}"
    query = get_signed_query(block) if is_signed else unsigned_query
    return cluster.record_call(
        "publish",
        node,
        "POST",
        f"/v1/blocks?{query}{list_query}",
        cluster.bodies[block_id] if body is None else body,
        block_id=block_id,
        is_signed=is_signed,
        has_draft="draft=" in list_query,
        **fields,
    )


def send_draft(
    cluster: Cluster,
    node: Node,
    height: int,
    transactions: list[bytes],
    signer: Node,
    stream_key: str,
) -> str | None:
    """Returns the draft's ID, or None if a request failed. Repeats some appends."""
    path = f"/v1/drafts?height={height}"
    if signer is not node:
        fields = bytes.fromhex(CHAIN_ID) + struct.pack("<Q", height) + bytes.fromhex(stream_key)
        signature = signer.sign_message(DRAFT_SIGNATURE_DOMAIN + fields)
        path += f"&producer_key={signer.producer_key}&signature={signature}"
    entry = cluster.record_call("draft", node, "POST", path, height=height)
    draft_id: str | None = entry["reply"].get("draft_id")
    if not draft_id:
        return None
    part_length = len(transactions) // random.randint(1, 3) + 1
    for first_index in range(0, len(transactions), part_length):
        part = transactions[first_index : first_index + part_length]
        path = f"/v1/drafts/{draft_id}/transactions?first_index={first_index}"
        for _ in range(random.choice([1, 1, 2])):
            entry = cluster.record_call(
                "append",
                node,
                "POST",
                path,
                encode_transaction_list(part),
                draft_id=draft_id,
                expected_count=first_index + len(part),
            )
            if entry["status"] != 200:
                return None
        time.sleep(random.choice([0, 0.1, 0.3]))
    node.draft_ids.append(draft_id)
    return draft_id


def abandon_draft(cluster: Cluster, node: Node, draft_id: str) -> None:
    cluster.record_call("abandon", node, "DELETE", f"/v1/drafts/{draft_id}", draft_id=draft_id)


def generate_transactions(has_large_blocks: bool) -> list[bytes]:
    """The mean length is 213.5 bytes. Some blocks also get repetitions or a long transaction."""
    is_large = has_large_blocks and random.random() < 0.04
    count = 20_000 if is_large else random.choice([0, 1, 5, 5, 40, 255, 257, 600])
    data = os.urandom(count * 64 + 400)
    transactions = [
        data[offset : offset + 86 + data[offset]] for offset in range(0, count * 64, 64)
    ]
    suffixes: list[list[bytes]] = [
        [],
        [],
        transactions[:3],
        [b"x"] * 40,
        [random.randbytes(50_000)],
    ]
    return transactions + random.choice(suffixes)


def add_to_pool(cluster: Cluster, node: Node, transactions: list[bytes]) -> PoolHandles | None:
    """Usually adds handles, which restart at 1 in each pool_epoch."""
    hit_rate = random.choice([0, 0.5, 0.95, 0.95, 1])
    subset = [transaction for transaction in transactions if random.random() < hit_rate]
    if random.random() < 0.3:
        node.send_request("POST", "/v1/transactions", encode_transaction_list(subset), timeout_s=2)
        return None
    if not (pool_epoch := node.get_status().get("pool_epoch")):
        return None
    # Another block may have the short transactions too, and would replace their handles.
    counter = node.handle_counters[pool_epoch]
    handles = {transaction: next(counter) for transaction in subset if len(transaction) > 1}
    for transaction, handle in handles.items():
        cluster.transactions_by_handle[pool_epoch, handle] = transaction
    path = f"/v1/transactions?format=handles&pool_epoch={pool_epoch}"
    body = encode_pool_entries(handles.values(), handles)
    entry = cluster.record_call("pool", node, "POST", path, body, pool_epoch=pool_epoch)
    return (pool_epoch, handles) if entry["status"] == 200 else None


def publish_handles(
    cluster: Cluster,
    node: Node,
    block_id: str,
    is_signed: bool,
    draft_query: str,
    transactions: list[bytes],
    pool_handles: PoolHandles,
) -> Entry:
    """Sometimes removes some of the handles first."""
    pool_epoch, handles = pool_handles
    query = f"format=handles&pool_epoch={pool_epoch}"
    listed_handles = [handles.get(transaction, 0) for transaction in transactions]
    removed_handles: list[int] | None = []
    if random.random() < 0.15:
        selection = sorted({handle for handle in listed_handles[::7] if handle})
        path = f"/v1/transactions/remove?{query}"
        entry = cluster.record_call("pool", node, "POST", path, encode_handles(selection))
        removed_handles = selection if entry["status"] == 200 else None
    remainder = [transaction for transaction in transactions if transaction not in handles]
    return publish_block(
        cluster,
        node,
        block_id,
        is_signed,
        f"{draft_query}&{query}",
        encode_handle_list(listed_handles, remainder),
        pool_epoch=pool_epoch,
        removed_handles=removed_handles,
    )


def choose_parent(cluster: Cluster, node: Node) -> str:
    if cluster.published_ids and random.random() < 0.25:
        return random.choice(cluster.published_ids[-random.choice([10, 60]) :])
    tip_id: str = node.get_status().get("tip_id", CHAIN_ID)
    if cluster.chain.has_ancestor(tip_id, cluster.finalized_ids[-1]):
        return tip_id
    return cluster.find_best_block()


def may_repeat_publish(entry: Entry) -> bool:
    return entry["status"] in (0, 404, 500, 503) or get_error_code(entry) in HANDLE_ERRORS


def publish_random_block(cluster: Cluster, node: Node, tip_height: int) -> None:
    transactions = generate_transactions(cluster.settings.has_large_blocks)
    handles_by_node = {
        other: add_to_pool(cluster, other, transactions)
        for other in cluster.nodes
        if not other.is_paused
    }
    signer = random.choice(cluster.nodes) if random.random() < 0.3 else node
    is_signed = signer is not node
    stream_key = random.choice([node, node, signer]).stream_key if is_signed else node.producer_key
    mode, draft_query, prefix_count = random.choice(DRAFT_MODES), "", 0
    if mode != "none":
        split_index = int(len(transactions) * random.choice([0.3, 0.9, 1]))
        height = tip_height + random.choice([1, 4, 6])
        draft_id = send_draft(cluster, node, height, transactions[:split_index], signer, stream_key)
        if mode == "extended" and draft_id:
            draft_query, prefix_count = f"&draft={draft_id}", split_index
        elif mode == "reordered":
            random.shuffle(transactions)
        elif mode == "truncated":
            del transactions[split_index // 2 : split_index * 6 // 10]
        elif mode == "abandoned" and draft_id:
            abandon_draft(cluster, node, draft_id)
    block_id = create_block(cluster, signer, stream_key, choose_parent(cluster, node), transactions)
    arguments, remainder = (node, block_id, is_signed, draft_query), transactions[prefix_count:]
    if pool_handles := handles_by_node.get(node):
        entry = publish_handles(cluster, *arguments, remainder, pool_handles)
    else:
        entry = publish_block(cluster, *arguments, encode_transaction_list(remainder))
    statuses = [entry["status"]]
    if may_repeat_publish(entry) or random.random() < 0.2:
        statuses.append(publish_block(cluster, node, block_id, is_signed)["status"])
    if 200 in statuses or 201 in statuses:
        cluster.published_ids.append(block_id)


def publish_blocks(cluster: Cluster) -> None:
    while cluster.wait_for_next_request(0.6):
        node = random.choice(cluster.nodes)
        if not node.is_paused and (status := node.get_status()):
            publish_random_block(cluster, node, status["tip_height"])

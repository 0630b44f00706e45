"""The ledgers of the chain workload, which mirror, publish, read, finalize and prune blocks."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import Cluster
from .decisions import execute_decision, read_decision_state
from .node import CHAIN_ID, Node
from .publishing import create_header, may_repeat_publish, publish_block
from .reading import query_block
from .transaction_library import SLICE_COUNT, Chunk, Contents, TransactionLibrary

# The finalized block is this far below the best one. A wiped node fetches at least that much.
FINALITY_BYTES = 250_000_000
MAX_RANGE_LENGTH = 5000


class Ledgers:
    def __init__(self, cluster: Cluster, block_bytes: int) -> None:
        self.cluster = cluster
        self.producer = cluster.nodes[0]
        self.finality_depth = max(1, FINALITY_BYTES // block_bytes)
        # While this is locked, no block is finalized.
        self.finality_lock = threading.Lock()
        # (node, generation, block_id) for each block that a ledger has read or rejected
        self.executed_keys: set[tuple[str, int, str]] = set()
        self._library = TransactionLibrary(block_bytes, cluster.nodes[0].is_previous_version)
        self._contents: dict[str, Contents] = {}
        self._executor = ThreadPoolExecutor(len(cluster.nodes))
        # The latest block that has each chunk. An older block must not remove it from a pool.
        self._chunk_owners: dict[Chunk, Contents] = {}
        cluster.find_transaction = lambda key: self._library.find_transaction(key[1])

    def _mirror_transactions(self, node: Node, contents: Contents, is_producer: bool) -> str | None:
        """Returns the pool_epoch of the handles."""
        has_handles = not node.is_previous_version
        missing_slice_index = None if is_producer else random.randrange(SLICE_COUNT)
        path = "/v1/transactions" + "?format=handles" * has_handles
        body = contents.encode_pool_request(missing_slice_index, has_handles)
        reply = self.cluster.record_call("pool", node, "POST", path, body)["reply"]
        return reply.get("pool_epoch") if has_handles else None

    def _choose_producer(self, is_changed: bool) -> tuple[Node, str] | None:
        """Returns a node and its tip. A new producer is one of those with the highest tip."""
        candidates = []
        for node in [self.producer, *random.sample(self.cluster.nodes, len(self.cluster.nodes))]:
            tip_id = None if node.is_paused else node.get_status().get("tip_id")
            if tip_id and self.cluster.chain.has_ancestor(tip_id, self.cluster.finalized_ids[-1]):
                if node is self.producer and not is_changed:
                    return node, tip_id
                candidates.append((node, tip_id))
        candidates.sort(key=lambda pair: self.cluster.chain.get_height(pair[1]))
        return candidates[-1] if candidates else None

    def publish_next_block(self, change_probability: float, has_variants: bool) -> bool:
        """has_variants adds drafts and competitors. Returns whether a node was available."""
        cluster, is_changed = self.cluster, random.random() < change_probability
        if not (choice := self._choose_producer(is_changed)):
            return False
        node, parent_id = choice
        self.producer, competitor = node, None
        if has_variants and is_changed and random.random() < 0.3:
            grandparent_id = cluster.blocks[parent_id]["parent_id"]
            if cluster.chain.has_ancestor(grandparent_id, cluster.finalized_ids[-1]):
                competitor, parent_id = self._contents.get(parent_id), grandparent_id
        contents, mirror_time = self._library.create_contents(competitor), time.monotonic()
        self._chunk_owners |= dict.fromkeys(contents.chunks, contents)
        futures = {
            other: self._executor.submit(self._mirror_transactions, other, contents, other is node)
            for other in cluster.nodes
            if not other.is_paused
        }
        while any(not future.done() and not other.is_paused for other, future in futures.items()):
            time.sleep(0.002)
        if node.is_paused or node not in futures:
            return False
        is_signed = random.random() < 0.3
        stream_key = node.stream_key if is_signed else node.producer_key
        block_id = create_header(
            cluster, node, stream_key, parent_id, contents.commitment, contents.digest
        )
        self._contents[block_id] = contents
        cluster.blocks[block_id]["mirror_time"] = mirror_time
        has_draft = has_variants and not is_signed and random.random() < 0.15
        arguments = (node, block_id, is_signed, has_draft, futures[node].result())
        thread = cluster.start_thread(lambda _: self._send_block(*arguments))
        while thread.is_alive() and not node.is_paused and not node.has_exited():
            thread.join(0.05)
        return True

    def _send_draft(self, node: Node, block_id: str, chunks: list[Chunk]) -> str:
        """Returns the publish call's parameter, or an empty string if a request failed."""
        cluster, height = self.cluster, self.cluster.chain.get_height(block_id)
        entry = cluster.record_call(
            "draft", node, "POST", f"/v1/drafts?height={height}", height=height
        )
        if not (draft_id := entry["reply"].get("draft_id")):
            return ""
        entry = cluster.record_call(
            "append",
            node,
            "POST",
            f"/v1/drafts/{draft_id}/transactions?first_index=0",
            [chunk.body for chunk in chunks],
            expected_count=sum(len(chunk.handles) for chunk in chunks),
        )
        return f"&draft={draft_id}" if entry["status"] == 200 else ""

    def _send_block(
        self, node: Node, block_id: str, is_signed: bool, has_draft: bool, pool_epoch: str | None
    ) -> None:
        """Repeats the call with the whole list until it has a final status."""
        cluster, contents = self.cluster, self._contents[block_id]
        chunk_count = int(len(contents.chunks) * random.choice([0.5, 0.9]))
        query = self._send_draft(node, block_id, contents.chunks[:chunk_count]) if has_draft else ""
        first_chunk_index = chunk_count if query else 0
        body, fields = contents.encode_list(first_chunk_index), {}
        if pool_epoch and random.random() < 0.7:
            query += f"&format=handles&pool_epoch={pool_epoch}"
            body, fields = (
                contents.encode_handle_list(first_chunk_index),
                {"pool_epoch": pool_epoch},
            )
        entry = publish_block(cluster, node, block_id, is_signed, query, body, **fields)
        while may_repeat_publish(entry) and not cluster.followers_stopped.wait(0.2):
            entry = publish_block(cluster, node, block_id, is_signed, "", contents.encode_list())
        if entry["status"] in (200, 201):
            cluster.published_ids.append(block_id)

    def _execute_block(self, node: Node, block_id: str) -> bool:
        """Returns False if the read must be repeated."""
        status: int = self.cluster.read_block(node, block_id)["status"]
        if status == 200 and (contents := self._contents.get(block_id)):
            has_handles = not node.is_previous_version
            body = [
                chunk.encoded_handles if has_handles else chunk.encoded_ids
                for chunk in contents.chunks
                if self._chunk_owners[chunk] is contents
            ]
            path = "/v1/transactions/remove" + "?format=handles" * has_handles
            self.cluster.record_call("pool", node, "POST", path, body)
        return 0 < status < 500

    def execute_blocks(self, cluster: Cluster, node: Node) -> None:
        """Reads each delivered block in full, and removes its transactions from the pool."""
        index = 0
        while not cluster.followers_stopped.wait(0.01):
            while index < len(node.deliveries):
                generation, block_id = node.deliveries[index]
                if generation == node.generation and not self._execute_block(node, block_id):
                    time.sleep(0.2)
                    break
                self.executed_keys.add((node.name, generation, block_id))
                index += 1

    def list_unexecuted_ids(self) -> list[str]:
        """Returns the finalized block's descendants that only some of the ledgers have read."""
        cluster, finalized_id = self.cluster, self.cluster.finalized_ids[-1]
        delivered_ids = {
            block_id
            for node in cluster.nodes
            for generation, block_id in node.deliveries[-200:]
            if generation == node.generation and block_id != finalized_id
        }
        return [
            block_id
            for block_id in delivered_ids
            if cluster.chain.has_ancestor(block_id, finalized_id)
            and any(
                (node.name, node.generation, block_id) not in self.executed_keys
                for node in cluster.nodes
            )
        ]

    def advance_finality(self, cluster: Cluster) -> None:
        """Finalizes a block once every ledger has read all blocks that do not descend from it."""
        chain = cluster.chain
        while not cluster.load_stopped.wait(0.1):
            with self.finality_lock:
                best_id, unexecuted_ids = cluster.find_best_block(), self.list_unexecuted_ids()
                block_id = best_id
                while block_id != cluster.finalized_ids[-1]:
                    if (
                        chain.get_height(best_id) - chain.get_height(block_id)
                        >= self.finality_depth
                        and all(
                            (node.name, node.generation, block_id) in self.executed_keys
                            for node in cluster.nodes
                        )
                        and all(chain.has_ancestor(other, block_id) for other in unexecuted_ids)
                    ):
                        cluster.finalized_ids.append(block_id)
                        break
                    block_id = cluster.blocks[block_id]["parent_id"]

    def prune_blocks(self, cluster: Cluster, node: Node) -> None:
        previous_id = CHAIN_ID
        while not cluster.load_stopped.wait(0.3):
            with node.decision_lock:
                if (block_id := cluster.finalized_ids[-1]) == previous_id:
                    continue
                head = {"head_id": block_id, "finalized_id": block_id}
                execute_decision(cluster, node, "head", head)
                execute_decision(cluster, node, "prune", cluster.chain.get_height(block_id))
                read_decision_state(cluster, node)
                previous_id = block_id

    def read_ranges(self, cluster: Cluster) -> None:
        while cluster.wait_for_next_request(0.04):
            node = random.choice(cluster.nodes)
            if node.is_paused or not self._contents:
                continue
            block_id = random.choice(list(self._contents)[-random.choice([1, 3, 20]) :])
            if node.is_previous_version or random.random() < 0.6:
                query_block(cluster, node, block_id)
                continue
            contents = self._contents[block_id]
            total_count = contents.commitment.transaction_count
            count = random.randint(0, min(MAX_RANGE_LENGTH, total_count))
            first_index = random.choice(
                [random.randint(0, total_count - count), total_count - count]
            )
            query = f"?first_index={first_index}&count={count}"
            query += random.choice(["", "&format=handles", "&format=handles"])
            digest = contents.compute_range_digest(first_index, count)
            cluster.read_block(node, block_id, query, range_digest=digest)

"""The state that the threads of a run share, and the operations that add to its record."""

import contextlib
import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from hashlib import sha256
from itertools import combinations
from pathlib import Path
from typing import Any

from ..record import Block, Chain, Entry, Record
from .handles import resolve_handle_list
from .network import Router
from .node import CHAIN_ID, Body, Node

REQUEST_TIMEOUT_S = 90


@dataclass(frozen=True)
class Settings:
    program: Path
    seed: int
    duration_s: float
    skipped_faults: frozenset[str]
    is_open_network: bool
    pool_bytes: int = 60 << 20
    node_count: int = 6
    rate: float = 1
    has_large_blocks: bool = False
    uplink_mbps: float | None = None
    has_discovery: bool = False
    # The settings of the chain workload. Without block_bytes, the workload is random.
    block_bytes: int | None = None
    load_percent: float = 70
    max_backlog_bytes: int = 0
    previous_program: Path | None = None

    def list_links(self) -> list[tuple[int, int]]:
        """Returns a ring with chords. Each link joins an even and an odd index."""
        count = self.node_count
        if self.has_discovery:
            return []
        ring = [(index, (index + 1) % count) for index in range(count)]
        return ring + [(index, index - 3) for index in range(3, count) if count > 4 and index != 5]


class Cluster:
    def __init__(self, settings: Settings, nodes: list[Node], router: Router) -> None:
        self.settings = settings
        self.nodes = nodes
        self.archive = nodes[0]
        self.entries: list[Entry] = []
        self.blocks: dict[str, Block] = {CHAIN_ID: dict(height=0, parent_id=None)}
        self.bodies: dict[str, bytes] = {}
        self.chain = Chain(self.blocks)
        self.published_ids: list[str] = []
        self.finalized_ids = [CHAIN_ID]
        self.router = router
        # The key is (pool_epoch, handle).
        self.transactions_by_handle: dict[tuple[str, int], bytes] = {}
        self.find_transaction: Callable[[tuple[str, int]], bytes | None] = (
            self.transactions_by_handle.get
        )
        self.load_stopped = threading.Event()
        self.followers_stopped = threading.Event()

    def build_record(self) -> Record:
        links = self.settings.list_links() or list(combinations(range(len(self.nodes)), 2))
        return dict(
            records=list(self.entries),
            blocks=dict(self.blocks),
            links=[(self.nodes[a].name, self.nodes[b].name) for a, b in links],
            has_discovery=self.settings.has_discovery,
            pool_bytes=self.settings.pool_bytes,
            nodes={
                node.name: dict(
                    retain_count=node.retain_count,
                    producer_key=node.producer_key,
                    stream_key=node.stream_key,
                )
                for node in self.nodes
            },
        )

    def start_thread(self, target: Callable[..., None], *arguments: object) -> threading.Thread:
        """target's first argument is the cluster."""
        thread = threading.Thread(target=target, args=(self, *arguments), daemon=True)
        thread.start()
        return thread

    def wait_for_next_request(self, mean_interval_s: float) -> bool:
        """Returns False once the load has stopped."""
        return not self.load_stopped.wait(
            random.random() * 2 * mean_interval_s / self.settings.rate
        )

    def find_best_block(self) -> str:
        """Returns the highest recent block that extends the last finalized one."""
        finalized_id = self.finalized_ids[-1]
        candidates = [
            block_id
            for block_id in self.published_ids[-80:]
            if self.chain.has_ancestor(block_id, finalized_id)
        ]
        return max([*candidates, finalized_id], key=self.chain.get_height)

    def add_entry(self, kind: str, node: Node, **fields: Any) -> Entry:
        now = time.monotonic()
        entry: Entry = dict(
            kind=kind, node=node.name, generation=node.generation, start=now, end=now
        )
        entry.update(fields)
        self.entries.append(entry)
        return entry

    def record_call(
        self, kind: str, node: Node, method: str, path: str, body: Body = None, **fields: Any
    ) -> Entry:
        generation, process_index, start = node.generation, node.process_index, time.monotonic()
        fields |= {"is_previous_version": True} if node.is_previous_version else {}
        status, reply, pool_epoch = node.send_request(method, path, body, REQUEST_TIMEOUT_S)
        is_transaction_list = kind == "read" and status == 200
        if is_transaction_list:
            if "format=handles" in path:
                reply, fields["handle_count"] = resolve_handle_list(
                    reply, lambda handle: self.find_transaction((pool_epoch, handle))
                )
            fields["digest"] = sha256(reply).hexdigest()
        return self.add_entry(
            kind,
            node,
            generation=generation if generation == node.generation else None,
            start=start,
            status=status,
            process_index=process_index if process_index == node.process_index else None,
            method=method,
            path=path.split("?")[0],
            reply=json.loads(reply) if status and not is_transaction_list else {},
            **fields,
        )

    def read_block(self, node: Node, block_id: str, query: str = "", **fields: Any) -> Entry:
        path = f"/v1/blocks/{block_id}/transactions{query}"
        return self.record_call("read", node, "GET", path, block_id=block_id, **fields)

    def read_header(self, node: Node, block_id: str, query: str = "") -> None:
        self.record_call("header", node, "GET", f"/v1/blocks/{block_id}{query}", block_id=block_id)

    def read_producers(self, node: Node) -> None:
        self.record_call("producers", node, "GET", "/v1/producers")

    def start_node(self, node: Node, cause: str) -> bool:
        start = time.monotonic()
        is_started = node.start_process()
        self.add_entry(
            "start",
            node,
            start=start,
            cause=cause,
            is_started=is_started,
            process_index=node.process_index,
            log="" if is_started else node.read_log_tail(2),
        )
        return is_started

    def stop_node(self, node: Node, is_graceful: bool = False) -> None:
        start, exit_code = time.monotonic(), node.process.poll()
        if exit_code is not None:
            self.add_entry("exit", node, exit_code=exit_code, log=node.read_log_tail(3))
        elif is_graceful:
            node.process.send_signal(random.choice([signal.SIGTERM, signal.SIGINT]))
            with contextlib.suppress(subprocess.TimeoutExpired):
                exit_code = node.process.wait(30)
            self.add_entry("shutdown", node, start=start, exit_code=exit_code)
        node.kill_process()

    def restart_node(self, node: Node, cause: str) -> None:
        self.stop_node(node)
        self.start_node(node, cause)

"""Loads a run's output directory and indexes its records by block and by node."""

import contextlib
import json
import math
from collections.abc import Iterator
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import Any

from . import records
from .block_format import Header, find_validity_error, is_valid_signature, parse_header
from .block_tree import BlockTree
from .network import FAULT_KINDS, Fault, Network
from .node_history import NodeHistory


class HistoryError(Exception):
    """An input file is missing or malformed."""


@dataclass
class Publication:
    """One publish call, with the values that the checker computed from its request."""

    request: records.PublishRequest
    producer: NodeHistory
    header: Header
    list_bytes: int
    list_sha256: str
    validity_error: str | None
    reply: records.PublishReply | None = None


class History:
    def __init__(self, run: records.Run, directory: Path) -> None:
        if run.version != 1:
            raise ValueError(f"version={run.version}, expected 1")
        if len(run.peers) != run.node_count:
            raise ValueError(f"peers has {len(run.peers)} entries but node_count={run.node_count}")
        self.run = run
        self.directory = directory
        self.chain_id = sha256(run.chain.encode()).hexdigest()
        self.network = Network(run.peers)
        self.tree = BlockTree()
        self.publications: dict[int, Publication] = {}  # By ordinal.
        self.blocks: dict[str, Publication] = {}  # The first valid call, if any, by block ID.
        self.node_histories: list[NodeHistory] = []
        self.latest_histories: dict[int, NodeHistory] = {}  # Since each node's last wipe.
        self.observation_end_ms = math.inf
        self.end_ms = math.inf
        self._initial_producers = frozenset(map(records.ProducerRange, run.producer_keys))

    @property
    def is_complete(self) -> bool:
        return math.isfinite(self.observation_end_ms) and math.isfinite(self.end_ms)

    def get_root_heights(self, node: NodeHistory, time_ms: float) -> dict[str, int]:
        """Returns the heights of the IDs that count as delivered without an event at time_ms."""
        return {self.chain_id: 0} | {
            start.checkpoint_id: start.checkpoint_height
            for start in node.get_records(records.NodeStart)
            if start.checkpoint_id and start.time_ms <= time_ms
        }

    def was_delivered_before(self, node: NodeHistory, block_id: str, time_ms: float) -> bool:
        is_root = block_id in self.get_root_heights(node, time_ms)
        return is_root or node.get_event_time("delivered", block_id) <= time_ms

    def was_never_delivered(self, node: NodeHistory, block_id: str, reply_ms: float) -> bool:
        """The event may be read after a reply, so only its absence at the end is conclusive."""
        return (
            self.is_complete
            and self.network.is_running(node.node, reply_ms, self.end_ms)
            and not self.was_delivered_before(node, block_id, self.end_ms)
            and not node.decisions.was_possibly_pruned(self.tree.get_height(block_id), self.end_ms)
        )

    def add_record(self, record: records.Record) -> None:
        if isinstance(record, records.NodeRecord):
            self._add_node_record(record)
        elif isinstance(record, records.FaultStart):
            if record.kind not in FAULT_KINDS:
                raise ValueError(f"kind={record.kind!r}, expected one of {sorted(FAULT_KINDS)}")
            fault = Fault(record.kind, frozenset(record.nodes), record.time_ms)
            self.network.faults[record.fault] = fault
        elif isinstance(record, records.FaultEnd):
            if record.fault not in self.network.faults:
                raise ValueError(f"fault={record.fault} has no fault_start")
            self.network.faults[record.fault].end_ms = record.time_ms
        elif isinstance(record, records.ObservationEnd):
            self.observation_end_ms = record.time_ms
        elif isinstance(record, records.End):
            self.end_ms = record.time_ms
        else:
            raise ValueError('type="run" is allowed only in the first record')

    def _add_node_record(self, record: records.NodeRecord) -> None:
        if not 0 <= record.node < self.run.node_count:
            raise ValueError(f"node={record.node} is outside [0, {self.run.node_count - 1}]")
        node = self.latest_histories.get(record.node)
        if isinstance(record, records.NodeStart) and (node is None or record.wiped):
            node = NodeHistory(record.node, self._initial_producers, self.tree)
            self.node_histories.append(node)
            self.latest_histories[record.node] = node
        if node is None:
            raise ValueError(f"node={record.node} has no node_start")
        node.add_record(record)
        if isinstance(record, records.PublishRequest):
            self._add_publication(record, node)
        elif isinstance(record, records.PublishReply):
            if record.ordinal not in self.publications:
                raise ValueError(f"ordinal={record.ordinal} has no publish_request")
            self.publications[record.ordinal].reply = record

    def _add_publication(self, request: records.PublishRequest, producer: NodeHistory) -> None:
        if request.ordinal in self.publications:
            raise ValueError(f"ordinal={request.ordinal} has an earlier publish_request")
        header = parse_header(request.expected_header)
        self.tree.add_header(header)
        body = (self.directory / request.transactions_file).read_bytes()
        error = find_validity_error(header, body, self.chain_id)
        if request.signature and not is_valid_signature(header, request.signature):
            error = f"signature={request.signature} does not verify"
        digest = sha256(body).hexdigest()
        publication = Publication(request, producer, header, len(body), digest, error)
        self.publications[request.ordinal] = publication
        if header.block_id not in self.blocks or self.blocks[header.block_id].validity_error:
            self.blocks[header.block_id] = publication


@contextlib.contextmanager
def open_report(history: History) -> Iterator[dict[str, Any] | None]:
    """Yields the run's report.json, if it has one. A malformed field raises HistoryError."""
    path = history.directory / "report.json"
    try:
        yield dict(json.loads(path.read_bytes())) if path.exists() else None
    except (OSError, ValueError, KeyError, TypeError, AttributeError) as error:
        raise HistoryError(f"{path}: {error!r}") from error


def load_history(path: Path) -> History:
    """Reads the history.jsonl at path and its transaction lists. Raises HistoryError."""
    history = None
    location = str(path)
    try:
        with path.open("rb") as lines:
            for line_number, line in enumerate(lines, start=1):
                location = f"{path}:{line_number}"
                record = records.parse_record(line.decode("utf-8-sig")) if line.strip() else None
                if record is None:
                    continue
                if history is not None:
                    history.add_record(record)
                elif isinstance(record, records.Run):
                    history = History(record, path.parent)
                else:
                    raise ValueError('the first record must have type="run"')
    except (OSError, ValueError) as error:
        raise HistoryError(f"{location}: {error}") from error
    if history is None:
        raise HistoryError(f'{path}: no record has type="run"')
    return history

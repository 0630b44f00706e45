"""The record types of history.jsonl (docs/history.md), and their parser.

A field with a default is optional. Unknown record types and fields are ignored.
"""

import dataclasses
import json
from dataclasses import dataclass, field
from functools import cache
from typing import Any, get_args, get_origin, get_type_hints


@dataclass(kw_only=True)
class Record:
    time_ms: float


@dataclass(kw_only=True)
class Run(Record):
    version: int
    mode: str
    seed: int
    scale: float
    node_count: int
    chain: str
    producer_keys: list[str]
    peers: list[list[int]]


@dataclass(kw_only=True)
class FaultStart(Record):
    fault: int
    kind: str
    nodes: list[int]


@dataclass(kw_only=True)
class FaultEnd(Record):
    fault: int


class ObservationEnd(Record):
    pass


class End(Record):
    pass


@dataclass(kw_only=True)
class NodeRecord(Record):
    node: int


@dataclass(kw_only=True)
class NodeStart(NodeRecord):
    wiped: bool
    checkpoint_height: int = 0
    checkpoint_id: str = ""
    retain_height_count: int | None = None


@dataclass(kw_only=True)
class PublishRequest(NodeRecord):
    ordinal: int
    transactions_file: str
    expected_header: str
    signature: str = ""


@dataclass(kw_only=True)
class Event(NodeRecord):
    subscription: int
    id: str
    event: str
    block_id: str
    parent_id: str
    height: int


@dataclass(kw_only=True)
class PrunedEvent(NodeRecord):
    subscription: int
    id: str
    below_height: int


@dataclass(kw_only=True)
class Reply(NodeRecord):
    status: int
    requested_at_ms: int | float | None = None

    @property
    def start_ms(self) -> float:
        return self.time_ms if self.requested_at_ms is None else self.requested_at_ms

    @property
    def is_success(self) -> bool:
        return 200 <= self.status < 300

    @property
    def is_error(self) -> bool:
        """Status 0 is neither an error nor a success."""
        return self.status >= 400

    @property
    def is_client_error(self) -> bool:
        """Only a 4xx status promises that the request changed no state."""
        return 400 <= self.status < 500


@dataclass(kw_only=True)
class PublishReply(Reply):
    ordinal: int
    block_id: str = ""
    header: str = ""
    signature: str = ""


@dataclass(kw_only=True)
class Subscribe(Reply):
    subscription: int
    last_event_id: str | None = None


class Readiness(Reply):
    pass


@dataclass(kw_only=True)
class Read(Reply):
    block_id: str
    header: str = ""
    signature: str = ""
    list_bytes: int = 0
    list_sha256: str = ""


@dataclass(kw_only=True)
class Prune(Reply):
    below_height: int


@dataclass(kw_only=True)
class UndoPrune(Reply):
    from_height: int


@dataclass(kw_only=True)
class SetHead(Reply):
    head_id: str
    finalized_id: str | None = None


@dataclass(kw_only=True)
class Reject(Reply):
    block_id: str


@dataclass(kw_only=True)
class UndoReject(Reply):
    block_id: str


@dataclass(frozen=True)
class ProducerRange:
    key: str
    first_height: int = 0
    last_height: int = 2**64 - 1


@dataclass(kw_only=True)
class SetProducers(Reply):
    producers: list[ProducerRange]


@dataclass(kw_only=True)
class GetProducers(Reply):
    producers: list[ProducerRange] = field(default_factory=list)


@dataclass(kw_only=True)
class PoolEpochReply(Reply):
    pool_epoch: str | int | None = None


@dataclass(kw_only=True)
class PoolAdd(PoolEpochReply):
    transaction_ids: list[str]
    added_count: int = 0
    duplicate_count: int = 0
    evicted_count: int = 0


@dataclass(kw_only=True)
class PoolRemove(Reply):
    transaction_ids: list[str]


@dataclass(kw_only=True)
class NodeStatus(PoolEpochReply):
    tip_height: int = 0
    tip_id: str = ""
    head_id: str | None = None
    finalized_id: str | None = None
    finalized_height: int | None = None
    prune_height: int | None = None


@dataclass(kw_only=True)
class DraftCreate(Reply):
    draft_id: str = ""


@dataclass(kw_only=True)
class DraftAppend(Reply):
    draft_id: str
    first_index: int
    appended_count: int
    transaction_count: int = 0


@dataclass(kw_only=True)
class DraftDelete(Reply):
    draft_id: str


RECORD_TYPES: dict[str, type[Record]] = {
    "run": Run,
    "fault_start": FaultStart,
    "fault_end": FaultEnd,
    "observation_end": ObservationEnd,
    "end": End,
    "node_start": NodeStart,
    "publish_request": PublishRequest,
    "publish_reply": PublishReply,
    "subscribe": Subscribe,
    "event": Event,
    "readiness": Readiness,
    "read": Read,
    "pruned_event": PrunedEvent,
    "prune": Prune,
    "undo_prune": UndoPrune,
    "set_head": SetHead,
    "reject": Reject,
    "undo_reject": UndoReject,
    "set_producers": SetProducers,
    "get_producers": GetProducers,
    "pool_add": PoolAdd,
    "pool_remove": PoolRemove,
    "draft_create": DraftCreate,
    "draft_append": DraftAppend,
    "draft_delete": DraftDelete,
    "node_status": NodeStatus,
}


@cache
def _get_schema(record_type: Any) -> list[tuple[str, Any, bool]]:
    """Returns (name, type, is_required) for each field of the dataclass record_type."""
    types = get_type_hints(record_type)
    return [
        (item.name, types[item.name], item.default is item.default_factory)  # Both are MISSING.
        for item in dataclasses.fields(record_type)
    ]


def _convert_value(field_name: str, value: Any, expected_type: Any) -> Any:
    if type(value) is expected_type or (expected_type is float and type(value) is int):
        return value
    if get_origin(expected_type) is list:
        if isinstance(value, list):
            return [_convert_value(field_name, item, *get_args(expected_type)) for item in value]
    elif dataclasses.is_dataclass(expected_type) and isinstance(value, dict):
        arguments = {
            name: _convert_value(name, value.get(name), field_type)
            for name, field_type, is_required in _get_schema(expected_type)
            if is_required or value.get(name) is not None
        }
        return expected_type(**arguments)
    elif isinstance(value, get_args(expected_type)):
        return value
    type_name = getattr(expected_type, "__name__", expected_type)
    raise ValueError(f"{field_name}={json.dumps(value):.80}, expected {type_name}")


def parse_record(line: str) -> Record | None:
    """Returns None for an unknown record type. Raises ValueError for a malformed line."""
    fields = _convert_value("record", json.loads(line), dict)
    record_type = RECORD_TYPES.get(_convert_value("type", fields.get("type"), str))
    if record_type is None:
        return None
    record: Record = _convert_value("record", fields, record_type)
    return record

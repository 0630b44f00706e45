"""The API's objects. Block IDs, hashes and keys are lowercase hex."""

from dataclasses import dataclass
from typing import Literal, NotRequired, TypedDict


@dataclass(frozen=True)
class Event:
    """An entry of the event log. type is held, delivered, invalid or pruned; id is opaque.

    A pruned event names no block: it replaces the unread events of the blocks below below_height.
    """

    id: str
    type: str
    block_id: str
    parent_id: str
    height: int
    below_height: int = 0
    extra: str = ""


@dataclass(frozen=True)
class HeaderHint:
    """A signed header has passed the node's checks, and its block is not held yet."""

    block_id: str
    parent_id: str
    height: int
    header: str
    signature: str


@dataclass(frozen=True)
class DraftHint:
    """The first transaction_count transactions of a received draft are readable."""

    draft_id: str
    height: int
    producer_key: str
    transaction_count: int


class OperatorWarning(TypedDict):
    kind: str
    message: str


class Block(TypedDict):
    block_id: str
    version: int
    chain_id: str
    height: int
    parent_id: str
    transaction_count: int
    transaction_bytes: int
    transaction_root: str
    producer_key: str
    stream_key: str
    extra_length: int
    extra: str
    header: str
    signature: str
    delivered: bool


class PublishedBlock(Block):
    warnings: NotRequired[list[OperatorWarning]]


class BlockList(TypedDict):
    blocks: list[Block]
    pending_ids: list[str]


class ChainState(TypedDict):
    head_id: str | None
    head_height: int
    finalized_id: str | None
    finalized_height: int
    tip_id: str
    tip_height: int


class Status(ChainState):
    node_id: str
    stream_key: str
    producer_key: str | None
    chain: str
    chain_id: str
    listen: str
    version: str
    ready: bool
    not_ready_reason: str | None
    warnings: list[OperatorWarning]
    has_ledger_producers: bool
    peer_count: int
    reachability: Literal["unknown", "public", "nat", "symmetric_nat", "tcp"]
    prune_height: int
    held_block_count: int
    undelivered_block_count: int
    missing_block_count: int
    delayed_block_count: int
    draft_count: int
    draft_bytes: int
    stored_bytes: int
    pool_transaction_count: int
    pool_bytes: int
    pool_epoch: str


class PoolAddResult(TypedDict):
    added_count: int
    duplicate_count: int
    evicted_count: int
    pool_epoch: str


class PoolRemoveResult(TypedDict):
    removed_count: int
    pool_epoch: str


class Peer(TypedDict):
    node_id: str
    address: str


class ConnectedPeer(Peer):
    direction: Literal["inbound", "outbound"]
    wire_version: int
    configured: bool
    synchronised: bool
    connected_s: float
    silent_s: float
    rtt_ms: float
    min_rtt_ms: float
    loss_percent: float
    sent_bytes: int
    received_bytes: int


class PeerList(TypedDict):
    peers: list[ConnectedPeer]
    disconnected_peers: list[Peer]


class Producer(TypedDict):
    key: str
    first_height: NotRequired[int]
    last_height: NotRequired[int]

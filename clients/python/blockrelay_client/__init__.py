"""A typed client of the blockrelay HTTP API."""

from .client import RelayClient
from .connection import Endpoint
from .errors import (
    ApiError,
    BlockNotHeldError,
    BlockPrunedError,
    BlockRejectedError,
    ConflictError,
    MalformedDataError,
    RelayError,
    RelayUnavailableError,
    StalePoolEpochError,
    TemporaryApiError,
    UnknownEventIdError,
    UnknownHandleError,
)
from .handles import HandleList, PoolSelection
from .models import (
    Block,
    BlockList,
    ChainState,
    ConnectedPeer,
    Event,
    Peer,
    PeerList,
    PoolAddResult,
    PoolRemoveResult,
    Producer,
    PublishedBlock,
    Status,
)
from .transactions import compute_transaction_id, decode_transaction_list, encode_transaction_list

__all__ = [
    "ApiError",
    "Block",
    "BlockList",
    "BlockNotHeldError",
    "BlockPrunedError",
    "BlockRejectedError",
    "ChainState",
    "ConflictError",
    "ConnectedPeer",
    "Endpoint",
    "Event",
    "HandleList",
    "MalformedDataError",
    "Peer",
    "PeerList",
    "PoolAddResult",
    "PoolRemoveResult",
    "PoolSelection",
    "Producer",
    "PublishedBlock",
    "RelayClient",
    "RelayError",
    "RelayUnavailableError",
    "StalePoolEpochError",
    "Status",
    "TemporaryApiError",
    "UnknownEventIdError",
    "UnknownHandleError",
    "compute_transaction_id",
    "decode_transaction_list",
    "encode_transaction_list",
]

"""Classifies the errors of the node and the relay."""

from blockrelay_client import ApiError, RelayError

from .rpc import RpcError


class ChainBlockedError(Exception):
    """The head or the publication cannot advance in the current state of the node and the relay."""


class FinalityConflictError(Exception):
    """The node's best chain has replaced the relay's finalized block, which is irreversible."""


def is_retriable(error: Exception) -> bool:
    is_unauthorized = isinstance(error, ApiError) and error.status in (401, 403)
    return isinstance(error, RelayError | RpcError | ChainBlockedError) and not is_unauthorized

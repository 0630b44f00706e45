"""The errors of API requests."""

import contextlib
import json
from collections.abc import Iterator


class RelayError(Exception):
    """The base class of this package's errors."""


class RelayUnavailableError(RelayError):
    """No complete response arrived, or a TemporaryApiError. Every request is safe to repeat."""


class MalformedDataError(RelayError, ValueError):
    """An argument, or a complete response, does not have the documented format."""


class ApiError(RelayError):
    """The node answered with an error status."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.status} {self.code}: {self.message}"


class ConflictError(ApiError):
    """409: the request contradicts the node's state, as when the parent is not delivered."""


class StalePoolEpochError(ConflictError):
    """409: the node has restarted, which ends all handles. Add the transactions again."""


class UnknownHandleError(ConflictError):
    """409: the pool has no transaction with these handles."""

    handles: frozenset[int] = frozenset()


class BlockPrunedError(ApiError):
    """410: a prune has deleted the block. After undo_prune, the node can obtain it again."""


class BlockRejectedError(ApiError):
    """410: the ledger has rejected the block or one of its ancestors."""


class UnknownEventIdError(ApiError):
    """410: the node was wiped or restored. Replay its log and skip the blocks already consumed."""


class TemporaryApiError(ApiError, RelayUnavailableError):
    """5xx: the node is catching up, repairing a block, overloaded, out of memory or unable to save.

    421: the data directory's node is not running, and another node has its address.
    """


class BlockNotHeldError(TemporaryApiError):
    """503: the node is obtaining the block (not_held), or may not know it yet (catching_up)."""


# json raises RecursionError for deeply nested input.
PARSE_ERRORS = (ValueError, KeyError, TypeError, RecursionError)


@contextlib.contextmanager
def convert_parse_errors(description: str) -> Iterator[None]:
    """Raises MalformedDataError for invalid text or JSON, or a missing JSON member."""
    try:
        yield
    except PARSE_ERRORS as error:
        raise MalformedDataError(f"{description} is malformed: {error!r}") from error


def parse_api_error(status: int, body: bytes) -> ApiError:
    try:
        error = json.loads(body)["error"]
        code, message = str(error["code"]), str(error["message"])
        if code == "unknown_handle":
            handle_error = UnknownHandleError(status, code, message)
            handle_error.handles = frozenset(error["handles"])
            return handle_error
    except PARSE_ERRORS:
        code, message = "unexpected_response", repr(body[:200])
    error_types: dict[str, type[ApiError]] = {
        "conflict": ConflictError,
        "stale_pool_epoch": StalePoolEpochError,
        "block_pruned": BlockPrunedError,
        "block_rejected": BlockRejectedError,
        "unknown_event_id": UnknownEventIdError,
    }
    if status == 503 and code in ("not_held", "catching_up"):
        return BlockNotHeldError(status, code, message)
    if status == 421 or status >= 500:
        return TemporaryApiError(status, code, message)
    return error_types.get(code, ApiError)(status, code, message)

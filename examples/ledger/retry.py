"""Selects the relay errors after which the ledger retries instead of exiting."""

import contextlib
import logging
from collections.abc import Iterator

from blockrelay_client import ApiError, RelayError, RelayUnavailableError

TRANSIENT_ERROR_CODES = {
    # The relay's chain changed between two requests.
    "conflict",
    # The relay was wiped after it reported the block.
    "block_not_found",
    # api.token was replaced, and the relay reads it only when it starts.
    "unauthorized",
}


@contextlib.contextmanager
def suppress_transient_errors(action: str) -> Iterator[None]:
    """Logs an error after which the caller should repeat its action."""
    try:
        yield
    except RelayError as error:
        has_transient_code = isinstance(error, ApiError) and error.code in TRANSIENT_ERROR_CODES
        if not (has_transient_code or isinstance(error, RelayUnavailableError)):
            raise
        logging.warning("cannot %s: %s", action, error)

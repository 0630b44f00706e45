"""Validates the transactions of other producers' drafts before their blocks arrive."""

import contextlib
import logging
import time
from typing import NoReturn

from blockrelay_client import ApiError, DraftHint, RelayClient

from .mirror import add_to_relay, drafted_lock
from .retry import suppress_transient_errors
from .store import MAX_BATCH_COUNT, LedgerStore, is_valid_transaction

RECONNECT_INTERVAL_S = 0.2


def validate_draft(
    client: RelayClient, store: LedgerStore, hint: DraftHint, first_index: int
) -> None:
    """A valid transaction gets a handle, so the block will not have it as bytes."""
    # A producer may never publish its drafts, so each has a quota.
    quota = MAX_BATCH_COUNT - store.count_drafted_transactions(hint.producer_key)
    count = min(hint.transaction_count - first_index, quota)
    if count <= 0:
        return
    received = client.get_draft_handles(hint.draft_id, first_index=first_index, count=count)
    if valid := list(filter(is_valid_transaction, dict.fromkeys(received.transactions))):
        with drafted_lock:
            store.add_drafted_transactions(valid, hint.height, hint.producer_key)
            add_to_relay(client, store, valid)
        logging.info("validated early height=%d transaction_count=%d", hint.height, len(valid))


def validate_drafts(client: RelayClient, store: LedgerStore) -> NoReturn:
    while True:
        previous_hints: dict[str, DraftHint] = {}  # By producer_key.
        with suppress_transient_errors("validate a draft"), client.open_hints() as hints:
            for hint in hints:
                if not isinstance(hint, DraftHint):
                    continue
                previous = previous_hints.get(hint.producer_key)
                is_continued = previous and previous.draft_id == hint.draft_id
                first_index = previous.transaction_count if previous and is_continued else 0
                # The draft may have ended. The consumer validates whatever has no handle.
                with contextlib.suppress(ApiError):
                    validate_draft(client, store, hint, first_index)
                previous_hints[hint.producer_key] = hint
        time.sleep(RECONNECT_INTERVAL_S)

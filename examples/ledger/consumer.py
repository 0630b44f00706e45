"""Executes each delivered block exactly once."""

import contextlib
import logging
import time
from typing import NoReturn

from blockrelay_client import (
    BlockPrunedError,
    BlockRejectedError,
    Event,
    RelayClient,
    UnknownEventIdError,
)

from .mirror import read_transactions
from .retry import suppress_transient_errors
from .store import LedgerStore, is_valid_transaction

RETRY_INTERVAL_S = 0.2


class MissingParentError(Exception):
    """The relay has pruned or skipped a block that the ledger has not consumed."""


def consume_block(client: RelayClient, store: LedgerStore, event: Event) -> None:
    """Executes the first valid child of the ledger's tip, and rejects every other new block."""
    if store.has_block(event.block_id):
        store.set_event_cursor(event.id)
        return
    # This fails for the descendants of a rejected block, so they never appear to be a gap.
    block = client.get_block(event.block_id)
    tip_height = store.get_tip_height()
    if event.height > tip_height + 1:
        raise MissingParentError(
            f"parent_id={event.parent_id} of the block at height={event.height} was never "
            "consumed; the relay has pruned it or started at a checkpoint"
        )
    transactions, unvalidated = read_transactions(client, store, event.block_id)
    is_valid = all(map(is_valid_transaction, unvalidated))
    tip_id = store.find_block_id(tip_height) or block["chain_id"]
    if not is_valid or event.parent_id != tip_id:
        client.reject_block(event.block_id)
        logging.warning("rejected height=%d block_id=%s", event.height, event.block_id)
        return
    store.execute_block(event, block, transactions)
    logging.info("consumed height=%d transaction_count=%d", event.height, len(transactions))


def consume_blocks(client: RelayClient, store: LedgerStore) -> NoReturn:
    cursor = store.get_event_cursor()
    while True:
        try:
            with suppress_transient_errors("consume a block"):
                for event in client.follow_events(cursor):
                    if event.type == "delivered":
                        # If the chain needs a pruned block, its child raises MissingParentError.
                        with contextlib.suppress(BlockRejectedError, BlockPrunedError):
                            consume_block(client, store, event)
                    cursor = event.id
        except UnknownEventIdError:
            logging.warning("the relay was wiped or restored; replaying its log")
            cursor = None
        time.sleep(RETRY_INTERVAL_S)

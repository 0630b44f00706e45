"""Executes each delivered block exactly once."""

import logging
import time
from typing import NoReturn

from blockrelay_client import (
    ApiError,
    Event,
    RelayClient,
    RelayUnavailableError,
    UnknownEventIdError,
)

from .store import LedgerStore

RETRY_INTERVAL_S = 0.2


def consume_block(client: RelayClient, store: LedgerStore, event: Event) -> None:
    if store.has_block(event.block_id):
        store.set_event_cursor(event.id)
        return
    transactions = client.get_block_transactions(event.block_id)
    store.execute_block(event, transactions)
    logging.info("consumed height=%d transaction_count=%d", event.height, len(transactions))


def consume_blocks(client: RelayClient, store: LedgerStore) -> NoReturn:
    cursor = store.get_event_cursor()
    while True:
        try:
            for event in client.follow_events(cursor):
                if event.type == "delivered":
                    consume_block(client, store, event)
                cursor = event.id
        except UnknownEventIdError:
            logging.warning("the relay was wiped or restored; replaying its log")
            cursor = None
        except RelayUnavailableError as error:
            logging.warning("cannot read a block: %s", error)
        except ApiError as error:
            # A delivered block is absent if the relay was wiped after it sent the event.
            if error.code != "block_not_found":
                raise
        time.sleep(RETRY_INTERVAL_S)

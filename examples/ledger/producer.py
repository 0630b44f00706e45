"""Mirrors the pool into the relay and publishes this ledger's blocks."""

import time
from dataclasses import dataclass
from typing import NoReturn

from blockrelay_client import ApiError, RelayClient, RelayError, Status

from .draft import DraftSender
from .mirror import mirror_pool, select_transactions
from .retry import suppress_transient_errors
from .store import LedgerStore


@dataclass(frozen=True)
class Schedule:
    """Round-robin production: producer 0 has height 1."""

    producer_index: int
    producer_count: int
    interval_s: float

    def get_next_own_height(self, tip_height: int) -> int:
        return tip_height + 1 + (self.producer_index - tip_height) % self.producer_count


def is_request_refused(error: RelayError) -> bool:
    """Returns True if the failed request certainly had no effect."""
    if isinstance(error, ApiError):
        return error.status < 500
    return isinstance(error.__cause__, ConnectionRefusedError | FileNotFoundError)


def publish_proposal(client: RelayClient, store: LedgerStore, height: int, status: Status) -> None:
    """Lets only one key sign the proposal at height, because another key gives another block."""
    proposal = store.find_proposal(height)
    if not proposal:
        return
    key = proposal.producer_key or status["producer_key"]
    is_first_attempt = key != proposal.producer_key
    if is_first_attempt:
        store.set_proposal_key(height, key)
    selection = select_transactions(store, proposal.transactions, status["pool_epoch"])
    try:
        client.publish_block(proposal.parent_id, selection, producer_key=key)
    except RelayError as error:
        if is_first_attempt and is_request_refused(error):
            store.set_proposal_key(height, None)
        raise


def publish_next_block(client: RelayClient, store: LedgerStore, status: Status) -> None:
    """Publishes the block after the relay's tip.

    The proposal is durable before it is sent, so no restart can make the ledger sign two blocks at
    one height, and a block that was lost with the relay's disk is published again unchanged.
    """
    height = status["tip_height"] + 1
    if height <= store.get_tip_height():
        return  # update_head imports the executed block. The relay may now sign with another key.
    ledger_tip_id = store.find_block_id(store.get_tip_height()) or status["chain_id"]
    if status["ready"] and ledger_tip_id == status["tip_id"]:
        store.create_proposal(height, status["tip_id"])
    publish_proposal(client, store, height, status)


def produce_blocks(client: RelayClient, store: LedgerStore, schedule: Schedule) -> NoReturn:
    drafts = DraftSender(client, store)
    while True:
        with suppress_transient_errors("produce a block"):
            status = client.get_status()
            mirror_pool(client, store, status["pool_epoch"])
            height = schedule.get_next_own_height(status["tip_height"])
            if height == status["tip_height"] + 1:
                publish_next_block(client, store, status)
            else:
                drafts.update_draft(height, status["pool_epoch"])
        time.sleep(schedule.interval_s)

"""Tells the relay which chain the ledger has executed, and imports the blocks that it lacks."""

import time
from typing import NoReturn

from blockrelay_client import RelayClient

from .retry import suppress_transient_errors
from .store import LedgerStore


def update_head(client: RelayClient, store: LedgerStore) -> None:
    head_height = store.get_tip_height()
    status = client.get_status()
    # A wiped relay cannot fetch the blocks that its peers have pruned.
    for height in range(status["tip_height"] + 1, head_height + 1):
        if archived_block := store.find_archived_block(height):
            client.import_block(*archived_block)
    head_id = store.find_block_id(head_height)
    if head_id and head_id != status["finalized_id"]:
        # This ledger never reverts a block, so its head is final.
        client.set_head(head_id, finalized_id=head_id)


def report_head(client: RelayClient, store: LedgerStore, interval_s: float) -> NoReturn:
    while True:
        with suppress_transient_errors("report the head"):
            update_head(client, store)
        time.sleep(interval_s)

"""Spreads the transactions of this ledger's next block before its turn."""

import logging

from blockrelay_client import RelayClient, RelayError

from .mirror import select_transactions
from .store import LedgerStore


class DraftSender:
    """A draft is only a hint, so it is not stored, and an error only starts a new one."""

    def __init__(self, client: RelayClient, store: LedgerStore) -> None:
        self._client = client
        self._store = store
        self._height: int | None = None
        self._draft_id = ""
        self._sent_transactions: set[bytes] = set()

    def update_draft(self, height: int, pool_epoch: str) -> None:
        """Appends the pending transactions that the draft at height lacks."""
        transactions = self._store.list_pending_transactions()
        if not transactions:
            return
        try:
            if height != self._height:
                self._draft_id = self._client.create_draft(height)
                self._height, self._sent_transactions = height, set()
            if unsent := [item for item in transactions if item not in self._sent_transactions]:
                selection = select_transactions(self._store, unsent, pool_epoch)
                self._client.append_to_draft(
                    self._draft_id, len(self._sent_transactions), selection
                )
                self._sent_transactions.update(unsent)
        except RelayError as error:
            logging.warning("cannot update the draft at height=%d: %s", height, error)
            self._height = None

"""Spreads the transactions of this ledger's next block before its turn."""

import logging

from blockrelay_client import RelayClient, RelayError


class DraftSender:
    """A draft is only a hint, so it is not stored, and an error only starts a new one."""

    def __init__(self, client: RelayClient) -> None:
        self._client = client
        self._height: int | None = None
        self._draft_id = ""
        self._sent_transactions: set[bytes] = set()

    def update_draft(self, height: int, transactions: list[bytes]) -> None:
        """Appends those of the distinct transactions that the draft at height lacks."""
        if not transactions:
            return
        try:
            if height != self._height:
                self._draft_id = self._client.create_draft(height)
                self._height, self._sent_transactions = height, set()
            if unsent := [item for item in transactions if item not in self._sent_transactions]:
                self._client.append_to_draft(self._draft_id, len(self._sent_transactions), unsent)
                self._sent_transactions.update(unsent)
        except RelayError as error:
            logging.warning("cannot update the draft at height=%d: %s", height, error)
            self._height = None

"""Mirrors the pool into the relay, so that blocks cross the API as handles."""

import itertools
import secrets
import threading

from blockrelay_client import PoolSelection, RelayClient, compute_transaction_id

from .store import LedgerStore

# A random start repeats no handle, even if the database is replaced while the relay runs.
next_handles = itertools.count(1 + secrets.randbits(62))
# A drafted transaction must not expire between its row and its addition, or the relay keeps it.
drafted_lock = threading.Lock()


def add_to_relay(client: RelayClient, store: LedgerStore, transactions: list[bytes]) -> None:
    entries = [(next(next_handles), transaction) for transaction in transactions]
    store.set_handles(entries, client.add_with_handles(entries)["pool_epoch"])


def mirror_pool(client: RelayClient, store: LedgerStore, pool_epoch: str) -> None:
    if executed := store.list_executed_pool_transactions():
        client.remove_transactions(map(compute_transaction_id, executed))
        store.delete_pool_transactions(executed)
    with drafted_lock:
        if expired := store.list_expired_drafted_transactions():
            client.remove_transactions(map(compute_transaction_id, expired))
            store.delete_drafted_transactions(expired)
    if unmirrored := store.list_unmirrored_transactions(pool_epoch):
        add_to_relay(client, store, unmirrored)


def select_transactions(
    store: LedgerStore, transactions: list[bytes], pool_epoch: str
) -> PoolSelection:
    handles = [store.find_handle(transaction, pool_epoch) or 0 for transaction in transactions]
    return PoolSelection(pool_epoch, handles, transactions.__getitem__)


def read_transactions(
    client: RelayClient, store: LedgerStore, block_id: str
) -> tuple[list[bytes], list[bytes]]:
    """Returns the block's transactions, and those of them that are not validated yet."""
    received = client.get_block_handles(block_id)
    try:
        transactions = received.resolve_transactions(
            lambda handle: store.get_transaction(handle, received.pool_epoch)
        )
    except KeyError:
        # The relay learns a handle before the store does, and forgets it later.
        transactions = client.get_block_transactions(block_id)
        return transactions, transactions
    return transactions, received.transactions

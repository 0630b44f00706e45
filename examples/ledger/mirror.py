"""Mirrors the pool into the relay, so that blocks cross the API as handles."""

import itertools
import secrets

from blockrelay_client import PoolSelection, RelayClient, compute_transaction_id

from .store import LedgerStore

# A random start repeats no handle, even if the database is replaced while the relay runs.
next_handles = itertools.count(1 + secrets.randbits(62))


def mirror_pool(client: RelayClient, store: LedgerStore, pool_epoch: str) -> None:
    if executed := store.list_executed_pool_transactions():
        client.remove_transactions(map(compute_transaction_id, executed))
        store.delete_pool_transactions(executed)
    if unmirrored := store.list_unmirrored_transactions(pool_epoch):
        entries = [(next(next_handles), transaction) for transaction in unmirrored]
        store.set_handles(entries, client.add_with_handles(entries)["pool_epoch"])


def select_transactions(
    store: LedgerStore, transactions: list[bytes], pool_epoch: str
) -> PoolSelection:
    handles = [store.find_handle(transaction, pool_epoch) or 0 for transaction in transactions]
    return PoolSelection(pool_epoch, handles, transactions.__getitem__)


def read_transactions(client: RelayClient, store: LedgerStore, block_id: str) -> list[bytes]:
    received = client.get_block_handles(block_id)
    try:
        return received.resolve_transactions(
            lambda handle: store.get_transaction(handle, received.pool_epoch)
        )
    except KeyError:
        # The relay learns a handle before the store does, and forgets it later.
        return client.get_block_transactions(block_id)

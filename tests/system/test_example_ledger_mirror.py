"""The example ledger's threads that change the relay's pool."""

from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

from blockrelay_client import RelayClient
from ledger.early_validation import validate_draft
from ledger.mirror import mirror_pool
from ledger.store import LedgerStore


def test_draft_that_expires_during_its_validation_leaves_the_pool(node, tmp_path):
    client, database_path = RelayClient(node.directory), tmp_path / "ledger.sqlite"
    pool_epoch = client.get_status()["pool_epoch"]
    mirrors = []
    with ThreadPoolExecutor() as executor:

        def add_after_a_mirror(entries):
            mirrors.append(
                executor.submit(lambda: mirror_pool(client, LedgerStore(database_path), pool_epoch))
            )
            wait(mirrors, timeout=0.5)
            return client.add_with_handles(entries)

        slow_client = SimpleNamespace(
            get_draft_handles=lambda *_, **__: SimpleNamespace(transactions=[b"drafted"]),
            add_with_handles=add_after_a_mirror,
        )
        hint = SimpleNamespace(draft_id="", producer_key="", height=0, transaction_count=1)
        validate_draft(slow_client, LedgerStore(database_path), hint, first_index=0)
    mirrors[0].result()
    assert client.get_status()["pool_transaction_count"] == 0

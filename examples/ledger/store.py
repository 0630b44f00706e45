"""The ledger's durable state. Each method that writes is one SQLite transaction."""

import json
import sqlite3
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from blockrelay_client import Block, Event, decode_transaction_list, encode_transaction_list

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
-- The application state: how often each transaction has been executed.
CREATE TABLE IF NOT EXISTS executions (body BLOB PRIMARY KEY, execution_count INTEGER);
CREATE TABLE IF NOT EXISTS blocks (block_id TEXT PRIMARY KEY, height INTEGER);
CREATE INDEX IF NOT EXISTS blocks_by_height ON blocks (height);
-- The executed blocks, for import into a relay that lacks them.
CREATE TABLE IF NOT EXISTS archive (height INTEGER PRIMARY KEY, block TEXT, list BLOB);
CREATE TABLE IF NOT EXISTS event_cursor (singleton INTEGER PRIMARY KEY, event_id TEXT);
CREATE TABLE IF NOT EXISTS proposals (height INTEGER PRIMARY KEY, parent_id TEXT, list BLOB);
-- The key with which a relay may have signed the proposal.
CREATE TABLE IF NOT EXISTS proposal_keys (height INTEGER PRIMARY KEY, producer_key TEXT);
-- An executed transaction keeps its row until the relay has confirmed the removal.
CREATE TABLE IF NOT EXISTS pool (body BLOB PRIMARY KEY, is_executed DEFAULT 0);
-- pool_epoch identifies the relay pool that has the transaction under this handle.
CREATE TABLE IF NOT EXISTS handles (handle INTEGER PRIMARY KEY, body BLOB UNIQUE, pool_epoch TEXT);
-- Valid transactions of other producers' drafts. They have handles until the tip reaches height.
CREATE TABLE IF NOT EXISTS drafted (body BLOB PRIMARY KEY, height INTEGER, producer_key TEXT);
"""
SET_CURSOR_STATEMENT = "REPLACE INTO event_cursor VALUES (1, ?)"
LOCK_TIMEOUT_S = 60
# Together these keep every request and block below the relay's limit of 1 GiB.
MAX_TRANSACTION_BYTES = 2048
MAX_BATCH_COUNT = 150_000


def is_valid_transaction(transaction: bytes) -> bool:
    """A real ledger checks signatures here. Only a valid transaction ever gets a handle."""
    return len(transaction) <= MAX_TRANSACTION_BYTES


class Proposal(NamedTuple):
    parent_id: str
    transactions: list[bytes]
    producer_key: str | None


class LedgerStore:
    """One connection, for use by one thread."""

    def __init__(self, path: Path) -> None:
        self._database = sqlite3.connect(path, timeout=LOCK_TIMEOUT_S)
        self._database.executescript(SCHEMA)

    def submit_transactions(self, transactions: Iterable[bytes]) -> None:
        """Ignores a transaction that is pending or executed, so a submission is safe to repeat."""
        with self._database as database:
            database.executemany(
                "INSERT OR IGNORE INTO pool (body) SELECT body FROM (SELECT ? AS body) "
                "WHERE body NOT IN (SELECT body FROM executions)",
                ((transaction,) for transaction in transactions),
            )

    def list_unmirrored_transactions(self, pool_epoch: str) -> list[bytes]:
        mirrored = "SELECT 1 FROM handles WHERE body = pool.body AND handles.pool_epoch = ?"
        return self._read_pool(f"NOT is_executed AND NOT EXISTS ({mirrored})", pool_epoch)

    def list_pending_transactions(self) -> list[bytes]:
        return self._read_pool("NOT is_executed")

    def set_handles(self, entries: Iterable[tuple[int, bytes]], pool_epoch: str) -> None:
        rows = ((handle, transaction, pool_epoch) for handle, transaction in entries)
        with self._database as database:
            database.executemany("REPLACE INTO handles VALUES (?, ?, ?)", rows)

    def find_handle(self, transaction: bytes, pool_epoch: str) -> int | None:
        query = "SELECT handle FROM handles WHERE body = ? AND pool_epoch = ?"
        row = self._database.execute(query, (transaction, pool_epoch)).fetchone()
        return row[0] if row else None

    def get_transaction(self, handle: int, pool_epoch: str) -> bytes:
        """Raises KeyError for an unknown handle."""
        query = "SELECT body FROM handles WHERE handle = ? AND pool_epoch = ?"
        if row := self._database.execute(query, (handle, pool_epoch)).fetchone():
            return bytes(row[0])
        raise KeyError(handle)

    def list_executed_pool_transactions(self) -> list[bytes]:
        return self._read_pool("is_executed")

    def delete_pool_transactions(self, transactions: Iterable[bytes]) -> None:
        self._delete_transactions("pool", transactions)

    def add_drafted_transactions(
        self, transactions: Iterable[bytes], height: int, producer_key: str
    ) -> None:
        rows = ((transaction, height, producer_key) for transaction in transactions)
        with self._database as database:
            database.executemany("REPLACE INTO drafted VALUES (?, ?, ?)", rows)

    def count_drafted_transactions(self, producer_key: str) -> int:
        query = "SELECT count(*) FROM drafted WHERE producer_key = ?"
        return int(self._database.execute(query, (producer_key,)).fetchone()[0])

    def list_expired_drafted_transactions(self) -> list[bytes]:
        query = f"SELECT body FROM drafted WHERE height <= ? LIMIT {MAX_BATCH_COUNT}"
        return [body for (body,) in self._database.execute(query, (self.get_tip_height(),))]

    def delete_drafted_transactions(self, transactions: Iterable[bytes]) -> None:
        """One that is pending here too loses its handle, and is therefore mirrored again."""
        self._delete_transactions("drafted", transactions)

    def get_event_cursor(self) -> str | None:
        row = self._database.execute("SELECT event_id FROM event_cursor").fetchone()
        return row[0] if row else None

    def set_event_cursor(self, event_id: str) -> None:
        with self._database as database:
            database.execute(SET_CURSOR_STATEMENT, (event_id,))

    def has_block(self, block_id: str) -> bool:
        query = "SELECT 1 FROM blocks WHERE block_id = ?"
        return self._database.execute(query, (block_id,)).fetchone() is not None

    def get_tip_height(self) -> int:
        return self._database.execute("SELECT max(height) FROM blocks").fetchone()[0] or 0

    def find_block_id(self, height: int) -> str | None:
        query = "SELECT block_id FROM blocks WHERE height = ?"
        row = self._database.execute(query, (height,)).fetchone()
        return row[0] if row else None

    def find_archived_block(self, height: int) -> tuple[Block, list[bytes]] | None:
        query = "SELECT block, list FROM archive WHERE height = ?"
        row = self._database.execute(query, (height,)).fetchone()
        return (json.loads(row[0]), decode_transaction_list(row[1])) if row else None

    def execute_block(self, event: Event, block: Block, transactions: list[bytes]) -> None:
        """Atomically executes the transactions, records the block and advances the cursor."""
        archive_row = (event.height, json.dumps(block), encode_transaction_list(transactions))
        rows = [(transaction,) for transaction in transactions]
        with self._database as database:
            database.executemany(
                "INSERT INTO executions VALUES (?, 1) "
                "ON CONFLICT DO UPDATE SET execution_count = execution_count + 1",
                rows,
            )
            database.executemany("UPDATE pool SET is_executed = 1 WHERE body = ?", rows)
            database.execute("INSERT INTO blocks VALUES (?, ?)", (event.block_id, event.height))
            database.execute("INSERT INTO archive VALUES (?, ?, ?)", archive_row)
            database.execute(SET_CURSOR_STATEMENT, (event.id,))

    def create_proposal(self, height: int, parent_id: str) -> None:
        """Fixes the contents of this ledger's block at height, unless they are already fixed."""
        encoded = encode_transaction_list(self.list_pending_transactions())
        with self._database as database:
            database.execute(
                "INSERT OR IGNORE INTO proposals VALUES (?, ?, ?)", (height, parent_id, encoded)
            )

    def find_proposal(self, height: int) -> Proposal | None:
        query = (
            "SELECT parent_id, list, producer_key FROM proposals "
            "LEFT JOIN proposal_keys USING (height) WHERE height = ?"
        )
        row = self._database.execute(query, (height,)).fetchone()
        return Proposal(row[0], decode_transaction_list(row[1]), row[2]) if row else None

    def set_proposal_key(self, height: int, producer_key: str | None) -> None:
        with self._database as database:
            database.execute("REPLACE INTO proposal_keys VALUES (?, ?)", (height, producer_key))

    def _delete_transactions(self, table: str, transactions: Iterable[bytes]) -> None:
        rows = [(transaction,) for transaction in transactions]
        with self._database as database:
            database.executemany(f"DELETE FROM {table} WHERE body = ?", rows)
            database.executemany("DELETE FROM handles WHERE body = ?", rows)

    def _read_pool(self, condition: str, *parameters: str) -> list[bytes]:
        query = f"SELECT body FROM pool WHERE {condition} ORDER BY rowid LIMIT {MAX_BATCH_COUNT}"
        return [body for (body,) in self._database.execute(query, parameters)]

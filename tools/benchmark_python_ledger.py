#!/usr/bin/env python3
"""Times a drafted block between two ledgers that use the Python client, like ledger_bench.

Two nodes run on loopback at 100 Mbit/s, without a delay. The draft has 29/30 of the block. The
receiver lacks every 20th transaction, and checks one Ed25519 signature for each of those.
"""

import argparse
import contextlib
import random
import tempfile
import time
from array import array
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nacl.signing import SigningKey

from benchmark_api import TIMEOUT_S, check_equal
from blockrelay_client import DraftHint, HandleList, HeaderHint, PoolSelection, RelayClient
from local_node import NodeLauncher, wait_until

TRANSACTION_BYTES, SIGNATURE_BYTES, MISS_INTERVAL = 214, 64, 20
SLICE_COUNT = 30
USER_KEY = SigningKey(bytes(32))


class Ledger:
    """A handle is an index of pool."""

    def __init__(self, client: RelayClient, transactions: list[bytes]) -> None:
        self.client, self.pool, self.pool_epoch = client, [b""], ""
        self.drafted_handles = array("Q")
        self.transactions: list[bytes] = []
        for start in range(0, len(transactions), 100_000):
            self.add_transactions(transactions[start : start + 100_000])

    def add_transactions(self, transactions: list[bytes]) -> None:
        entries = enumerate(transactions, len(self.pool))
        self.pool_epoch = self.client.add_with_handles(entries)["pool_epoch"]
        self.pool += transactions

    def select_transactions(self, handles: "array[int]") -> PoolSelection:
        return PoolSelection(self.pool_epoch, handles, lambda index: self.pool[handles[index]])

    def validate_draft(self, hints: Iterator[HeaderHint | DraftHint], drafted_count: int) -> None:
        while len(self.transactions) < drafted_count:
            if not isinstance(hint := next(hints), DraftHint):
                continue
            part = self.client.get_draft_handles(hint.draft_id, first_index=len(self.transactions))
            handles = array("Q", part.handles)
            for handle, index in enumerate(part.zero_indexes, len(self.pool)):
                handles[index] = handle
            self.drafted_handles += handles
            self.transactions += part.resolve_transactions(self.pool)
            validate_transactions(part.transactions)
            self.add_transactions(part.transactions)

    def resolve_block(self, block: HandleList) -> None:
        """Looks up only the transactions that follow the draft."""
        count = len(self.drafted_handles)
        check_equal("extends_draft", block.handles[:count] == self.drafted_handles, True)
        zero_indexes = [index - count for index in block.zero_indexes]
        rest = HandleList(block.pool_epoch, block.handles[count:], block.transactions, zero_indexes)
        self.transactions += rest.resolve_transactions(self.pool)


def validate_transactions(transactions: list[bytes]) -> None:
    for transaction in transactions:
        USER_KEY.verify_key.verify(transaction)


def measure_block(
    producer_client: RelayClient, receiver_client: RelayClient, count: int, interval_s: float
) -> None:
    transactions = [
        random.randbytes(TRANSACTION_BYTES)
        if index % MISS_INTERVAL
        else bytes(USER_KEY.sign(random.randbytes(TRANSACTION_BYTES - SIGNATURE_BYTES)))
        for index in range(count)
    ]
    producer = Ledger(producer_client, transactions)
    known = [data for index, data in enumerate(transactions) if index % MISS_INTERVAL]
    receiver = Ledger(receiver_client, known)
    handles = array("Q", random.sample(range(1, count + 1), count))
    slice_size = count // SLICE_COUNT
    drafted_count = slice_size * (SLICE_COUNT - 1)
    parent_id, draft_id = producer_client.get_status()["tip_id"], producer_client.create_draft(1)
    with ThreadPoolExecutor(1) as thread, receiver_client.open_hints() as hints:
        validation = thread.submit(receiver.validate_draft, hints, drafted_count)
        for start in range(0, drafted_count, slice_size):
            time.sleep(interval_s)
            selection = producer.select_transactions(handles[start : start + slice_size])
            producer_client.append_to_draft(draft_id, start, selection)
        validation.result()
        selection = producer.select_transactions(handles[drafted_count:])
        times = [(time.monotonic(), time.thread_time())]
        thread.submit(producer_client.publish_block, parent_id, selection, draft_id=draft_id)
        block_id = next(receiver_client.follow_events()).block_id
        times.append((time.monotonic(), time.thread_time()))
        block = receiver_client.get_block_handles(block_id)
        receiver.resolve_block(block)
        times.append((time.monotonic(), time.thread_time()))
        validate_transactions(block.transactions)
        times.append((time.monotonic(), time.thread_time()))
    expected = [producer.pool[handle] for handle in handles]
    check_equal("lists_match", receiver.transactions == expected, True)
    for name, (wall_s, cpu_s) in zip(("held", "resolved", "validated"), times[1:], strict=True):
        wall_ms, cpu_ms = 1e3 * (wall_s - times[0][0]), 1e3 * (cpu_s - times[0][1])
        print(f"{name}: {wall_ms:.0f} ms, with {cpu_ms:.0f} ms of the receiving ledger's CPU time")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--transaction-count", type=int, default=1_200_000)
    parser.add_argument("--slice-interval-s", type=float, default=0.5)
    arguments = parser.parse_args()
    if arguments.transaction_count < SLICE_COUNT:
        parser.error(f"--transaction-count={arguments.transaction_count} is below {SLICE_COUNT}")
    with tempfile.TemporaryDirectory() as path, contextlib.ExitStack() as cleanup:
        launcher = NodeLauncher(arguments.bin_directory.resolve() / "blockrelay", Path(path))
        public_key = launcher.create_producer_key()
        options, clients = ["--max-upload-mbps=100"], []
        for name in ("producer", "receiver"):
            launcher.create_node(name)
            node = cleanup.enter_context(launcher.launch_node(name, public_key, *options))
            wait_until(node.has_started, f"the {name} starts", TIMEOUT_S)
            options += node.get_peer_options()
            clients.append(RelayClient(node.directory))
        wait_until(clients[1].is_ready, "the receiver is ready", TIMEOUT_S)
        measure_block(
            clients[0], clients[1], arguments.transaction_count, arguments.slice_interval_s
        )


if __name__ == "__main__":
    main()

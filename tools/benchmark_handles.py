#!/usr/bin/env python3
"""Times publishing and reading a block as a list and as handles, raw and with the Python client.

The pool has twice the block's transactions, and the block takes them in a random order. While the
block is read, 5% of its transactions have no handle. At size factor 1, it has 33 MB.
"""

import time
from array import array
from collections.abc import Callable

from benchmark_api import (
    BLOCK_TRANSACTION_COUNT,
    Benchmark,
    check_equal,
    make_transactions,
    run_benchmark,
)
from blockrelay_client import PoolSelection, RelayClient, encode_transaction_list
from blockrelay_client.handles import decode_handle_list, encode_handle_list

POOL_REQUEST_TRANSACTION_COUNT = 100_000
MISS_INTERVAL = 20


class HandleBenchmark(Benchmark):
    def create_workload(self) -> None:
        count = int(BLOCK_TRANSACTION_COUNT * self.size_factor)
        self.client = RelayClient(self.data_directory)
        # A handle is an index of pool, whose first entry is unused.
        self.pool = make_transactions(self.generator, 2 * count + 1)
        for start in range(1, len(self.pool), POOL_REQUEST_TRANSACTION_COUNT):
            entries = enumerate(self.pool[start : start + POOL_REQUEST_TRANSACTION_COUNT], start)
            pool_epoch = self.client.add_with_handles(entries)["pool_epoch"]
        self.handles = array("Q", self.generator.sample(range(1, len(self.pool)), count))
        self.transactions = [self.pool[handle] for handle in self.handles]
        self.selection = PoolSelection(pool_epoch, self.handles, self.transactions.__getitem__)
        self.list_body = encode_transaction_list(self.transactions)
        self.megabytes = len(self.list_body) / 1e6

    def measure_until_signed(self, name: str, publish_block: Callable[[], str]) -> None:
        """The rest of the call is the same save for every method."""
        time.sleep(min(1, self.size_factor / 10))  # The previous block's memory becomes free.
        start_time = time.monotonic()
        self.tip_id = publish_block()
        summary = self.client.get_diagnostics()["blocks"][-1]
        duration_s = summary["started_at_monotonic_ms"] / 1e3 - start_time
        self.durations_s[f"{name}, until signed", self.megabytes, "MB"].append(duration_s)
        self.client.prune_blocks(summary["height"])

    def measure_publishing(self) -> None:
        request = self.build_publish_request(self.list_body)
        self.measure_until_signed("publish list, HTTP", lambda: self.publish_block(request))
        query = f"parent={self.tip_id}&format=handles&pool_epoch={self.selection.pool_epoch}"
        body = encode_handle_list(self.selection, ())
        request = self.connection.build_request("POST", f"/v1/blocks?{query}", body)
        self.measure_until_signed("publish handles, HTTP", lambda: self.publish_block(request))
        self.measure_until_signed(
            "publish list, Python",
            lambda: self.client.publish_block(self.tip_id, self.transactions)["block_id"],
        )
        self.measure_until_signed(
            "publish handles, Python",
            lambda: self.client.publish_block(self.tip_id, self.selection)["block_id"],
        )

    def measure_reading(self) -> None:
        self.measure_read("read list, HTTP", self.tip_id, self.list_body)
        target = f"/v1/blocks/{self.tip_id}/transactions?format=handles"
        request = self.connection.build_request("GET", target)
        with self.measure_operation("read handles, HTTP", self.megabytes, "MB"):
            body = self.connection.send_sequentially([request])
        results = [decode_handle_list("", body).resolve_transactions(self.pool)]
        with self.measure_operation("read list, Python", self.megabytes, "MB"):
            results.append(self.client.get_block_transactions(self.tip_id))
        with self.measure_operation("read handles, Python", self.megabytes, "MB"):
            received = self.client.get_block_handles(self.tip_id)
        with self.measure_operation("resolve handles, Python", self.megabytes, "MB"):
            results.append(received.resolve_transactions(self.pool))
        with self.measure_operation("visit a resolved list, Python", self.megabytes, "MB"):
            checksum = sum(transaction[-1] for transaction in results[-1])
        with self.measure_operation("visit while resolving, Python", self.megabytes, "MB"):
            transactions = received.iterate_transactions(self.pool)
            check_equal("checksum", sum(transaction[-1] for transaction in transactions), checksum)
        check_equal("lists_match", results == 3 * [self.transactions], True)

    def measure_all_operations(self, repetition_count: int) -> None:
        self.create_workload()
        self.measure_publishing()
        self.durations_s.clear()  # The node allocates its buffers for the first blocks.
        for _ in range(repetition_count):
            self.measure_publishing()
        self.client.remove_handles(self.handles[::MISS_INTERVAL])
        for _ in range(repetition_count):
            self.measure_reading()


if __name__ == "__main__":
    run_benchmark(HandleBenchmark, __doc__)

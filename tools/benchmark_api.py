#!/usr/bin/env python3
"""Times the HTTP API of one node at the usual size and at multiples of it.

Each size factor gets a new node in a temporary directory. Requests are built before the clock
starts, and responses are checked after it stops.
"""

import argparse
import contextlib
import json
import math
import random
import re
import socket
import statistics
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))

from blockrelay_client import compute_transaction_id, encode_transaction_list  # noqa: E402
from local_node import NodeLauncher, wait_until  # noqa: E402

BLOCK_TRANSACTION_COUNT = 150_000
BATCH_TRANSACTION_COUNT = 1_000
SINGLE_REQUEST_COUNT = 20_000
REPLAYED_BLOCK_COUNT = 500
TIMEOUT_S = 120


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{name}={actual!r:.200}, expected {expected!r:.200}")


def make_transactions(generator: random.Random, count: int, mean_bytes: int = 213) -> list[bytes]:
    """Sizes are lognormal."""
    log_mean = math.log(mean_bytes + 0.5) - 0.6**2 / 2
    sizes = (max(8, int(generator.lognormvariate(log_mean, 0.6))) for _ in range(count))
    return [generator.randbytes(min(size, 4 << 20)) for size in sizes]


def encode_ids(transactions: Sequence[bytes]) -> bytes:
    return b"".join(map(compute_transaction_id, transactions))


class Connection:
    """One keep-alive connection over a raw socket."""

    def __init__(self, data_directory: Path) -> None:
        addresses = json.loads((data_directory / "addresses.json").read_text())
        host, port = addresses["api_listen"].split(":")
        self.token = (data_directory / "api.token").read_text().strip()
        self.socket = socket.create_connection((host, int(port)), TIMEOUT_S)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def close(self) -> None:
        self.reader.close()
        self.socket.close()

    def build_request(self, method: str, target: str, body: bytes = b"") -> bytes:
        return (
            f"{method} {target} HTTP/1.1\r\nHost: localhost\r\n"
            f"Authorization: Bearer {self.token}\r\nContent-Length: {len(body)}\r\n\r\n"
        ).encode() + body

    def send_request(self, request: bytes) -> int:
        """Reads the head of the response, and returns the size of its body."""
        self.socket.sendall(request)
        status_line = self.reader.readline()
        body_bytes = 0
        while line := self.reader.readline().strip():
            if line.startswith(b"Content-Length:"):
                body_bytes = int(line.split(b":")[1])
        if not status_line.startswith(b"HTTP/1.1 2"):
            raise RuntimeError(f"response {status_line!r}: {self.reader.read(body_bytes)!r}")
        return body_bytes

    def request_json(self, request: bytes) -> Any:
        return json.loads(self.reader.read(self.send_request(request)))

    def send_sequentially(self, requests: Sequence[bytes]) -> bytes:
        return b"".join(self.reader.read(self.send_request(request)) for request in requests)

    def send_pipelined(self, requests: bytes, terminator: bytes, terminator_count: int) -> bytes:
        """Returns the responses, once the two-byte terminator has occurred often enough."""
        sender = threading.Thread(target=self.socket.sendall, args=(requests,), daemon=True)
        sender.start()
        parts = [b""]
        while terminator_count > 0:
            part = self.reader.read1(1 << 18)
            if not part:
                raise RuntimeError(f"connection closed with terminator_count={terminator_count}")
            terminator_count -= (parts[-1][-1:] + part).count(terminator)
            parts.append(part)
        sender.join()
        return b"".join(parts)


@contextlib.contextmanager
def start_node(program: Path, directory: Path) -> Iterator[Connection]:
    launcher = NodeLauncher(program, directory)
    launcher.create_node("node")
    options = "--no-discovery", "--max-pool-bytes", str(4 << 30)
    with launcher.launch_node("node", launcher.create_producer_key(), *options) as node:
        wait_until(node.has_started, "the node has started", TIMEOUT_S)
        with contextlib.closing(Connection(node.directory)) as connection:
            yield connection


class Benchmark:
    def __init__(
        self, program: Path, data_directory: Path, connection: Connection, size_factor: float
    ) -> None:
        self.program = program
        self.data_directory = data_directory
        self.connection = connection
        self.size_factor = size_factor
        self.generator = random.Random(1)
        self.durations_s: dict[tuple[str, float, str], list[float]] = defaultdict(list)
        self.block_count = 0
        status = connection.request_json(connection.build_request("GET", "/v1/status"))
        self.tip_id: str = status["tip_id"]

    @contextlib.contextmanager
    def measure_operation(self, name: str, amount: float, unit: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.durations_s[name, amount, unit].append(time.perf_counter() - start_time)

    def measure_pool(self, mode: str, transactions: Sequence[bytes], batch_size: int) -> None:
        """Inserts transactions, and removes them in another order."""
        count = len(transactions)
        shuffled = self.generator.sample(transactions, count)
        for name, target, field, encode_body, items in (
            ("insert", "/v1/transactions", "added_count", encode_transaction_list, transactions),
            ("remove", "/v1/transactions/remove", "removed_count", encode_ids, shuffled),
        ):
            bodies = (
                encode_body(items[index : index + batch_size])
                for index in range(0, count, batch_size)
            )
            requests = [self.connection.build_request("POST", target, body) for body in bodies]
            pipeline = b"".join(requests)
            with self.measure_operation(f"{name}, {mode}", count, "transactions"):
                if mode == "sequential":
                    responses = self.connection.send_sequentially(requests)
                else:
                    responses = self.connection.send_pipelined(pipeline, b"}\n", len(requests))
            counts = re.findall(rf'"{field}":(\d+)', responses.decode())
            check_equal(field, sum(map(int, counts)), count)

    def build_publish_request(self, body: bytes) -> bytes:
        return self.connection.build_request("POST", f"/v1/blocks?parent={self.tip_id}", body)

    def publish_block(self, request: bytes) -> str:
        self.tip_id = self.connection.request_json(request)["block_id"]
        self.block_count += 1
        return self.tip_id

    def measure_read(self, name: str, block_id: str, expected: bytes) -> None:
        request = self.connection.build_request("GET", f"/v1/blocks/{block_id}/transactions")
        output = bytearray(b"\1") * len(expected)
        with self.measure_operation(name, len(expected) / 1e6, "MB"):
            check_equal("body_bytes", self.connection.send_request(request), len(expected))
            self.connection.reader.readinto(output)
        check_equal("list_matches", output == expected, True)

    def measure_publish(self, name: str, body: bytes) -> str:
        request = self.build_publish_request(body)
        start_time = time.monotonic()
        with self.measure_operation(name, len(body) / 1e6, "MB"):
            block_id = self.publish_block(request)
        request = self.connection.build_request("GET", "/v1/diagnostics")
        summary = self.connection.request_json(request)["blocks"][-1]
        duration_s = summary["started_at_monotonic_ms"] / 1e3 - start_time
        self.durations_s[f"{name}, until signed", len(body) / 1e6, "MB"].append(duration_s)
        return block_id

    def measure_blocks(self, body: bytes, repetition_count: int) -> None:
        block_ids = []
        for _ in range(repetition_count):
            block_ids.append(self.measure_publish("publish", body))
            self.measure_read("read from memory", block_ids[-1], body)
        transaction_bytes = min(len(body), 4_000_000)
        large_body = encode_transaction_list(
            [
                self.generator.randbytes(transaction_bytes)
                for _ in range(len(body) // transaction_bytes)
            ]
        )
        for _ in range(repetition_count):
            self.measure_publish("publish large transactions", large_body)
        # These also evict the large blocks from the node's memory.
        for _ in range(max(16, int(REPLAYED_BLOCK_COUNT * self.size_factor))):
            self.publish_block(self.build_publish_request(b""))
        for name in ("read from disk", "read from page cache"):
            for block_id in block_ids:
                self.measure_read(name, block_id, body)

    def measure_replay(self) -> None:
        with contextlib.closing(Connection(self.data_directory)) as connection:
            request = connection.build_request("GET", "/v1/events")
            with self.measure_operation("event replay", 2 * self.block_count, "events"):
                events = connection.send_pipelined(request, b"}\n", 2 * self.block_count)
        check_equal("delivered_count", events.count(b"event: delivered"), self.block_count)

    def measure_all_operations(self, repetition_count: int) -> None:
        count = int(BLOCK_TRANSACTION_COUNT * self.size_factor)
        body = encode_transaction_list(make_transactions(self.generator, count))
        # One block's transactions stay in the pool throughout.
        self.connection.request_json(
            self.connection.build_request("POST", "/v1/transactions", body)
        )
        transactions = make_transactions(self.generator, count)
        for _ in range(repetition_count):
            self.measure_pool("sequential", transactions[:SINGLE_REQUEST_COUNT], 1)
            self.measure_pool("pipelined", transactions[:SINGLE_REQUEST_COUNT], 1)
            self.measure_pool("batches", transactions, BATCH_TRANSACTION_COUNT)
            self.measure_pool("whole block", transactions, count)
        self.measure_blocks(body, repetition_count)
        for _ in range(repetition_count):
            self.measure_replay()

    def print_rows(self) -> None:
        for (name, amount, unit), durations_s in self.durations_s.items():
            median_s = statistics.median(durations_s)
            print(
                f"| {self.size_factor:g} | {name} | {amount:,.0f} {unit} | {1e3 * median_s:,.1f} "
                f"| {1e3 * max(durations_s):,.1f} | {amount / median_s:,.0f} |",
                flush=True,
            )


def run_benchmark(benchmark_type: type[Benchmark], description: str) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--size-factors", type=float, nargs="+", default=[1, 10], metavar="FACTOR")
    parser.add_argument("--repetition-count", type=int, default=3)
    arguments = parser.parse_args()
    program = arguments.bin_directory.resolve() / "blockrelay"
    if not program.is_file():
        parser.error(f"--bin-directory: {program} does not exist")
    if not all(0.001 <= factor <= 13 for factor in arguments.size_factors):
        parser.error(f"--size-factors={arguments.size_factors} must be in the range [0.001, 13]")
    if arguments.repetition_count < 1:
        parser.error(f"--repetition-count={arguments.repetition_count} must be positive")
    print("| Size factor | Operation | Amount | Median ms | Worst ms | Median per second |")
    print("| --- | --- | --- | --- | --- | --- |")
    for size_factor in arguments.size_factors:
        with tempfile.TemporaryDirectory() as path, start_node(program, Path(path)) as connection:
            benchmark = benchmark_type(program, Path(path) / "node", connection, size_factor)
            benchmark.measure_all_operations(arguments.repetition_count)
            benchmark.print_rows()


if __name__ == "__main__":
    run_benchmark(Benchmark, __doc__)

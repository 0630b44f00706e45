"""A running node's API, and its counters in /proc."""

import contextlib
import re
import time
from collections import Counter
from pathlib import Path
from typing import Any

from blockrelay_client import RelayClient
from blockrelay_client.connection import open_response, read_endpoint, read_whole_body
from local_node import LocalNode, wait_until

TIMEOUT_S = 120

Figures = dict[str, float]


def parse_histogram(histogram: dict[str, Any]) -> Counter[float]:
    """Returns the number of samples for each bucket's upper bound in ms."""
    return Counter({bucket["upper_bound_ms"]: bucket["count"] for bucket in histogram["buckets"]})


def get_percentile(counts: Counter[float], percent: int) -> float:
    samples = sorted(counts.elements())
    return samples[len(samples) * percent // 100] if samples else 0


class MeasuredNode:
    def __init__(self, node: LocalNode) -> None:
        self.local_node = node
        self.client = RelayClient(node.directory, timeout_s=TIMEOUT_S)
        self._proc_directory = Path(f"/proc/{node.process.pid}")

    def send_request(self, method: str, target: str, body: bytes | None = None) -> bytes:
        """Unlike the client, neither encodes nor decodes a transaction list."""
        endpoint = read_endpoint(self.local_node.directory)
        with open_response(endpoint, method, target, body=body, timeout_s=TIMEOUT_S) as response:
            return read_whole_body(response)

    def wait_for_summary(self, block_id: str) -> dict[str, Any]:
        """Returns the block's entry in the diagnostics, which exists once the block is held."""

        def read_summaries() -> dict[str, dict[str, Any]]:
            return {entry["block_id"]: entry for entry in self.client.get_diagnostics()["blocks"]}

        description = f"the {self.local_node.directory.name} holds block_id={block_id}"
        wait_until(lambda: block_id in read_summaries(), description, TIMEOUT_S)
        return read_summaries()[block_id]

    def wait_for_pool_log(self) -> None:
        """A real pool has had its transactions for many seconds when their block arrives."""

        def is_pool_logged() -> bool:
            metrics = self.send_request("GET", "/metrics").decode()
            return not re.search(r"^blockrelay_unlogged_pool_bytes [1-9]", metrics, re.MULTILINE)

        description = f"the {self.local_node.directory.name} has logged its pool"
        wait_until(is_pool_logged, description, TIMEOUT_S)

    def read_hop_delays(self) -> Counter[float]:
        return parse_histogram(self.client.get_diagnostics()["hop_delay"])

    def read_memory_mb(self, field_name: str) -> float:
        """Returns a field of /proc/PID/status less the pool."""
        kib = self._read_field("status", field_name)
        return (1024 * kib - self.client.get_status()["pool_bytes"]) / 1e6

    def reset_peak_memory(self) -> None:
        (self._proc_directory / "clear_refs").write_text("5")

    def read_counters(self) -> Figures:
        """cpu_ms includes the threads that have ended."""
        counters = {
            "cpu_ms": 1e3 * read_process_cpu_s(self.local_node.process.pid),
            "page_fault_count": int(self._read_stat_fields()[7]),
            "written_mb": self._read_field("io", "write_bytes") / 1e6,
        }
        sent_bytes = self.client.get_diagnostics()["counters"]["sent_bytes"]
        counters["sent_mb"] = sent_bytes / 1e6
        for task in (self._proc_directory / "task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (task / "comm").read_text() == "network\n":
                    running_ns = int((task / "schedstat").read_text().split()[0])
                    counters["network_cpu_ms"] = running_ns / 1e6
        return counters

    def _read_field(self, file_name: str, field_name: str) -> int:
        text = (self._proc_directory / file_name).read_text()
        return int(re.findall(rf"^{field_name}:\s*(\d+)", text, re.MULTILINE)[0])

    def _read_stat_fields(self) -> list[str]:
        """Returns the fields after the command name."""
        return (self._proc_directory / "stat").read_text().rpartition(")")[2].split()


def read_process_cpu_s(process_id: int) -> float:
    clock_id = ~process_id << 3 | 2  # The result of clock_getcpuclockid(3), which Python lacks.
    return time.clock_gettime(clock_id)

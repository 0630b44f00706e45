"""One machine's part of a run. The machines share only the plan, the seed and the start time."""

import argparse
import contextlib
import hashlib
import os
import random
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_node import LocalNode, wait_until
from pair_benchmark.machine import occupy_core
from pair_benchmark.measured_node import TIMEOUT_S, MeasuredNode, get_percentile, parse_histogram
from shaped_links.clock import measure_clock_offset, serve_clock
from shaped_links.host import record_held_times

from .plan import Plan
from .sampler import ResourceSampler
from .workload import create_block_requests, create_unrelated_list

SAMPLE_INTERVAL_S = 0.025
# The observer has this niceness, so that it does not wait behind the busy processes.
OBSERVER_NICENESS = -10
# The pool must be full, and the busy processes start, this long before a publish call.
LEAD_S = 1


@dataclass(frozen=True)
class ScheduledBlock:
    transaction_count: int
    fill_s: float
    observation_s: float


def start_node(
    plan: Plan, options: argparse.Namespace, cleanup: contextlib.ExitStack
) -> MeasuredNode:
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=options.data_directory)))
    shutil.copytree(options.plan_directory / str(options.index), directory, dirs_exist_ok=True)
    for path in filter(Path.is_file, directory.rglob("*")):
        path.chmod(0o600)
    command = [options.bin_directory / "blockrelay", "run", "--data-dir", directory / "node"]
    command += ["--listen", f"{options.listen_host}:{options.port}", "--api-listen", "127.0.0.1:0"]
    command += ["--producer-key", directory / "producer.key", "--no-discovery"]
    command += [f"--producer={key}" for key in plan.producer_keys]
    for peer in plan.peer_indexes[options.index]:
        if peer > options.index:
            address = socket.gethostbyname(options.hosts[peer])
            command += ["--peer", f"{plan.node_ids[peer]}@{address}:{options.port}"]
    process = cleanup.enter_context(subprocess.Popen([*command, "--log-level", "warning"]))
    cleanup.callback(process.kill)
    node = LocalNode(directory / "node", process)
    wait_until(node.has_started, "the node has started", TIMEOUT_S)
    return MeasuredNode(node)


class MachineRun:
    """Times are those of the first machine's clock."""

    def __init__(self, node: MeasuredNode, options: argparse.Namespace) -> None:
        self._node = node
        self._options = options
        self._clock_offset_s = measure_clock_offset(options.hosts[0], options.port + 1)
        self._sampler = ResourceSampler(node.local_node.process.pid, options.interface)
        self._held_times: dict[int, float] = {}
        self._start_thread(record_held_times, node.client, self._held_times)

    @staticmethod
    def _start_thread(target: Any, *arguments: Any) -> threading.Thread:
        """The thread has OBSERVER_NICENESS. Child processes keep that of the calling thread."""
        thread = threading.Thread(target=target, args=arguments, daemon=True)
        thread.start()
        os.setpriority(os.PRIO_PROCESS, thread.native_id or 0, OBSERVER_NICENESS)
        return thread

    def _get_time(self) -> float:
        return time.time() + self._clock_offset_s

    def _sleep_until(self, deadline: float) -> None:
        time.sleep(max(0, deadline - self._get_time()))

    def _sample_until(self, deadline: float, samples: list[dict[str, float]]) -> None:
        while self._get_time() < deadline:
            samples.append({"time": self._get_time(), **self._sampler.read_sample()})
            time.sleep(SAMPLE_INTERVAL_S)

    def run_block(self, height: int, block: ScheduledBlock, publish_time: float) -> dict[str, Any]:
        options, node = self._options, self._node
        producer = random.Random(f"{options.seed} producer {height}").randrange(len(options.hosts))
        requests = create_block_requests(
            seed=options.seed,
            height=height,
            node_index=options.index,
            transaction_count=block.transaction_count,
            miss_fraction=options.miss_percent / 100,
            is_producer=producer == options.index,
            uses_handles=options.handles,
        )
        pool_query = "?format=handles" if options.handles else ""
        node.send_request("POST", "/v1/transactions" + pool_query, requests.pool_body)
        status = node.client.get_status()
        target = f"/v1/blocks?parent={status['tip_id']}"
        if options.handles:
            target += f"&format=handles&pool_epoch={status['pool_epoch']}"
        result: dict[str, Any] = {
            "transaction_count": block.transaction_count,
            "missing_bytes": requests.missing_bytes,
            "is_late": self._get_time() > publish_time - LEAD_S,
            "samples": [],
        }
        self._sleep_until(publish_time - LEAD_S)
        node.reset_peak_memory()
        with contextlib.ExitStack() as cleanup:
            for core in sorted(os.sched_getaffinity(0))[: options.busy_thread_count]:
                cleanup.enter_context(occupy_core(core))
            end_time = publish_time + block.observation_s
            sampling_thread = self._start_thread(self._sample_until, end_time, result["samples"])
            self._sleep_until(publish_time)
            if producer == options.index:
                result["publish_time"] = self._get_time()
                node.send_request("POST", target, requests.publish_body)
                result |= {"list_sha256": requests.list_sha256, "list_bytes": requests.list_bytes}
            sampling_thread.join()
        return result | {"peak_memory_mb": node.read_memory_mb("VmHWM")}

    def add_outcomes(self, results: list[dict[str, Any]]) -> None:
        """Adds each held block's time, stage times and digest to its element of results."""
        monotonic_offset_s = self._get_time() - time.monotonic()
        for summary in self._node.client.get_diagnostics()["blocks"]:
            result = results[summary["height"] - 1]
            header_time = summary["started_at_monotonic_ms"] / 1e3 + monotonic_offset_s
            stage_ms = {"header": 0, **summary["stage_ms"]}
            result["stage_times"] = {name: header_time + ms / 1e3 for name, ms in stage_ms.items()}
            result["stage_times"]["held"] = (
                self._held_times[summary["height"]] + self._clock_offset_s
            )
            target = f"/v1/blocks/{summary['block_id']}/transactions"
            result["read_sha256"] = hashlib.sha256(
                self._node.send_request("GET", target)
            ).hexdigest()


def split_hop_delay(diagnostics: dict[str, Any]) -> dict[str, float]:
    """Separates the waits for a late descriptor, which version 0.5.0 does not report."""
    if "deferral_delay" not in diagnostics:
        return {}
    total = parse_histogram(diagnostics["hop_delay"])
    deferred = parse_histogram(diagnostics["deferral_delay"])
    return {
        "deferred_percent": 100 * deferred.total() / max(1, total.total()),
        "deferred_p50_ms": get_percentile(deferred, 50),
        "undeferred_p50_ms": get_percentile(total - deferred, 50),
        "undeferred_p99_ms": get_percentile(total - deferred, 99),
    }


def run_machine(plan: Plan, options: argparse.Namespace) -> dict[str, Any]:
    if options.index == 0:
        serve_clock(options.listen_host, options.port + 1)
    with contextlib.ExitStack() as cleanup:
        node = start_node(plan, options, cleanup)
        peer_count = len(plan.peer_indexes[options.index])
        wait_until(
            lambda: node.client.get_status()["peer_count"] == peer_count,
            f"{peer_count} peers have connected",
            TIMEOUT_S,
        )
        node.send_request("POST", "/v1/transactions", create_unrelated_list(options.seed))
        run = MachineRun(node, options)
        results, publish_time = [], options.start_time
        for height, block in enumerate(options.blocks, 1):
            publish_time += block.fill_s
            results.append(run.run_block(height, block, publish_time))
            publish_time += block.observation_s
        diagnostics = node.client.get_diagnostics()
        run.add_outcomes(results)
    return {
        "index": options.index,
        "site_index": options.site_index,
        "mbps": options.mbps,
        "hop_delay_p99_ms": diagnostics["hop_delay"]["p99_ms"],
        "hop_delay_parts": split_hop_delay(diagnostics),
        "simd_kernel": diagnostics["simd_kernel"],
        "blocks": results,
    }

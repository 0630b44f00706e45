"""One machine's part of a run. The machines share only the plan, the seed and the start time."""

import argparse
import contextlib
import hashlib
import os
import random
import signal
import threading
import time
from dataclasses import dataclass
from typing import Any

from local_node import wait_until
from pair_benchmark.machine import occupy_core
from pair_benchmark.measured_node import TIMEOUT_S, MeasuredNode, get_percentile, parse_histogram
from shaped_links.clock import measure_clock_offset, serve_clock
from shaped_links.host import record_held_times

from .node_process import NodeProcess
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


class MachineRun:
    """Times are those of the first machine's clock."""

    def __init__(
        self, process: NodeProcess, node: MeasuredNode, options: argparse.Namespace
    ) -> None:
        self._process = process
        self._options = options
        self._clock_offset_s = measure_clock_offset(options.hosts[0], options.port + 1)
        self._observe_node(node)

    def _observe_node(self, node: MeasuredNode) -> None:
        self.node = node
        self._sampler = ResourceSampler(node.local_node.process.pid, self._options.interface)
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
            sample = {"time": self._get_time(), **self._sampler.read_sample()}
            elapsed_s = sample["time"] - self._options.start_time
            for name in "sent_bytes", "received_bytes":
                sample[name] -= elapsed_s * self._options.background_mbps * 1e6 / 8
            samples.append(sample)
            time.sleep(SAMPLE_INTERVAL_S)

    def _select_nodes(self, height: int) -> tuple[int, list[int]]:
        """Returns the indexes of the producer and of the nodes that get the fault."""
        options = self._options
        generator = random.Random(f"{options.seed} producer {height}")
        indexes = range(len(options.hosts))
        producer = generator.choice(options.producer_indexes or indexes)
        receivers = [index for index in indexes if index != producer]
        faulty_count = round(len(indexes) * options.fault_percent / 100)
        return producer, generator.sample(receivers, faulty_count)

    def _inject_fault(self, start_time: float) -> None:
        process, is_kill = self.node.local_node.process, self._options.fault == "kill"
        self._sleep_until(start_time)
        process.send_signal(signal.SIGKILL if is_kill else signal.SIGSTOP)
        self._sleep_until(start_time + self._options.fault_duration_s)
        if is_kill:
            process.wait()
            self._observe_node(self._process.start())
        else:
            process.send_signal(signal.SIGCONT)

    def run_block(self, height: int, block: ScheduledBlock, publish_time: float) -> dict[str, Any]:
        options, node = self._options, self.node
        producer, faulty_indexes = self._select_nodes(height)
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
            if options.index in faulty_indexes:
                fault_time = publish_time + options.fault_offset_s
                self._inject_fault(fault_time)
                result["fault_end_time"] = fault_time + options.fault_duration_s
            else:
                cleanup.callback(
                    self._start_thread(self._sample_until, end_time, result["samples"]).join
                )
            self._sleep_until(publish_time)
            if producer == options.index:
                result["publish_time"] = self._get_time()
                node.send_request("POST", target, requests.publish_body)
                result |= {"list_sha256": requests.list_sha256, "list_bytes": requests.list_bytes}
            self._sleep_until(end_time)
        result["peak_memory_mb"] = self.node.read_memory_mb("VmHWM")
        return result | {"stage_times": self.read_stage_times(height)}

    def read_stage_times(self, height: int) -> dict[str, float]:
        """Returns no stage if the block is not held."""
        if height not in self._held_times:
            return {}
        stage_times = {"held": self._held_times[height] + self._clock_offset_s}
        monotonic_offset_s = self._get_time() - time.monotonic()
        for summary in self.node.client.get_diagnostics()["blocks"]:
            if summary["height"] == height:
                header_time = summary["started_at_monotonic_ms"] / 1e3 + monotonic_offset_s
                for name, ms in {"header": 0, **summary["stage_ms"]}.items():
                    stage_times.setdefault(name, header_time + ms / 1e3)
        return stage_times

    def hash_block(self, height: int) -> str | None:
        """Returns the SHA-256 of the transaction list, or None if the block was not held."""
        if height not in self._held_times:
            return None
        (block,) = self.node.client.list_blocks(height)
        body = self.node.send_request("GET", f"/v1/blocks/{block['block_id']}/transactions")
        return hashlib.sha256(body).hexdigest()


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
        process = NodeProcess(plan, options, cleanup)
        node = process.start()
        peer_count = len(plan.peer_indexes[options.index])
        wait_until(
            lambda: node.client.get_status()["peer_count"] == peer_count,
            f"{peer_count} peers have connected",
            TIMEOUT_S,
        )
        node.send_request("POST", "/v1/transactions", create_unrelated_list(options.seed))
        run = MachineRun(process, node, options)
        results, publish_time = [], options.start_time
        for height, block in enumerate(options.blocks, 1):
            publish_time += block.fill_s
            results.append(run.run_block(height, block, publish_time))
            publish_time += block.observation_s
        diagnostics = run.node.client.get_diagnostics()
        for height, result in enumerate(results, 1):
            result["stage_times"] = result["stage_times"] or run.read_stage_times(height)
            result["read_sha256"] = run.hash_block(height)
    return {
        "index": options.index,
        "site_index": options.site_index,
        "mbps": options.mbps - options.background_mbps,
        "downlink_mbps": (options.downlink_mbps or options.mbps) - options.background_mbps,
        "hop_delay_p99_ms": diagnostics["hop_delay"]["p99_ms"],
        "hop_delay_parts": split_hop_delay(diagnostics),
        "simd_kernel": diagnostics["simd_kernel"],
        "blocks": results,
    }

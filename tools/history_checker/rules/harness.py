"""Checks of the harness itself, so that missing evidence or a wrong figure cannot pass."""

import math
from collections.abc import Iterator
from typing import Any

from ..history import History, open_report
from ..latency import BlockLatency, measure_latencies
from ..records import Read
from ..violation import Violation

# Both files round their times.
TIME_TOLERANCE_MS = 0.11


def check_completeness(history: History) -> Iterator[Violation]:
    if not history.is_complete:
        message = "observation_end or end is absent: the run failed or was interrupted"
        yield Violation("incomplete-history", None, None, message)
        return
    end_ms = history.observation_end_ms
    for index in range(history.run.node_count):
        node = history.latest_histories.get(index)
        if node is None:
            yield Violation("incomplete-history", index, None, "the node has no node_start")
        elif history.network.is_running(index, end_ms, history.end_ms):
            read_ids = {read.block_id for read in node.get_records(Read) if read.start_ms >= end_ms}
            for block_id in node.held_at_ms:
                if block_id not in read_ids and node.was_held_before(block_id, end_ms):
                    message = "the held block was not read after observation_end"
                    yield Violation("missing-final-read", index, block_id, message)


def _compare_block(latency: BlockLatency, entry: dict[str, Any]) -> Iterator[Violation]:
    reported_nodes = {index for index, is_eligible in enumerate(entry["eligible"]) if is_eligible}
    if differing_nodes := sorted(reported_nodes ^ latency.eligible_nodes):
        message = f"eligible in report.json contradicts the history for nodes {differing_nodes}"
        yield Violation("report-mismatch", None, entry["block_id"], message)
    reported_ms, expected_ms = (
        math.inf if value is None else value for value in (entry["t95_ms"], latency.t95_ms)
    )
    if not math.isclose(reported_ms, expected_ms, abs_tol=TIME_TOLERANCE_MS):
        message = f"report.json has t95_ms={reported_ms:.1f}, expected {expected_ms:.1f}"
        yield Violation("report-mismatch", None, entry["block_id"], message)


def check_report(history: History) -> Iterator[Violation]:
    """Compares report.json, if the directory has one.

    The eligible nodes, and therefore t95, depend on the links, which a run with discovery lacks.
    """
    with open_report(history) as report:
        if report is None:
            return
        entries = {entry["block_id"]: entry for entry in report["blocks"]}
        for latency in measure_latencies(history):
            block_id = latency.block.header.block_id
            if block_id not in entries:
                yield Violation("report-mismatch", None, block_id, "report.json omits the block")
            elif any(history.network.peers):
                yield from _compare_block(latency, entries[block_id])
        for block_id, entry in entries.items():
            if entry["t95_ms"] is not None and block_id not in history.blocks:
                yield Violation("report-mismatch", None, block_id, "the history omits the block")

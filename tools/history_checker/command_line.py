"""Arguments and output of check_history.py."""

import argparse
import json
import math
import sys
from dataclasses import asdict
from pathlib import Path

from .guarantees import GUARANTEES, ExitCode, Results, check_guarantees, get_exit_code
from .history import History, HistoryError, load_history
from .latency import measure_latencies
from .records import Event, Read
from .violation import Violation

# One defect can produce a violation per node and block. --json lists all of them.
MAX_PRINTED_VIOLATION_COUNT = 10


def _format_violation(violation: Violation) -> str:
    node = "" if violation.node is None else f" node={violation.node}"
    block = "" if violation.block_id is None else f" block={violation.block_id:.12}"
    text = f"{violation.rule}{node}{block}: {violation.message}"
    return text.encode("unicode_escape").decode()  # Recorded text may have control characters.


def _print_summary(history: History) -> None:
    run = history.run
    event_count = sum(len(node.get_records(Event)) for node in history.node_histories)
    read_count = sum(len(node.get_records(Read)) for node in history.node_histories)
    print(f"mode={run.mode!r} node_count={run.node_count} scale={run.scale:g} seed={run.seed}")
    print(f"events: {event_count}, reads: {read_count}, faults: {len(history.network.faults)}\n")
    print("block         height  producer  eligible    t95_ms  promise 5")
    for latency in measure_latencies(history):
        header = latency.block.header
        t95_text = "-" if latency.t95_ms is None else f"{latency.t95_ms:.1f}"
        print(
            f"{header.block_id:.12}{header.height:8}{latency.block.request.node:10}"
            f"{len(latency.eligible_nodes):10}{t95_text:>10}  "
            + ("applies" if latency.is_fault_free else "does not apply")
        )


def _print_text(history: History, results: Results) -> None:
    _print_summary(history)
    print("\nguarantee     violations")
    for guarantee in GUARANTEES:
        violations = results.get(guarantee, [])
        print(f"{guarantee.name:14}{len(violations) if guarantee in results else 'not checked'}")
        for violation in violations[:MAX_PRINTED_VIOLATION_COUNT]:
            print(f"  {_format_violation(violation)}")
        if len(violations) > MAX_PRINTED_VIOLATION_COUNT:
            print("  (--json lists the others)")


def _print_json(history: History, results: Results) -> None:
    blocks = [
        {
            "block_id": latency.block.header.block_id,
            "eligible_count": len(latency.eligible_nodes),
            "t95_ms": None if latency.t95_ms == math.inf else latency.t95_ms,
        }
        for latency in measure_latencies(history)
    ]
    violations = [
        {"guarantee": guarantee.name, **asdict(violation)}
        for guarantee in results
        for violation in results[guarantee]
    ]
    print(json.dumps({"blocks": blocks, "violations": violations}, indent=2))


def main(arguments: list[str]) -> int:
    parser = argparse.ArgumentParser(
        description="Checks a blockrelay-testnet run against the promises in docs/promises.md.",
        epilog="Exit status: 0 no violation; 1 a guarantee was violated; 2 the history is "
        "malformed, incomplete or contradicts report.json; 3 only promise 5 was missed.",
    )
    parser.add_argument("path", type=Path, help="the run's output directory or its history.jsonl")
    parser.add_argument("--json", action="store_true", help="print the results as JSON")
    options = parser.parse_args(arguments)
    path = options.path / "history.jsonl" if options.path.is_dir() else options.path
    try:
        history = load_history(path)
        results = check_guarantees(history)
    except HistoryError as error:
        print(f"error: {error}", file=sys.stderr)
        return ExitCode.RUN_FAILED
    print_results = _print_json if options.json else _print_text
    print_results(history, results)
    return get_exit_code(results)

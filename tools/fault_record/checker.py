"""Applies every rule to a record, and prints the violations."""

import re
from collections import Counter

from .decision_states import build_model
from .model import Model
from .record import Record
from .rules.blocks import check_publishes, check_reads
from .rules.decisions import check_tips
from .rules.events import check_events
from .rules.latency import check_latencies, print_latencies
from .rules.processes import check_processes
from .rules.requests import check_requests
from .rules.snapshots import check_snapshots

MAX_EXAMPLE_LENGTH = 1400


def check_record(record: Record) -> Model:
    model = build_model(record)
    check_tips(model)
    check_events(model)
    check_reads(model)
    check_publishes(model)
    check_requests(model)
    check_processes(model)
    check_snapshots(model)
    check_latencies(model)
    return model


def print_report(record: Record, example_count: int = 1) -> bool:
    """Returns whether record has a violation."""
    model = check_record(record)
    faults = Counter(entry["fault"] for entry in model.entries_by_kind["fault"])
    print(f"entry_count={len(record['records'])} block_count={len(record['blocks'])}")
    print(f"request_count={sum('method' in entry for entry in record['records'])}", end=" ")
    print(f"event_count={len(model.entries_by_kind['event'])}")
    print_latencies(model)
    print(f"fault_count={faults.total()} {dict(faults)}")
    print(f"rule_count={len(model.check_counts)} violated_rule_count={len(model.violations)}")
    for rule, violations in model.violations.items():
        print(f"VIOLATION {rule}: {len(violations)} of {model.check_counts[rule]}")
        for details in violations[:example_count]:
            text = re.sub(r"\b([0-9a-f]{8})[0-9a-f]{56,}", r"\1", str(details))
            print("   ", text[:MAX_EXAMPLE_LENGTH])
    return bool(model.violations)

"""Shows that each rule fails on a mutated record."""

import copy
import random

from .checker import check_record
from .model import Model
from .mutations import Mutate, Mutation, create_mutations
from .record import Entry, Record

# A mutation is applied to more entries until the rule's violation count rises.
SAMPLE_SIZES = (1, 10, 300)


def count_violations(record: Record, rule: str, entries: list[Entry], mutate: Mutate) -> int:
    replacements = {id(entry): copy.deepcopy(entry) for entry in entries}
    for entry in replacements.values():
        mutate(entry)
    mutated_entries = [replacements.get(id(entry), entry) for entry in record["records"]]
    return len(check_record({**record, "records": mutated_entries}).violations[rule])


def find_detected_size(baseline: Model, rule: str, mutation: Mutation) -> int | None:
    """Returns how many mutated entries make rule fail, or None."""
    entries, mutate = mutation
    if entries is None:
        entries = [
            subject
            for subject in baseline.subjects[rule]
            if isinstance(subject, dict) and "kind" in subject
        ]
    for size in sorted({min(size, len(entries)) for size in SAMPLE_SIZES} - {0}):
        violation_count = count_violations(
            baseline.record, rule, random.sample(entries, size), mutate
        )
        if violation_count > len(baseline.violations[rule]):
            return size
    return None


def run_mutation_test(record: Record, rule_prefixes: tuple[str, ...]) -> list[str]:
    """Returns the rules that have no mutation or do not detect it."""
    random.seed(0)
    baseline = check_record(record)
    mutations = create_mutations(baseline)
    for prefix in [] if rule_prefixes else list(mutations):
        if not any(rule.startswith(prefix) for rule in baseline.check_counts):
            print("not evaluated on this record:", prefix)
    failed_rules = []
    for rule in sorted({*baseline.check_counts, "block_damaged without a cause"}):
        if not rule.startswith(rule_prefixes or ""):
            continue
        if len(baseline.violations[rule]) == baseline.check_counts[rule] > 0:
            print("fails on every entry of the unchanged record:", rule)
            continue
        mutation = next((value for key, value in mutations.items() if rule.startswith(key)), None)
        if mutation and (size := find_detected_size(baseline, rule, mutation)):
            print(f"detected with mutation_count={size}:", rule, flush=True)
        else:
            print("NOT DETECTED:", rule, flush=True)
            failed_rules.append(rule)
    print(f"failed_rule_count={len(failed_rules)}")
    return failed_rules

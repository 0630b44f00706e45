"""The guarantees of docs/promises.md, the function that checks each, and the exit codes."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from enum import IntEnum

from .history import History
from .rules import (
    bans,
    blocks,
    delivery,
    drafts,
    event_log,
    harness,
    ledger,
    life_cycle,
    liveness,
    pool,
    pruned_events,
    publish,
    readiness,
)
from .violation import Violation


class ExitCode(IntEnum):
    """The same codes as blockrelay-testnet. The lowest non-zero code takes precedence."""

    SUCCESS = 0
    VIOLATION = 1
    RUN_FAILED = 2
    DEADLINE_MISSED = 3


@dataclass(frozen=True)
class Guarantee:
    name: str
    find_violations: Callable[[History], Iterator[Violation]]
    exit_code: ExitCode = ExitCode.VIOLATION
    needs_complete_history: bool = False


GUARANTEES = (
    Guarantee("promise 1", blocks.check_integrity),
    Guarantee("promise 2", blocks.check_durability),
    Guarantee("promise 3", delivery.check_delivery),
    Guarantee("promise 4", liveness.check_propagation, needs_complete_history=True),
    Guarantee(
        "promise 5", liveness.check_deadline, ExitCode.DEADLINE_MISSED, needs_complete_history=True
    ),
    Guarantee("event log", event_log.check_event_logs),
    Guarantee("reads", blocks.check_read_errors),
    Guarantee("publish", publish.check_publications),
    Guarantee("readiness", readiness.check_readiness),
    Guarantee("tip", delivery.check_tips),
    Guarantee("pruning", life_cycle.check_pruning),
    Guarantee("pruned events", pruned_events.check_pruned_events),
    Guarantee("decisions", ledger.check_decisions),
    Guarantee("checkpoint", life_cycle.check_checkpoints),
    Guarantee("producer set", life_cycle.check_producer_sets),
    Guarantee("pool", pool.check_pools),
    Guarantee("drafts", drafts.check_drafts),
    Guarantee("bans", bans.check_bans, needs_complete_history=True),
    Guarantee("history", harness.check_completeness, ExitCode.RUN_FAILED),
    Guarantee("report", harness.check_report, ExitCode.RUN_FAILED, needs_complete_history=True),
)

Results = dict[Guarantee, list[Violation]]


def check_guarantees(history: History) -> Results:
    """Omits the guarantees that an interrupted run cannot decide."""
    return {
        guarantee: list(guarantee.find_violations(history))
        for guarantee in GUARANTEES
        if history.is_complete or not guarantee.needs_complete_history
    }


def get_exit_code(results: Results) -> ExitCode:
    exit_codes = (guarantee.exit_code for guarantee, violations in results.items() if violations)
    return min(exit_codes, default=ExitCode.SUCCESS)

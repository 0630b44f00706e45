"""Rules for the start, the exit and the command-line limits of a process."""

from ..model import Model
from ..record import Entry

DELETION_SUFFIXES = dict(
    index_restore=" in an index restore", reset_read_error=" after a read error"
)


def check_processes(model: Model) -> None:
    for entry in model.entries_by_kind["start"]:
        model.check_rule("start fails", entry["is_started"], entry)
        model.check_counts["process exits unexpectedly"] += 1
    for entry in model.entries_by_kind["exit"]:
        model.check_rule("process exits unexpectedly", False, entry, model.list_faults(entry))
    for entry in model.entries_by_kind["shutdown"]:
        is_correct = entry["exit_code"] == 0 and entry["end"] - entry["start"] < 6
        model.check_rule("shutdown fails or is slow", is_correct, entry)
    for entry in model.entries_by_kind["second_process"]:
        model.check_rule("locked directory is opened", entry["exit_code"] == 1, entry)
    for entry in model.entries_by_kind["files"]:
        check_files_after_start(model, entry)
    for entry in model.entries_by_kind["disk_rate"]:
        check_disk_rate(model, entry)


def check_files_after_start(model: Model, entry: Entry) -> None:
    generation = entry["generation"] - (entry["cause"] == "reset_read_error")
    states = model.list_states({**entry, "generation": generation}, entry["start"] - 1)
    checkpoint_height = max(model.chain.get_height(state["checkpoint_id"]) for state in states)
    lost_ids = [
        block_id
        for block_id in set(entry["previous_ids"]) - set(entry["block_ids"])
        if not model.was_damaged(entry, block_id)
        and not model.may_be_deleted(block_id, *states)
        and model.chain.get_height(block_id) > checkpoint_height
    ]
    rule = "start deletes a block" + DELETION_SUFFIXES.get(entry["cause"], "")
    model.check_rule(
        rule, not lost_ids, {**entry, "previous_ids": None, "block_ids": None}, lost_ids
    )


def check_disk_rate(model: Model, entry: Entry) -> None:
    is_limited = entry["burst_count"] - 1 <= entry["held_count"] < entry["block_count"]
    has_warning = any(
        "max_producer_bytes_per_s" in warning["message"] for warning in entry["warnings"]
    )
    model.check_rule("burst limit or its warning is wrong", is_limited and has_warning, entry)
    is_complete = entry["sponsored_count"] == entry["block_count"]
    model.check_rule("blocks stay delayed after another producer extends them", is_complete, entry)

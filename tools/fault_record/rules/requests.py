"""Rules for every response, and for drafts, the pool and readiness."""

import re
from collections import Counter
from functools import cache
from pathlib import Path
from typing import Any

import jsonschema  # type: ignore[import]
import yaml  # type: ignore[import]

from ..model import Model
from ..record import RESOURCE_FAULTS, Entry, get_error_code

OPENAPI_PATH = Path(__file__).resolve().parents[3] / "docs/openapi.yaml"
# For each method, path and status. Validation is slow.
MAX_VALIDATION_COUNT = 30


@cache
def load_specification() -> Any:
    return yaml.safe_load(OPENAPI_PATH.read_text())


@cache
def create_validator(method: str, path: str, status: int) -> Any:
    specification = load_specification()
    responses = specification["paths"][path][method.lower()]["responses"]
    response = responses.get(str(status)) or responses["default"]
    if "$ref" in response:
        response = specification["components"]["responses"][response["$ref"].split("/")[-1]]
    schema = response["content"].get("application/json", {}).get("schema", {})
    return jsonschema.Draft202012Validator({**schema, "components": specification["components"]})


def check_requests(model: Model) -> None:
    requests = [entry for entry in model.record["records"] if "method" in entry]
    for entry in requests:
        model.check_rule(
            "request has no response for 90 s", entry["end"] - entry["start"] < 89, entry
        )
    responses = [entry for entry in requests if entry["status"]]
    check_schemas(model, [entry for entry in responses if "is_previous_version" not in entry])
    check_restarts(model, responses)
    check_handles(model, responses)
    for entry in responses:
        check_failure(model, entry)
        check_reply(model, entry)


def check_schemas(model: Model, responses: list[Entry]) -> None:
    counts: Counter[tuple[str, str, int]] = Counter()
    for entry in responses:
        parameter = "{draft_id}" if "drafts" in entry["path"] else "{block_id}"
        key = (entry["method"], re.sub("[0-9a-f]{64}", parameter, entry["path"]), entry["status"])
        counts[key] += 1
        if counts[key] <= MAX_VALIDATION_COUNT:
            is_valid = create_validator(*key).is_valid(entry["reply"])
            model.check_rule("response violates the OpenAPI schema", is_valid, entry)


def check_restarts(model: Model, responses: list[Entry]) -> None:
    """A draft and a pool_epoch each belong to one process."""
    draft_processes: dict[str, int | None] = {}
    epoch_processes: dict[str, int] = {}
    for entry in responses:
        status, reply, process_index = entry["status"], entry["reply"], entry["process_index"]
        if entry["kind"] == "draft" and status == 201:
            draft_processes[reply["draft_id"]] = process_index
        if process_index is None:
            continue
        if (
            entry["kind"] == "abandon"
            and status < 500
            and draft_processes.get(entry["draft_id"]) not in (None, process_index)
        ):
            model.check_rule("draft survives a restart", status == 404, entry)
        if "pool_epoch" in reply:
            first_index = epoch_processes.setdefault(reply["pool_epoch"], process_index)
            model.check_rule("pool_epoch survives a restart", first_index == process_index, entry)


def check_handles(model: Model, responses: list[Entry]) -> None:
    """Applies to the requests that name a pool_epoch."""
    epoch_processes = {
        entry["reply"]["pool_epoch"]: entry["process_index"]
        for entry in responses
        if "pool_epoch" in entry["reply"] and entry["process_index"] is not None
    }
    for entry in responses:
        code, is_success = get_error_code(entry), entry["status"] < 300
        process_index = epoch_processes.get(entry.get("pool_epoch"))
        if process_index and entry["process_index"] and (is_success or code == "stale_pool_epoch"):
            is_current = process_index == entry["process_index"]
            model.check_rule("response contradicts the pool_epoch", is_current == is_success, entry)
        if entry.get("removed_handles") is not None and (is_success or code == "unknown_handle"):
            unknown_handles = [] if is_success else entry["reply"]["error"]["handles"]
            is_correct = set(map(int, unknown_handles)) == set(entry["removed_handles"])
            model.check_rule("unknown handles differ from the removed ones", is_correct, entry)


def check_failure(model: Model, entry: Entry) -> None:
    status, kind, code = entry["status"], entry["kind"], get_error_code(entry)
    is_failure = status == 500 or code == "storage_failure"
    if is_failure:
        faults = model.list_faults(entry, margin_s=3)
        # A rejection or prune during a failed save makes its publish call fail.
        has_cause = faults & (RESOURCE_FAULTS | {"terminate"}) or (
            kind == "publish"
            and status == 503
            and model.may_be_deleted(entry["block_id"], *model.list_states(entry))
        )
        model.check_rule("500 or storage_failure without a fault", has_cause, entry, faults)
    if (
        kind in ("read", "decision")
        and entry.get("action") in (None, "head", "reject", "prune")
        and model.list_faults(entry, margin_s=3) == {"full_disk"}
    ):
        model.check_rule("request fails on a full disk", not is_failure, entry)
    if kind in ("pool", "publish"):
        model.check_rule("write depends on readiness", code != "catching_up", entry)


def check_reply(model: Model, entry: Entry) -> None:
    status, reply, kind = entry["status"], entry["reply"], entry["kind"]
    if kind == "invalid" and status < 500:
        model.check_rule(
            f"invalid request is accepted: {entry['defect']}", status in entry["statuses"], entry
        )
    elif kind == "readiness":
        model.check_rule(f"ready during {entry['condition']}", status == 503, entry)
    elif kind == "append" and status == 200:
        is_correct = reply["transaction_count"] == entry["expected_count"]
        model.check_rule("draft has a wrong transaction_count", is_correct, entry)
    elif kind == "pool" and status == 200:
        if entry.get("first_reply", {}).get("pool_epoch") == reply["pool_epoch"]:
            model.check_rule("transaction has left the pool", reply["duplicate_count"] == 1, entry)
    elif kind == "status" and status == 200:
        can_save = all(warning["kind"] != "storage_failure" for warning in reply["warnings"])
        is_correct = not reply["ready"] or (reply["peer_count"] > 0 and can_save)
        model.check_rule("ready without peers or saves", is_correct, entry)
        is_within_limit = reply["pool_bytes"] <= model.record["pool_bytes"]
        model.check_rule("pool exceeds max_pool_bytes", is_within_limit, entry)

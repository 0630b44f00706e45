"""The record of everything that the nodes confirmed: one JSON object per line."""

import json
import os
import threading
from collections import defaultdict
from pathlib import Path
from typing import Any

from blockrelay_client import Event, Producer
from local_node import CheckError


class Record:
    """The attributes describe the file as it was at construction. append_entry is thread-safe."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.public_key = ""
        self.publish_counts: list[int] = []  # One for each load.
        self.load_error = ""  # Why the latest load ended, unless it was killed.
        self.signatures: defaultdict[str, dict[str, str]] = defaultdict(dict)  # By node, block ID.
        self.events: defaultdict[str, list[Event]] = defaultdict(list)  # By node.
        self.heights: dict[str, int] = {}  # Of the ledger's node, by status field.
        self.rejected_ids: list[str] = []
        self.producers: list[Producer] = []  # Of the ledger's node.
        # Whether each node that the latest `migrate` started had opened its API.
        self.migrated_nodes: dict[str, bool] = {}
        self._lock = threading.Lock()
        *lines, partial_line = (path.read_bytes() if path.exists() else b"").split(b"\n")
        if partial_line:  # The writer was killed inside a write.
            os.truncate(path, path.stat().st_size - len(partial_line))
        for line_number, line in enumerate(lines, start=1):
            try:
                self._apply_entry(json.loads(line))
            except (ValueError, LookupError, TypeError) as error:
                raise CheckError(f"{path}:{line_number}: {error!r}") from error

    def append_entry(self, entry_type: str, **fields: object) -> None:
        with self._lock, self.path.open("a") as file:
            file.write(json.dumps({"type": entry_type, **fields}) + "\n")

    def _apply_entry(self, entry: dict[str, Any]) -> None:
        match entry["type"]:
            case "load_start":
                self.public_key = entry["public_key"]
                self.publish_counts.append(0)
                self.load_error = ""
            case "load_end":
                self.load_error = entry["error"]
            case "publish":
                self.signatures[entry["node"]][entry["block_id"]] = entry["signature"]
                self.publish_counts[-1] += 1
            case "event":
                self.events[entry["node"]].append(Event(**entry["event"]))
            case "heights":
                self.heights |= entry["heights"]
            case "rejection":
                self.rejected_ids += entry["block_ids"]
            case "producers":
                self.producers = entry["producers"]
            case "migration_start":
                self.migrated_nodes = {}
            case "migration_progress":
                self.migrated_nodes[entry["node"]] = entry["is_serving"]
            case entry_type:
                raise ValueError(f"type={entry_type!r} is unknown")

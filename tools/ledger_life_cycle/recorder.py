"""Writes the history that docs/history.md describes."""

import itertools
import json
import threading
import time
from pathlib import Path
from typing import Any


class Recorder:
    """Any thread may add records."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.path = directory / "history.jsonl"
        self.identifiers = itertools.count()
        self._start_time = time.monotonic()
        self._lock = threading.Lock()
        self._file = self.path.open("w", buffering=1)

    def close(self) -> None:
        self._file.close()

    def get_time_ms(self) -> float:
        return (time.monotonic() - self._start_time) * 1000

    def add_record(self, record_type: str, **fields: Any) -> None:
        with self._lock:
            record = fields | {"type": record_type, "time_ms": self.get_time_ms()}
            self._file.write(json.dumps(record) + "\n")

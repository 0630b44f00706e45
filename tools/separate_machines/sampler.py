"""The kernel's counters of what a node and its machine have been doing."""

import contextlib
import os
import re
from pathlib import Path

Sample = dict[str, float]


class ResourceSampler:
    def __init__(self, process_id: int, interface: str) -> None:
        self._task_directory = Path(f"/proc/{process_id}/task")
        self._interface = interface
        # Keeps the last values of the threads that have ended.
        self._thread_times_ns: dict[str, list[int]] = {}

    def read_sample(self) -> Sample:
        """Every value only grows. runnable_s is the threads' time waiting for a core."""
        for task in self._task_directory.iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = (task / "schedstat").read_text().split()
                self._thread_times_ns[task.name] = [int(fields[0]), int(fields[1])]
        running_ns, runnable_ns = map(sum, zip(*self._thread_times_ns.values(), strict=True))
        traffic = re.split(rf"\b{re.escape(self._interface)}:", Path("/proc/net/dev").read_text())[
            1
        ].split()
        disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
        stat = self._task_directory.with_name("stat").read_text().rpartition(")")[2].split()
        return {
            "page_fault_count": int(stat[7]),
            "kernel_s": int(stat[12]) / os.sysconf("SC_CLK_TCK"),
            "running_s": running_ns / 1e9,
            "runnable_s": runnable_ns / 1e9,
            "received_bytes": int(traffic[0]),
            "sent_bytes": int(traffic[8]),
            **{f"disk {fields[2]}": int(fields[12]) / 1e3 for fields in disks if fields[7] != "0"},
        }

"""An operator's machine on a part of this host: its cores, its busy ledger and its disk."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path


def make_affinity_prefix(cores: Sequence[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def make_slow_disk_prefix(directory: Path, mb_per_s: float) -> list[str]:
    """Compiles the library into directory."""
    library = directory / "slow_disk.so"
    if not library.exists():
        source = Path(__file__).with_name("slow_disk.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    return ["env", f"LD_PRELOAD={library}", f"SLOW_DISK_MB_PER_S={mb_per_s}"]


@contextlib.contextmanager
def occupy_core(core: int) -> Iterator[None]:
    """Runs a busy process in the nodes' scheduler group."""
    command = [*make_affinity_prefix([core]), sys.executable, "-c", "while True: pass"]
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


@contextlib.contextmanager
def restrict_affinity(cores: Sequence[int]) -> Iterator[None]:
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)

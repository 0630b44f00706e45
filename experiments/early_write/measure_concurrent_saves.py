"""Times the disk work after the last symbol when many nodes save 5 MB on one disk at once.

Usage: measure_concurrent_saves.py DIRECTORY WRITER_COUNT. journal/early-write.md has the results.
"""

import mmap
import os
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

BLOCK_BYTES = 5 << 20
KNOWN_BYTES = 170 * 16384
COMMIT_BYTES = 11 * 4120
REPETITION_COUNT = 3


@dataclass(frozen=True)
class Design:
    early_bytes: int = 0
    syncs_early: bool = False
    has_zeroed_log: bool = False


def save_block(root: str, design: Design, buffer: memoryview, barrier: threading.Barrier) -> float:
    """Returns the seconds from the barrier to the end of the commit."""
    directory = Path(tempfile.mkdtemp(dir=root))
    log = os.open(directory / "log", os.O_WRONLY | os.O_CREAT)
    os.posix_fallocate(log, 0, 2 * COMMIT_BYTES)
    if design.has_zeroed_log:
        os.pwrite(log, bytes(2 * COMMIT_BYTES), 0)
    block = os.open(directory / "incoming", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    os.fsync(log)
    barrier.wait()
    os.pwrite(block, buffer[: design.early_bytes], 0)
    if design.syncs_early:
        os.fdatasync(block)
    barrier.wait()
    start_time = time.perf_counter()
    os.pwrite(block, buffer[design.early_bytes :], design.early_bytes)
    os.fdatasync(block)
    os.rename(directory / "incoming", directory / "block")
    os.pwrite(log, buffer[:COMMIT_BYTES], 0)
    os.fdatasync(log)
    duration_s = time.perf_counter() - start_time
    os.close(block)
    os.close(log)
    return duration_s


def measure_t95_ms(parent: str, writer_count: int, design: Design, buffer: memoryview) -> int:
    barrier = threading.Barrier(writer_count, timeout=120)
    with tempfile.TemporaryDirectory(dir=parent) as root, ThreadPoolExecutor(writer_count) as pool:
        saves = [
            pool.submit(save_block, root, design, buffer, barrier) for _ in range(writer_count)
        ]
        durations_s = sorted(save.result() for save in saves)
    return round(1e3 * durations_s[writer_count * 95 // 100])


def main() -> None:
    buffer = mmap.mmap(-1, BLOCK_BYTES, mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer.write(os.urandom(BLOCK_BYTES))
    results: dict[Design, list[int]] = {
        Design(): [],
        Design(KNOWN_BYTES): [],
        Design(KNOWN_BYTES, syncs_early=True): [],
        Design(KNOWN_BYTES, syncs_early=True, has_zeroed_log=True): [],
    }
    for _ in range(REPETITION_COUNT):
        for design, values in results.items():
            values.append(measure_t95_ms(sys.argv[1], int(sys.argv[2]), design, memoryview(buffer)))
    for design, values in results.items():
        print(f"{design}: t95_ms={values}")


if __name__ == "__main__":
    main()

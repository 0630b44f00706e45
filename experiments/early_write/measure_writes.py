"""Times the disk work that follows the last symbol, for each way to write a 32 MB block.

Usage: measure_writes.py DIRECTORY. journal/block-cpu.md has the results.
"""

import itertools
import mmap
import os
import random
import statistics
import sys
import tempfile
import time

PAGE_BYTES = 4096
PAGE_COUNT = 7960
TRANSACTION_BYTES = 217
MISS_RATE = 0.05
REPETITION_COUNT = 9


def list_incomplete_pages(generator: random.Random) -> list[range]:
    is_incomplete = [False] * PAGE_COUNT
    for end in range(TRANSACTION_BYTES, PAGE_COUNT * PAGE_BYTES, TRANSACTION_BYTES):
        if generator.random() < MISS_RATE:
            is_incomplete[(end - TRANSACTION_BYTES) // PAGE_BYTES] = True
            is_incomplete[end // PAGE_BYTES] = True
    groups = itertools.groupby(range(PAGE_COUNT), is_incomplete.__getitem__)
    runs = [list(pages) for key, pages in groups if key]
    return [range(run[0], run[-1] + 1) for run in runs]


def write_pages(descriptor: int, buffer: memoryview, runs: list[range]) -> None:
    for run in runs:
        offset = run.start * PAGE_BYTES
        os.pwrite(descriptor, buffer[offset : run.stop * PAGE_BYTES], offset)
    os.fdatasync(descriptor)


def main() -> None:
    generator = random.Random(1)
    whole_list = range(PAGE_COUNT)
    appendix = range(PAGE_COUNT, int(PAGE_COUNT * (1 + MISS_RATE)))
    buffer = mmap.mmap(-1, appendix.stop * PAGE_BYTES, mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer.write(generator.randbytes(len(buffer)))
    designs: dict[str, tuple[list[range], list[range]]] = {
        "whole list afterwards": ([], [whole_list]),
        "early write, rewrite incomplete pages": ([whole_list], list_incomplete_pages(generator)),
        "early write, append recovered bytes": ([whole_list], [appendix]),
    }
    durations_ms: dict[str, list[float]] = {name: [] for name in designs}
    for _, name in itertools.product(range(REPETITION_COUNT), designs):
        early_runs, late_runs = designs[name]
        with tempfile.NamedTemporaryFile(dir=sys.argv[1]) as file:
            descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
            write_pages(descriptor, memoryview(buffer), early_runs)
            start_time = time.perf_counter()
            write_pages(descriptor, memoryview(buffer), late_runs)
            durations_ms[name].append(1e3 * (time.perf_counter() - start_time))
            os.close(descriptor)
    for name, values in durations_ms.items():
        print(f"{name}: {statistics.median(values):.1f} ms ({min(values):.1f}-{max(values):.1f})")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures the path of one large block through producer, receiver and leaf on loopback.

Each node has two cores of the affinity mask, and the ledger's upload shares the producer's. The
leaf only makes the receiver forward. Prints the median and the range of each figure for each
program. Times are ms from the start of the publish request, and memory excludes pool_bytes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))

from pair_benchmark.command_line import main  # noqa: E402

if __name__ == "__main__":
    main(description=__doc__)

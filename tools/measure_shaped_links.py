#!/usr/bin/env python3
"""Compares one node per machine, behind Linux token buckets, with a simulation of that network.
Run `prepare` once, copy its directory to each machine, start `run` there as root, and pass the
results to `report`. The network between the machines supplies the delay, jitter and loss."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))

from shaped_links.command_line import main  # noqa: E402

if __name__ == "__main__":
    main(__doc__)

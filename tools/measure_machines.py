#!/usr/bin/env python3
"""Measures where a block's time goes with one node on each machine, and no emulator.
Run `prepare` once, copy its directory to each machine, start `run` on all of them as root, and pass
the results to `report`. The machines' network and disks supply the rates, delays and losses."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))

from separate_machines.command_line import main  # noqa: E402

if __name__ == "__main__":
    main(__doc__)

#!/usr/bin/env python3
"""Checks that confirmed blocks and events survive a power loss. Start `load`, cut the power of
--data-directory's disk while it runs, then run `check`. Repeat on the same directories.
For an upgrade: `load` with the earlier release, `copy`, then cut the power during `migrate`, and
run `check`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))

from power_loss.command_line import main  # noqa: E402

if __name__ == "__main__":
    main(description=__doc__)

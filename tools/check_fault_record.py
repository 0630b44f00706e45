#!/usr/bin/python3
"""Records clients' requests to node processes under random faults, and checks the record
against the promises. Exit status: 0 on success, 1 for a violation or an undetected mutation,
2 for a failed run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))

from fault_record.command_line import main  # noqa: E402

if __name__ == "__main__":
    main(description=__doc__)

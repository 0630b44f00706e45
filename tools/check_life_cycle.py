#!/usr/bin/python3
"""Checks a ledger's life cycle on real relays; see docs/fault-tests.md."""

import sys

from ledger_life_cycle.command_line import main

if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))

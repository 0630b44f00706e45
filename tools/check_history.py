#!/usr/bin/python3
"""Checks a testnet run's history.jsonl against the promises in docs/promises.md."""

import sys

from history_checker.command_line import main

if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))

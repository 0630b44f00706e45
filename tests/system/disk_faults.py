"""Faults of a stopped node's data directory."""

import shutil


def wipe_storage(node):
    """Deletes the blocks and the event log, and keeps the keys and the configuration."""
    shutil.rmtree(node.directory / "blocks")
    for path in node.directory.glob("index.sqlite*"):
        path.unlink()

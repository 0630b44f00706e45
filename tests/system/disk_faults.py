"""Faults of a stopped node's data directory."""

import shutil


def wipe_storage(node):
    """Deletes the blocks and the event log, and keeps the keys and the configuration."""
    shutil.rmtree(node.directory / "blocks")
    delete_index(node)


def delete_index(node):
    for path in node.directory.glob("index.sqlite*"):
        path.unlink()


def back_up_index(node):
    """Returns the argument of restore_index."""
    return {path: path.read_bytes() for path in node.directory.glob("index.sqlite*")}


def restore_index(node, backup):
    delete_index(node)
    for path, contents in backup.items():
        path.write_bytes(contents)

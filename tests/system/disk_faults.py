"""Faults of a stopped node's data directory."""

import contextlib
import shutil
import signal
import sqlite3

from node_process import REPOSITORY, run_program


def wipe_storage(node):
    """Deletes the blocks and the event log, and keeps the keys and the configuration."""
    shutil.rmtree(node.directory / "blocks")
    delete_index(node)


def install_fixture(node, format_version):
    """Stops the node, and replaces its storage with that of an earlier release."""
    node.stop()
    wipe_storage(node)
    fixture_directory = REPOSITORY / f"tests/storage/format-{format_version}/data"
    shutil.copytree(fixture_directory, node.directory, dirs_exist_ok=True)


@contextlib.contextmanager
def edit_index(directory):
    with contextlib.closing(sqlite3.connect(directory / "index.sqlite")) as index, index:
        yield index


def reset_decisions(node):
    """Keeps only the block files and the producers."""
    run_program("wipe", "--keep-blocks", "--data-dir", node.directory)


def recover_storage(node):
    run_program("recover", "--data-dir", node.directory)


def get_commit_log(node):
    (path,) = node.directory.glob("blocks/*.commits")
    return path


def get_start_error(node, directory=None):
    addresses = ["--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0"]
    options = ["--data-dir", directory or node.directory, "--chain", node.options["chain"]]
    return run_program("run", *options, *addresses, expected_status=1).stderr.decode()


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


def back_up_running_node(node):
    node.stop()
    backup = back_up_index(node)
    node.start()
    return backup


def restart_with_index(node, backup):
    node.stop(signal.SIGKILL)
    restore_index(node, backup)
    node.start()

"""Upgrades many copies of an earlier release's nodes, so that one power loss hits every step."""

import contextlib
import os
import shutil
import sqlite3
import tempfile
import time
from collections import Counter
from pathlib import Path

from local_node import CheckError, LocalNode

from .check import check_nodes
from .cluster import LEDGER_NODE_NAME, NODE_NAMES, Cluster
from .record import Record

FORMAT_VERSION = 5
FORMER_STATE = "former format"
COMPLETE_STATE = "complete"


def _list_copies(cluster: Cluster) -> list[Cluster]:
    directories = sorted(cluster.directory.glob("copy-*"))
    if not directories:
        raise CheckError(f"{cluster.directory} has no copies; run `copy` first")
    return [cluster.replace_directory(directory) for directory in directories]


def _list_nodes(cluster: Cluster) -> list[tuple[Cluster, str, str]]:
    """Returns each node's copy, name and label, in the order of their starts."""
    return [
        (copy, name, f"{copy.directory.name}/{name}")
        for copy in _list_copies(cluster)
        for name in (LEDGER_NODE_NAME, *NODE_NAMES)
    ]


def _copy_file(source: str, target: str) -> None:
    """No node changes a block file, so the copies share them."""
    if source.endswith(".block"):
        os.link(source, target)
    else:
        shutil.copy(source, target)


def copy_nodes(cluster: Cluster, copy_count: int) -> None:
    """Replaces any earlier copies. The originals keep their format, so they serve each round."""
    for directory in cluster.directory.glob("copy-*"):
        shutil.rmtree(directory)
    for index in range(copy_count):
        shutil.copytree(
            cluster.directory,
            cluster.directory / f"copy-{index:03}",
            ignore=lambda _, entries: [entry for entry in entries if entry.startswith("copy-")],
            copy_function=_copy_file,
        )
    os.sync()


def run_migration(cluster: Cluster, record: Record, interval_s: float) -> None:
    """Starts one node per interval_s. Never returns: the process is killed, or the run fails."""
    nodes = _list_nodes(cluster)
    record.append_entry("migration_start")
    print(f"upgrading; cut the power within {len(nodes) * interval_s:g} s", flush=True)
    starting_nodes: dict[str, LocalNode] = {}
    with contextlib.ExitStack() as cleanup:
        for copy, name, label in nodes:
            record.append_entry("migration_progress", node=label, is_serving=False)
            launch = copy.launch_node(name, record.public_key, "--no-discovery")
            starting_nodes[label] = cleanup.enter_context(launch)
            time.sleep(interval_s)
            for started_label in [
                key for key, node in starting_nodes.items() if node.has_started()
            ]:
                record.append_entry("migration_progress", node=started_label, is_serving=True)
                del starting_nodes[started_label]
        time.sleep(cluster.timeout_s)
    raise CheckError(f"no power loss within timeout_s={cluster.timeout_s:g} of the last start")


def read_migration_state(directory: Path) -> str:
    """Reads a copy of the index, because SQLite would recover the original."""
    with tempfile.TemporaryDirectory() as scratch_directory:
        for path in directory.glob("index.sqlite*"):
            shutil.copy(path, scratch_directory)
        with contextlib.closing(sqlite3.connect(f"{scratch_directory}/index.sqlite")) as index:

            def read_integer(statement: str) -> int:
                return int(index.execute(statement).fetchone()[0])

            if read_integer("PRAGMA user_version") < FORMAT_VERSION:
                has_snapshot = (directory / "blocks/commits.new").exists()
                return "writing the snapshot" if has_snapshot else FORMER_STATE
            if not any(directory.glob("blocks/*.commits")):
                return "index upgraded, no commit log"
            if read_integer("SELECT commit_id FROM last_commit") == 0:
                return "commit log installed, index not linked to it"
            if read_integer("SELECT count(*) FROM records WHERE name = 'adopts_files'") == 0:
                return COMPLETE_STATE
    has_former_files = any(directory.glob("blocks/*.undo"))
    return "adopting block files" if has_former_files else "former files removed"


def check_migration(cluster: Cluster, record: Record) -> None:
    state_counts: Counter[str] = Counter()
    started_copies = {}
    for copy, name, label in _list_nodes(cluster):
        if label not in record.migrated_nodes:
            continue
        had_opened_api = record.migrated_nodes[label]
        state = COMPLETE_STATE if had_opened_api else read_migration_state(copy.directory / name)
        print(f"{label}: {state}")
        state_counts[state] += 1
        started_copies[copy.directory] = copy
    print(f"states of the started nodes: {dict(state_counts)}", flush=True)
    for copy in started_copies.values():
        print(f"checking {copy.directory.name}", flush=True)
        check_nodes(copy, record)
    if set(state_counts) <= {FORMER_STATE, COMPLETE_STATE}:
        raise CheckError("nothing was lost, but the power loss interrupted no upgrade")

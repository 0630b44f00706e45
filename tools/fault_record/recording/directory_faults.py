"""Faults that stop a node, change its data directory or its checkpoint, and start it."""

import os
import random
import shutil
import time

from .cluster import Cluster
from .decisions import execute_decision
from .network import list_drop_rules
from .node import CHAIN_ID, Node


def change_directory(cluster: Cluster, node: Node, kind: str) -> None:
    with node.decision_lock:
        if kind in ("restore", "index_restore") and not node.backup_directory.exists():
            kind = "backup"
        checkpoint_id = cluster.finalized_ids[-1]
        if kind == "checkpoint" and not is_on_head_chain(cluster, node, checkpoint_id):
            kind = "kill"
        cluster.stop_node(node, is_graceful=random.random() < 0.3)
        previous_ids, start = node.list_block_files(), time.monotonic()
        if kind == "backup":
            shutil.rmtree(node.backup_directory, ignore_errors=True)
            shutil.copytree(node.directory, node.backup_directory)
            cluster.add_entry("backup", node)
        elif kind == "damage":
            damage_blocks(cluster, node)
        elif kind in ("index_restore", "index_rebuild"):
            replace_index(node, kind)
        elif kind == "log_loss":
            next(node.directory.glob("blocks/*.commits")).unlink()
            node.run_program("recover", "--data-dir", node.directory)
        elif kind not in ("checkpoint", "kill"):
            replace_event_log(cluster, node, kind)
        if node.uses_checkpoints and kind in ("checkpoint", "wipe"):
            raise_checkpoint(cluster, node, checkpoint_id)
        keeps_files = kind not in ("wipe", "restore")
        if keeps_files:  # Without peers, the node cannot refetch a block that its start deletes.
            cluster.router.set_rules(node.name, list_drop_rules(node.name))
        if kind == "reset_read_error" and previous_ids:
            start_with_read_error(node, random.choice(previous_ids))
        cluster.start_node(node, kind)
        if keeps_files:
            cluster.add_entry(
                "files",
                node,
                start=start,
                cause=kind,
                previous_ids=previous_ids,
                block_ids=node.list_block_files(),
            )
            cluster.router.set_rules(node.name, [])
        for block_id in random.sample(cluster.published_ids, min(12, len(cluster.published_ids))):
            cluster.read_block(node, block_id)
        cluster.read_producers(node)
        finalize_checkpoint(cluster, node, kind)


def damage_blocks(cluster: Cluster, node: Node) -> None:
    """Deletes, corrupts or truncates up to three files that the archive also has."""
    archive_ids = {block_id for _, block_id in cluster.archive.deliveries}
    candidates = sorted(archive_ids.intersection(node.list_block_files()))
    for block_id in random.sample(candidates, min(3, len(candidates))):
        cluster.add_entry("damage", node, block_id=block_id)
        path = node.get_block_path(block_id)
        data = bytearray(path.read_bytes())
        data[random.randrange(len(data))] ^= 1
        if contents := random.choice([None, data, data[: len(data) // 2]]):
            path.write_bytes(contents)
        else:
            path.unlink()


def replace_index(node: Node, kind: str) -> None:
    for path in node.directory.glob("index.sqlite*"):
        path.unlink()
    if kind == "index_restore":
        for path in node.backup_directory.glob("index.sqlite*"):
            shutil.copy(path, node.directory)


def replace_event_log(cluster: Cluster, node: Node, kind: str) -> None:
    node.generation += 1
    cluster.add_entry("generation", node, cause=kind)
    if kind == "restore":
        replace_index(node, kind)
        shutil.rmtree(node.directory / "blocks")
        shutil.copytree(node.backup_directory, node.directory, dirs_exist_ok=True)
    else:
        options = [] if kind == "wipe" else ["--keep-blocks"]
        node.run_program("wipe", "--data-dir", node.directory, *options)
    node.rejected_ids = set(node.all_rejected_ids) if kind == "restore" else set()


def start_with_read_error(node: Node, block_id: str) -> None:
    """Runs one start in which the first read of the block's file fails."""
    strace = [
        "strace",
        "-D",
        "-f",
        "-qq",
        "-o",
        os.devnull,
        "-P",
        str(node.get_block_path(block_id)),
    ]
    node.start_process(*strace, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO:when=1")
    node.kill_process()


def is_on_head_chain(cluster: Cluster, node: Node, block_id: str) -> bool:
    """A start refuses a checkpoint on another branch than the head."""
    if "head_id" not in (status := node.get_status()):
        return False
    head_id = status["head_id"]
    has_ancestor = cluster.chain.has_ancestor
    return not head_id or has_ancestor(block_id, head_id) or has_ancestor(head_id, block_id)


def raise_checkpoint(cluster: Cluster, node: Node, block_id: str) -> None:
    if block_id == CHAIN_ID or node.rejected_ids & cluster.chain.get_ancestors(block_id):
        return
    node.checkpoint_id = block_id
    node.options = [option for option in node.options if not option.startswith("--checkpoint=")]
    node.options.append(f"--checkpoint={cluster.chain.get_height(block_id)}:{block_id}")
    cluster.add_entry("checkpoint", node, block_id=block_id)


def finalize_checkpoint(cluster: Cluster, node: Node, kind: str) -> None:
    """Sets the head, which the checker does not know after a new checkpoint."""
    if not (block_id := node.checkpoint_id):
        return
    status = node.get_status()
    if kind == "checkpoint" or status.get("finalized_height", 0) < cluster.chain.get_height(
        block_id
    ):
        if block_id != cluster.finalized_ids[-1]:
            block_id = status.get("finalized_id") or block_id
        execute_decision(cluster, node, "head", {"head_id": block_id, "finalized_id": block_id})

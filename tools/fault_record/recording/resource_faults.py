"""Faults that fail a running node's system calls, or exhaust its disk or memory."""

import contextlib
import os
import random
import resource
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from ..record import get_error_code
from .cluster import Cluster
from .directory_faults import change_directory
from .node import Node, poll_until
from .publishing import create_block, publish_block

TMPFS_SIZE = "1500m"
# Each value is (system_calls, path pattern relative to the data directory or None for every path).
SYSTEM_CALL_FAULTS = dict(
    sync_error=("fsync,fdatasync", None),
    commit_sync_error=("fsync,fdatasync", "blocks/*.commits"),
    write_error=("pwrite64,pwritev,pwritev2", None),
    rename_error=("rename,renameat,renameat2", None),
    read_error=("pread64,preadv,preadv2", None),
    open_error=("openat", None),
)


def is_traced(process_id: int) -> bool:
    try:
        tasks = Path(f"/proc/{process_id}/task").iterdir()
        return all("TracerPid:\t0\n" not in (task / "status").read_text() for task in tasks)
    except OSError:
        return False


@contextlib.contextmanager
def inject_errors(node: Node, kind: str, schedule: str) -> Iterator[bool]:
    """Attaches strace to the node's process. Yields whether every thread is traced."""
    system_calls, path = SYSTEM_CALL_FAULTS[kind]
    process_id = node.process.pid
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(process_id)]
    command += ["-P", str(next(node.directory.glob(path)))] if path else []
    command += ["-e", f"trace={system_calls}", "-e", f"inject={system_calls}:error=EIO{schedule}"]
    tracer = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        is_attached = poll_until(lambda: is_traced(process_id), timeout_s=5)
        time.sleep(0.4)
        yield is_attached
    finally:
        tracer.terminate()
        try:
            tracer.wait(10)
        except subprocess.TimeoutExpired:
            tracer.kill()
            tracer.wait()


def probe_failed_disk(cluster: Cluster, node: Node) -> None:
    """A block whose save fails keeps the node unready until a retry succeeds."""
    if parent_id := node.get_status().get("tip_id"):
        block_id = create_block(cluster, node, node.producer_key, parent_id, [os.urandom(2000)])
        entry = publish_block(cluster, node, block_id, is_signed=False)
        if get_error_code(entry) == "storage_failure":
            cluster.record_call("readiness", node, "GET", "/readyz", condition="sync_error")


def fail_system_calls(cluster: Cluster, node: Node, kind: str, duration_s: float) -> None:
    schedule = random.choice(["", "", ":when=1+3"])
    with inject_errors(node, kind, schedule) as is_attached:
        start = time.monotonic()
        cluster.load_stopped.wait(duration_s)
        if kind == "sync_error" and is_attached and not schedule:
            probe_failed_disk(cluster, node)
            cluster.add_entry("failing_syncs", node, start=start)
    if random.random() < 0.5:
        change_directory(cluster, node, "kill")


@contextlib.contextmanager
def move_to_tmpfs(node: Node) -> Iterator[None]:
    mount_point = node.directory.with_suffix(".tmpfs")
    mount_point.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", f"size={TMPFS_SIZE}", "tmpfs", str(mount_point)]
    subprocess.run(command, check=True)
    try:
        node.directory = Path(shutil.move(node.directory, mount_point))
        yield
    finally:
        subprocess.run(["umount", "-l", mount_point])


def fill_disk(cluster: Cluster, node: Node, duration_s: float) -> None:
    """Requires move_to_tmpfs. The first remount fails if the node has written in the meantime."""
    mount_point = node.directory.parent
    size_bytes = shutil.disk_usage(mount_point).used + random.choice([0, 100_000])
    subprocess.run(
        ["mount", "-o", f"remount,size={size_bytes}", mount_point], stderr=subprocess.DEVNULL
    )
    cluster.load_stopped.wait(duration_s + 1)
    if random.random() < 0.5:
        cluster.restart_node(node, "full_disk")
    cluster.load_stopped.wait(2)
    subprocess.run(["mount", "-o", f"remount,size={TMPFS_SIZE}", mount_point], check=True)


def limit_memory(cluster: Cluster, node: Node, duration_s: float) -> None:
    process_id, unlimited = node.process.pid, resource.RLIM_INFINITY
    page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[0])
    limit_bytes = page_count * resource.getpagesize() + random.choice([-1 << 20, 0, 1 << 20])
    resource.prlimit(process_id, resource.RLIMIT_AS, (limit_bytes, unlimited))
    cluster.load_stopped.wait(duration_s + 1)
    if not node.has_exited():
        resource.prlimit(process_id, resource.RLIMIT_AS, (unlimited, unlimited))
    time.sleep(0.6)

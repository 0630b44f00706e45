"""Sets up the nodes, runs the threads, and saves the record."""

import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from local_node import CheckError, wait_until

from .cluster import LINKS, POOL_BYTES, Cluster, Settings
from .decisions import advance_finality, make_decisions
from .faults import inject_faults
from .final_phases import run_final_phases
from .node import Node
from .probes import send_probes
from .publishing import publish_blocks
from .reading import follow_events, read_blocks
from .resource_faults import move_to_tmpfs

NODE_COUNT = 6
# Its value is the ID of the process that has entered the namespaces.
NAMESPACE_VARIABLE = "FAULT_RECORD_PROCESS_ID"


def enter_namespaces() -> None:
    """Executes the script again in private mount and network namespaces."""
    if os.environ.get(NAMESPACE_VARIABLE) != str(os.getpid()):
        if os.geteuid() != 0:
            raise CheckError("record requires root")
        os.environ[NAMESPACE_VARIABLE] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--mount", "--net", sys.executable, "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def start_cluster(cluster: Cluster) -> None:
    nodes = cluster.nodes
    for a, b in LINKS:
        nodes[a].options += ["--peer", nodes[b].address]
        nodes[b].options += ["--peer", nodes[a].address]
    nodes[3].retain_count = 5
    nodes[3].options += ["--retain-height-count", str(nodes[3].retain_count)]
    for node in nodes:
        node.options += ["--max-pool-bytes", str(POOL_BYTES)]
        node.options += ["--max-upload-mbps", "200"] if cluster.settings.seed % 2 else []
        if not cluster.start_node(node, "first start"):
            raise CheckError(f"{node.name} did not start: {node.read_log_tail(8)}")
        node.stream_key = node.get_status()["stream_key"]
    wait_until(
        lambda: all(node.get_status().get("ready") for node in nodes), "every node was ready", 30
    )


def run_load(cluster: Cluster) -> None:
    """Leaves the event followers running."""

    def start_thread(target: Callable[..., None], *arguments: object) -> threading.Thread:
        thread = threading.Thread(target=target, args=(cluster, *arguments), daemon=True)
        thread.start()
        return thread

    for node in cluster.nodes:
        start_thread(follow_events, node, "fast")
        start_thread(follow_events, node, "slow")
    targets = [publish_blocks, read_blocks] * 2 + [inject_faults] * 3
    workers = [start_thread(target) for target in [*targets, send_probes, advance_finality]]
    workers += [start_thread(make_decisions, node) for node in cluster.nodes[1:]]
    time.sleep(cluster.settings.duration_s)
    cluster.load_stopped.set()
    for worker in workers:
        worker.join()


def run_recording(settings: Settings, record_path: Path) -> bool:
    """Saves the nodes' logs beside record_path. Returns whether a thread raised an exception."""
    random.seed(settings.seed)
    thread_failed = threading.Event()
    print_exception = threading.excepthook

    def report_thread_failure(failure: threading.ExceptHookArgs) -> None:
        thread_failed.set()
        print_exception(failure)

    threading.excepthook = report_thread_failure
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fault-record-")))
        all_nodes = [Node(settings.program, directory, index) for index in range(NODE_COUNT + 1)]
        *nodes, spare_node = all_nodes
        stack.enter_context(move_to_tmpfs(nodes[2]))
        for node in all_nodes:
            stack.callback(node.close)
            for producer in all_nodes:
                node.options += ["--producer", producer.producer_key]
        cluster = Cluster(settings, nodes)
        start_cluster(cluster)
        try:
            run_load(cluster)
            run_final_phases(cluster, spare_node)
        finally:
            cluster.load_stopped.set()
            cluster.followers_stopped.set()
            record_path.write_text(json.dumps(cluster.build_record()))
            for node in nodes:
                shutil.copy(node.log_path, record_path.parent)
            print("record:", record_path)
    return thread_failed.is_set()

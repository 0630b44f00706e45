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
from pathlib import Path

from local_node import CheckError, wait_until

from .chain_run import run_chain
from .cluster import Cluster, Settings
from .decisions import advance_finality, make_decisions
from .faults import inject_faults
from .final_phases import run_final_phases
from .network import Host, Router, list_drop_rules
from .node import Node
from .probes import send_probes
from .publishing import publish_blocks
from .reading import follow_events, read_blocks
from .resource_faults import move_to_tmpfs

# These nodes of an open network have no UDP. Those with an odd index from 3 on are behind NAT.
TCP_NODE_NAMES = ("n2", "n5")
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


def create_node(settings: Settings, directory: Path, index: int) -> Node:
    has_nat = settings.is_open_network and index >= 3 and index % 2 == 1
    host = Host(f"n{index}", index, has_nat, settings.uplink_mbps)
    node = Node(settings.previous_program or settings.program, directory, f"n{index}", host)
    node.is_previous_version = settings.previous_program is not None
    node.uses_checkpoints = index == 4 or settings.block_bytes is not None
    node.options += [] if settings.has_discovery else ["--no-discovery"]
    return node


def start_cluster(cluster: Cluster) -> None:
    nodes, settings = cluster.nodes, cluster.settings
    for link in settings.list_links():
        for a, b in (link, link[::-1]):
            if not nodes[b].host.nat_namespace:
                nodes[a].options += ["--peer", nodes[b].address]
    if settings.is_open_network and not settings.previous_program:
        for name in TCP_NODE_NAMES:
            cluster.router.set_rules(f"{name} TCP", list_drop_rules(name, "meta l4proto udp"))
    for node in nodes:
        if settings.has_discovery:  # A node without a known peer would be ready at once.
            node.options += ["--seed", nodes[1 if node is nodes[0] else 0].address]
        node.options += ["--max-pool-bytes", str(settings.pool_bytes)]
        if not cluster.start_node(node, "first start"):
            raise CheckError(f"{node.name} did not start: {node.read_log_tail(8)}")
        node.stream_key = node.get_status()["stream_key"]
    wait_until(
        lambda: all(node.get_status().get("ready") for node in nodes), "every node was ready", 30
    )


def prepare_random_load(cluster: Cluster, stack: contextlib.ExitStack) -> None:
    nodes = cluster.nodes
    stack.enter_context(move_to_tmpfs(nodes[2]))
    nodes[3].retain_count = 5
    nodes[3].options += ["--retain-height-count", str(nodes[3].retain_count)]
    for node in nodes:
        node.options += ["--max-upload-mbps", "200"] if cluster.settings.seed % 2 else []


def run_random_load(cluster: Cluster) -> None:
    start_thread = cluster.start_thread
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
        router = Router()
        all_nodes = [
            create_node(settings, directory, index) for index in range(settings.node_count + 1)
        ]
        *nodes, spare_node = all_nodes
        cluster = Cluster(settings, nodes, router)
        if not settings.block_bytes:
            prepare_random_load(cluster, stack)
        for node in all_nodes:
            stack.callback(node.close)
            for producer in all_nodes:
                node.options += ["--producer", producer.producer_key]
        start_cluster(cluster)
        try:
            for node in nodes:
                cluster.start_thread(follow_events, node, "fast")
                cluster.start_thread(follow_events, node, "slow")
            if settings.block_bytes:
                run_chain(cluster, settings.block_bytes)
            else:
                run_random_load(cluster)
                run_final_phases(cluster, spare_node)
        finally:
            cluster.load_stopped.set()
            cluster.followers_stopped.set()
            record_path.write_text(json.dumps(cluster.build_record()))
            for node in nodes:
                shutil.copy(node.log_path, record_path.parent)
            print("record:", record_path)
    return thread_failed.is_set()

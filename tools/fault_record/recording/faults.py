"""Chooses random faults, and injects those that use signals or the network."""

import contextlib
import random
import signal
import subprocess
import time
from collections.abc import Iterator

from ..record import INFINITY
from .cluster import Cluster
from .directory_faults import change_directory
from .network import list_drop_rules
from .node import Node
from .resource_faults import SYSTEM_CALL_FAULTS, fail_system_calls, fill_disk, limit_memory

FAULT_WEIGHTS = dict(
    kill=4,
    terminate=2,
    pause=2,
    partition=2,
    one_way_partition=1,
    packet_loss=1,
    isolation=1,
    udp_outage=1,
    nat_restart=3,
    hangup=1,
    second_process=1,
    wipe=2,
    backup=2,
    restore=2,
    index_restore=1,
    index_rebuild=2,
    log_loss=1,
    reset_read_error=1,
    checkpoint=6,
    full_disk=6,
    sync_error=2,
    commit_sync_error=2,
    write_error=1,
    rename_error=1,
    read_error=1,
    open_error=1,
    damage=2,
    memory_limit=2,
)
# The faults that apply only to certain nodes.
NODES_BY_FAULT = {
    "checkpoint": ["n4"],
    "full_disk": ["n2"],
    "damage": ["n1", "n3", "n5"],
    **dict.fromkeys(["backup", "restore", "index_restore"], ["n1", "n2", "n3"]),
    **dict.fromkeys(
        ["wipe", "index_rebuild", "log_loss", "reset_read_error", "read_error"],
        ["n1", "n2", "n3", "n4", "n5"],
    ),
}
# Long enough for every link to time out.
ISOLATION_DURATION_S = 13


def drop_packets(cluster: Cluster, node: Node, kind: str, duration_s: float) -> None:
    side = {node} if kind == "isolation" else {node, random.choice(cluster.nodes)}
    pairs = {(a.name, b.name) for a in side for b in cluster.nodes if b not in side}
    if kind != "one_way_partition":
        pairs |= {(b, a) for a, b in pairs}
    condition = "numgen random mod 100 < 15" if kind == "packet_loss" else ""
    rules = [f"iifname {a} oifname {b} {condition} drop" for a, b in pairs]
    cluster.router.set_rules(node.name, rules)
    if kind != "isolation":
        cluster.load_stopped.wait(duration_s)
    elif not cluster.load_stopped.wait(ISOLATION_DURATION_S):
        cluster.record_call("readiness", node, "GET", "/readyz", condition="isolation")
    cluster.router.set_rules(node.name, [])


def inject_fault(cluster: Cluster, node: Node, kind: str) -> None:
    duration_s = random.choice([0.3, 1, 1, 3, 3, 6])
    if kind == "pause":
        node.is_paused = True
        node.process.send_signal(signal.SIGSTOP)
        cluster.load_stopped.wait(random.choice([duration_s, duration_s, 12]))
        node.process.send_signal(signal.SIGCONT)
        node.is_paused = False
    elif kind in ("partition", "one_way_partition", "packet_loss", "isolation"):
        drop_packets(cluster, node, kind, duration_s)
    elif kind == "udp_outage":
        cluster.router.set_rules(node.name, list_drop_rules(node.name, "meta l4proto udp"))
        cluster.load_stopped.wait(ISOLATION_DURATION_S + duration_s)
        cluster.router.set_rules(node.name, [])
    elif kind == "nat_restart":
        node.host.restart_nat()
    elif kind == "hangup":
        node.process.send_signal(signal.SIGHUP)
        time.sleep(0.5)
    elif kind == "second_process":
        command = ["timeout", "10", *node.host.command_prefix]
        command += node.get_run_command(peer_port=0, api_port=0)
        exit_code = subprocess.run(command, capture_output=True).returncode
        cluster.add_entry("second_process", node, exit_code=exit_code)
    elif kind == "full_disk":
        fill_disk(cluster, node, duration_s)
    elif kind in SYSTEM_CALL_FAULTS:
        fail_system_calls(cluster, node, kind, duration_s)
    elif kind == "memory_limit":
        limit_memory(cluster, node, duration_s)
    elif kind in ("kill", "terminate"):
        cluster.stop_node(node, is_graceful=kind == "terminate")
        cluster.load_stopped.wait(random.choice([0, duration_s]))
        cluster.start_node(node, kind)
    else:
        change_directory(cluster, node, kind)
    if node.has_exited():
        cluster.restart_node(node, "exit")


def can_inject(cluster: Cluster, node: Node, kind: str) -> bool:
    has_target = kind != "nat_restart" or node.host.nat_namespace is not None
    return has_target and kind not in cluster.settings.skipped_faults


@contextlib.contextmanager
def record_fault(cluster: Cluster, node: Node, kind: str) -> Iterator[None]:
    entry = cluster.add_entry("fault", node, fault=kind, end=INFINITY)
    yield
    entry["end"] = time.monotonic()


def inject_faults(cluster: Cluster) -> None:
    while not cluster.load_stopped.wait(random.random() * 3):
        node = random.choice(cluster.nodes)
        kinds = [
            kind
            for kind in FAULT_WEIGHTS
            if can_inject(cluster, node, kind)
            and node.name in NODES_BY_FAULT.get(kind, [node.name])
        ]
        if kinds and node.fault_lock.acquire(blocking=False):
            [kind] = random.choices(kinds, [FAULT_WEIGHTS[kind] for kind in kinds])
            with record_fault(cluster, node, kind):
                inject_fault(cluster, node, kind)
            node.fault_lock.release()

"""Measures the peak rate of a chain, and then runs a share of it under faults or an upgrade."""

import random
import time

from local_node import wait_until

from .chain_ledgers import Ledgers
from .cluster import Cluster
from .decisions import execute_decision, read_decision_state
from .faults import can_inject, inject_fault, record_fault
from .final_phases import record_isolated_restarts, record_snapshots
from .node import Node, poll_until
from .publishing import create_block, publish_block

FAULT_WEIGHTS = dict(
    kill=4,
    terminate=1,
    pause=3,
    wipe=3,
    partition=3,
    one_way_partition=1,
    packet_loss=1,
    udp_outage=1,
    nat_restart=2,
)
PEAK_DURATION_S = 12


def publish_chain(
    cluster: Cluster, ledgers: Ledgers, duration_s: float, interval_s: float, block_bytes: int
) -> int:
    """Returns the number of blocks. A late producer catches up by at most four blocks."""
    next_time, block_count = time.monotonic(), 0
    end_time, get_height = next_time + duration_s, cluster.chain.get_height
    max_depth = ledgers.finality_depth + max(2, cluster.settings.max_backlog_bytes // block_bytes)
    change_probability = min(0.5, max(0.1, interval_s / 3)) if interval_s else 0
    while (now := time.monotonic()) < end_time:
        depth = get_height(cluster.find_best_block()) - get_height(cluster.finalized_ids[-1])
        if now < next_time or depth >= max_depth:
            time.sleep(0.01)
        elif ledgers.publish_next_block(change_probability, has_variants=interval_s > 0):
            block_count += 1
            next_time = max(next_time + interval_s, time.monotonic() - 4 * interval_s)
    return block_count


def wait_until_executed(ledgers: Ledgers) -> None:
    wait_until(lambda: not ledgers.list_unexecuted_ids(), "every ledger read every block", 90)


def wait_for_backlog(ledgers: Ledgers) -> None:
    """Returns once the ledgers have read every block, or have read none for 60 s."""
    previous_count = -1
    while (count := len(ledgers.executed_keys)) > previous_count:
        previous_count = count
        if poll_until(lambda: not ledgers.list_unexecuted_ids(), timeout_s=60):
            return


def measure_peak_interval(cluster: Cluster, ledgers: Ledgers, block_bytes: int) -> float:
    """Returns the seconds per block of a producer without pauses, including the ledgers' reads."""
    publish_chain(cluster, ledgers, 2, 0, block_bytes)  # The nodes measure their links meanwhile.
    wait_until_executed(ledgers)
    start_time = time.monotonic()
    block_count = publish_chain(cluster, ledgers, PEAK_DURATION_S, 0, block_bytes)
    wait_until_executed(ledgers)
    return (time.monotonic() - start_time) / block_count


def inject_faults(cluster: Cluster, ledgers: Ledgers) -> None:
    """A third of the faults hit the producer."""
    while not cluster.load_stopped.wait(random.uniform(0.5, 6)):
        node = ledgers.producer if random.random() < 1 / 3 else random.choice(cluster.nodes)
        kinds = [kind for kind in FAULT_WEIGHTS if can_inject(cluster, node, kind)]
        if not kinds or not node.fault_lock.acquire(blocking=False):
            continue
        [kind] = random.choices(kinds, [FAULT_WEIGHTS[kind] for kind in kinds])
        with record_fault(cluster, node, kind):
            if kind == "wipe":
                with ledgers.finality_lock:  # The finalized block becomes the checkpoint.
                    inject_fault(cluster, node, kind)
            else:
                inject_fault(cluster, node, kind)
        node.fault_lock.release()


def upgrade_node(cluster: Cluster, ledgers: Ledgers, node: Node) -> None:
    """Makes a rejection and a producer set that the upgrade must keep."""
    parent_id = cluster.finalized_ids[-1]
    block_id = create_block(cluster, node, node.producer_key, parent_id, [b"side block"])
    publish_block(cluster, node, block_id, is_signed=False)
    execute_decision(cluster, node, "reject", block_id)
    ledgers.executed_keys.add((node.name, node.generation, block_id))
    execute_decision(cluster, node, "producers", {node.producer_key: 10**9})
    with record_fault(cluster, node, "upgrade"):
        cluster.stop_node(node, is_graceful=random.random() < 0.5)
        node.program, node.is_previous_version = cluster.settings.program, False
        cluster.start_node(node, "upgrade")
    cluster.read_block(node, block_id)
    cluster.read_producers(node)
    read_decision_state(cluster, node)


def upgrade_nodes(cluster: Cluster, ledgers: Ledgers) -> None:
    for node in random.sample(cluster.nodes, len(cluster.nodes)):
        time.sleep(cluster.settings.duration_s / (len(cluster.nodes) + 2))
        with ledgers.finality_lock, node.decision_lock:
            upgrade_node(cluster, ledgers, node)


def run_chain(cluster: Cluster, block_bytes: int) -> None:
    settings, ledgers = cluster.settings, Ledgers(cluster, block_bytes)
    start_thread = cluster.start_thread
    workers = [start_thread(ledgers.advance_finality), start_thread(ledgers.read_ranges)]
    for node in cluster.nodes:
        start_thread(ledgers.execute_blocks, node)
        workers.append(start_thread(ledgers.prune_blocks, node))
    peak_interval_s = measure_peak_interval(cluster, ledgers, block_bytes)
    interval_s = peak_interval_s * 100 / settings.load_percent
    entry = cluster.add_entry(
        "load",
        cluster.nodes[0],
        is_upgrade=settings.previous_program is not None,
        uplink_mbps=settings.uplink_mbps,
        peak_mb_per_s=block_bytes / 1e6 / peak_interval_s,
        offered_mb_per_s=block_bytes / 1e6 / interval_s,
    )
    targets = [upgrade_nodes] if entry["is_upgrade"] else [inject_faults] * 2
    workers += [start_thread(target, ledgers) for target in targets]
    block_count = publish_chain(cluster, ledgers, settings.duration_s, interval_s, block_bytes)
    entry["end"] = time.monotonic()
    entry["published_mb_per_s"] = block_count * block_bytes / 1e6 / (entry["end"] - entry["start"])
    cluster.load_stopped.set()
    for worker in workers:
        worker.join()
    wait_for_backlog(ledgers)
    record_snapshots(cluster, "healed")
    record_isolated_restarts(cluster)

"""One machine's part of a run. The machines share only the plan and the start time."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from blockrelay_client import RelayClient, RelayError
from blockrelay_client.connection import open_response, read_endpoint
from blockrelay_client.transactions import encode_transaction_list
from local_node import CheckError, LocalNode, wait_until

from .clock import measure_clock_offset, serve_clock
from .plan import Plan
from .shaper import create_token_bucket, redirect_packets

# No pool is filled for this long after a publish call.
QUIET_TIME_S = 4
TIMEOUT_S = 30


@dataclass(frozen=True)
class Host:
    plan: Plan
    program: Path
    hosts: list[str]
    index: int
    interface: str
    port: int
    start_time: float


def read_metric(client: RelayClient, name: str) -> float:
    prefix = f"blockrelay_{name} "
    lines = client.get_metrics().splitlines()
    return next(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))


def get_estimated_mbps(client: RelayClient) -> float:
    return read_metric(client, "uplink_bytes_per_second") * 8e-6


def shape_traffic(host: Host, cleanup: contextlib.ExitStack) -> None:
    """Affects only the node's UDP port."""
    network = host.plan.network
    devices = {"egress": "relay-uplink", "ingress": "relay-downlink"}
    for name in devices.values():
        mbps = host.plan.topology[name.removeprefix("relay-") + "_mbps"][host.index]
        cleanup.enter_context(
            create_token_bucket(name, mbps, network["burst_bytes"], network["queue_ms"])
        )
    selector = f"match ip protocol 17 0xff match ip dport {host.port} 0xffff"
    cleanup.enter_context(redirect_packets(host.interface, selector, **devices))


def start_node(host: Host, cleanup: contextlib.ExitStack) -> Path:
    """Returns the data directory."""
    plan = host.plan
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "node"
    shutil.copytree(plan.directory / f"host-{host.index}", directory)
    key_path = shutil.copy(plan.directory / "producer.key", directory)
    for path in filter(Path.is_file, directory.iterdir()):
        os.chmod(path, 0o600)
    command: list[str | Path] = [host.program, "run", "--data-dir", directory, "--no-discovery"]
    command += ["--listen", f"0.0.0.0:{host.port}", "--api-listen", "127.0.0.1:0"]
    command += ["--producer", plan.keys["producer"], "--producer-key", key_path]
    for peer in plan.list_peers(host.index):
        address = socket.gethostbyname(host.hosts[peer])
        command += ["--peer", f"{plan.keys['node_ids'][peer]}@{address}:{host.port}"]
    process = cleanup.enter_context(subprocess.Popen([*command, "--log-level", "warning"]))
    cleanup.callback(process.kill)
    wait_until(LocalNode(directory, process).has_started, "the node has started", TIMEOUT_S)
    return directory


def record_held_times(client: RelayClient, held_times: dict[int, float]) -> None:
    with contextlib.suppress(RelayError):  # The node has been stopped.
        for event in client.follow_events(reconnect_timeout_s=0):
            if event.type == "held":
                held_times[event.height] = time.time()


def run_blocks(host: Host, directory: Path, clock_offset_s: float) -> list[dict[str, Any]]:
    client = RelayClient(directory)
    held_times: dict[int, float] = {}
    threading.Thread(target=record_held_times, args=(client, held_times), daemon=True).start()
    results: list[dict[str, Any]] = []
    for index, block in enumerate(host.plan.simulation["blocks"]):
        transactions, pool = host.plan.generate_block(index, host.index)
        client.add_transactions(pool)
        body = encode_transaction_list(transactions)
        target = f"/v1/blocks?parent={client.get_status()['tip_id']}"
        publish_time = host.start_time + index * host.plan.workload["block_interval_s"]
        if (wait_s := publish_time - clock_offset_s - time.time()) < 0:
            raise CheckError(f"the pool for block {index} was filled {-wait_s:.1f} s too late")
        time.sleep(wait_s)
        # An earlier reading could be a provisional result of the first probe.
        results.append({"estimated_mbps": get_estimated_mbps(client)})
        if block["producer"] == host.index:
            endpoint = read_endpoint(directory)
            results[-1]["publish_time"] = time.time() + clock_offset_s
            with open_response(
                endpoint, "POST", target, body=body, timeout_s=TIMEOUT_S
            ) as response:
                response.read()
        time.sleep(QUIET_TIME_S)
    for height, held_time in held_times.copy().items():
        results[height - 1]["held_time"] = held_time + clock_offset_s
    return results


def run_host(host: Host) -> dict[str, Any]:
    """Times in the result are those of the first host's clock."""
    node_count = host.plan.network["node_count"]
    if len(host.hosts) != node_count or not 0 <= host.index < node_count:
        raise CheckError(
            f"{len(host.hosts)} hosts and index={host.index} do not match node_count={node_count}"
        )
    if host.index == 0:
        serve_clock("0.0.0.0", host.port + 1)
    with contextlib.ExitStack() as cleanup:
        shape_traffic(host, cleanup)
        directory = start_node(host, cleanup)
        clock_offset_s = measure_clock_offset(host.hosts[0], host.port + 1)
        peer_count = len(host.plan.list_peers(host.index))
        wait_until(
            lambda: RelayClient(directory).get_status()["peer_count"] == peer_count,
            f"{peer_count} peers have connected",
            TIMEOUT_S,
        )
        blocks = run_blocks(host, directory, clock_offset_s)
    return {"index": host.index, "blocks": blocks}

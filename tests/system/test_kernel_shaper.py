"""Runs nodes behind the token buckets of Linux, in network namespaces of their own."""

import contextlib
import json
import os
import socket
import struct
import subprocess
import sys
import time

import pytest

from blockrelay_client import RelayClient
from node_process import BIN_DIRECTORY, REPOSITORY, TIMEOUT_S, wait_until
from shaped_links.host import get_estimated_mbps
from shaped_links.loopback import SHAPED_ADDRESS, run_cubic_upload, shape_uplink
from shaped_links.shaper import run_command

SO_TIMESTAMPNS = 35

pytestmark = pytest.mark.usefixtures("network_namespace")


def measure_delays_ms(packet_count, interval_s):
    """Sends IP packets of 1,000 B, and returns the delay of each that arrives."""
    with (
        socket.socket(type=socket.SOCK_DGRAM) as sender,
        socket.socket(type=socket.SOCK_DGRAM) as receiver,
    ):
        sender.bind((SHAPED_ADDRESS, 0))
        receiver.bind(("127.0.0.1", 0))
        receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        receiver.settimeout(0.5)
        time.sleep(0.2)  # The kernel enables timestamps asynchronously.
        for _ in range(packet_count):
            sender.sendto(struct.pack("d964x", time.time()), receiver.getsockname())
            if interval_s:
                time.sleep(interval_s)
        delays_ms = []
        with contextlib.suppress(TimeoutError):
            while True:
                payload, [(_, _, timestamp)], _, _ = receiver.recvmsg(8, 64)
                seconds, nanoseconds = struct.unpack("ll", timestamp)
                delays_ms.append(
                    1e3 * (seconds + 1e-9 * nanoseconds - struct.unpack("d", payload)[0])
                )
        return delays_ms


# The next two tests expect of the kernel what network_model_test.cpp expects of the link model.
def test_kernel_token_bucket_matches_the_link_model():
    with shape_uplink(mbps=0.04, burst_bytes=3_100, queue_ms=1_100):
        delays_ms = measure_delays_ms(packet_count=12, interval_s=0)
    assert delays_ms == pytest.approx([0, 0, 0, 200, 400, 600, 800, 1_000], abs=90)


def test_kernel_cubic_matches_the_link_model():
    with shape_uplink(mbps=8, burst_bytes=3_000, queue_ms=100), run_cubic_upload() as get_bytes:
        time.sleep(1)
        start_time, initial_bytes = time.monotonic(), get_bytes()
        delays_ms = measure_delays_ms(packet_count=60, interval_s=0.04)
        rate = (get_bytes() - initial_bytes) / (time.monotonic() - start_time)
    assert sum(delays_ms) / len(delays_ms) == pytest.approx(80, abs=15)
    assert rate == pytest.approx(1e6, rel=0.15)


def start_shaped_producer(start_node):
    producer = start_node(listen=f"{SHAPED_ADDRESS}:0")
    receivers = [RelayClient(start_node(producer).directory) for _ in range(3)]
    return RelayClient(producer.directory), receivers


def relay_block(producer, receivers, transaction_count):
    transactions = [os.urandom(10_000) for _ in range(transaction_count)]
    block = producer.publish_block(producer.get_status()["tip_id"], transactions)
    wait_until(
        lambda: all(node.get_status()["tip_id"] == block["block_id"] for node in receivers),
        "all receivers have delivered the block",
    )


def test_estimates_the_rate_of_a_token_bucket(start_node):
    with shape_uplink(mbps=20, burst_bytes=256_000, queue_ms=100):
        producer, receivers = start_shaped_producer(start_node)
        wait_until(lambda: 15 < get_estimated_mbps(producer) < 25, "an estimate near 20 Mbit/s")
        relay_block(producer, receivers, transaction_count=50)


def test_shares_a_long_transfer_with_cubic(start_node):
    with shape_uplink(mbps=20, burst_bytes=8_000, queue_ms=50):
        producer, receivers = start_shaped_producer(start_node)
        wait_until(lambda: 15 < get_estimated_mbps(producer) < 25, "an estimate near 20 Mbit/s")
        with run_cubic_upload() as get_bytes:
            start_time = time.monotonic()
            relay_block(producer, receivers, transaction_count=300)
            tcp_mbps = get_bytes() * 8e-6 / (time.monotonic() - start_time)
    assert 0.25 < tcp_mbps / 20 < 0.75


def test_measures_one_node_per_namespace(tmp_path):
    tool = [sys.executable, REPOSITORY / "tools/measure_shaped_links.py"]
    plan_options = ["--plan-directory", tmp_path / "plan"]
    options = [*plan_options, "--bin-directory", BIN_DIRECTORY]
    settings = ["--node-count=3", "--rtt-ms=2", "--uplink-mbps", "10", "20", "--block-count=1"]
    settings += ["--block-bytes=2000000", "--transaction-count=5000"]
    subprocess.run([*tool, "prepare", *options, *settings], check=True, timeout=TIMEOUT_S)

    run_command("ip link add bridge0 up type bridge")
    addresses = [f"192.0.2.{index + 1}" for index in range(3)]
    options += [f"--hosts={','.join(addresses)}", "--interface=wire"]
    options += [f"--start-time={time.time() + 6}"]
    result_paths = [tmp_path / f"{address}.json" for address in addresses]
    with contextlib.ExitStack() as cleanup:
        processes = []
        for index, address in enumerate(addresses):
            script = (
                f"ip link add wire up type veth peer name port{index} netns {os.getpid()}"
                f" && nsenter -n -t {os.getpid()} ip link set port{index} up master bridge0"
                f' && ip link set lo up && ip address add {address}/24 dev wire && exec "$@"'
            )
            command = ["unshare", "--net", "sh", "-c", script, "sh", *tool, "run", *options]
            output = cleanup.enter_context(result_paths[index].open("w"))
            process = subprocess.Popen([*command, f"--index={index}"], stdout=output)
            processes.append(cleanup.enter_context(process))
            cleanup.callback(process.terminate)
        assert [process.wait(TIMEOUT_S) for process in processes] == [0, 0, 0]
    report = json.loads(subprocess.check_output([*tool, "report", *plan_options, *result_paths]))
    assert 0 < report["median_t95_ms"] < 3_000
    assert report["estimate_to_uplink_ratio"]["median"] == pytest.approx(1, abs=0.25)

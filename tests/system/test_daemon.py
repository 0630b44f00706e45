"""Signals, secrets, resource limits and unusual hosts."""

import contextlib
import fcntl
import os
import platform
import re
import resource
import shutil
import signal
from pathlib import Path

from block_format import encode_list, make_transactions
from node_process import PROGRAM, run_program, wait_until


def test_sighup_is_logged_and_ignored(node):
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "SIGHUP" in node.read_log() or node.process.poll(), "response to SIGHUP")
    assert node.get_status()["ready"]


def test_full_log_pipe_delays_neither_blocks_nor_shutdown(node):
    node.stop()
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"), open(write_descriptor, "wb", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        node.start(stderr=pipe)
        node.publish_chain(3)
        node.stop()


def test_blocked_file_read_does_not_prevent_shutdown(node):
    block_id = node.publish_block([b"a"])
    node.stop()
    node.start()
    [path] = node.directory.rglob(f"*{block_id}*")
    path.unlink()
    os.mkfifo(path)  # Opening it blocks for ever.
    with node.open_connection() as connection:
        headers = {"Authorization": f"Bearer {node.token}"}
        connection.request("GET", f"/v1/blocks/{block_id}/transactions", headers=headers)
        connection.sock.settimeout(1)
        with contextlib.suppress(TimeoutError):
            connection.getresponse()
        node.stop()
    assert "shutdown timeout" in node.read_log()


def test_short_token_is_refused(node):
    node.stop()
    (node.directory / "api.token").write_text("a")
    addresses = "--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0"
    result = run_program("run", "--data-dir", node.directory, *addresses, expected_status=1)
    assert b"api.token" in result.stderr
    assert b"at least 16" in result.stderr


def test_readable_producer_key_is_reported(start_node, producer_key):
    producer_key.path.chmod(0o644)
    node = start_node()
    node.stop()
    paths = re.findall(r"accessible to all users path=(\S+)", node.read_log())
    assert paths == [str(producer_key.path)]


def test_shared_node_key_is_reported_on_both_ends(node, start_node):
    original, copy = start_node(node), start_node()
    copy.stop()
    shutil.copy(original.directory / "node.key", copy.directory)
    copy.options["peer"] = node.address
    copy.start()
    message = "several nodes use one node.key"
    node.wait_for_log(message)
    wait_until(lambda: message in original.read_log() + copy.read_log(), message)
    refused, accepted = (copy, original) if message in copy.read_log() else (original, copy)
    accepted.wait_for_status(tip_id=node.publish_block([b"a"]))
    refused.wait_for_status(peer_count=0, ready=False)


def test_relays_without_the_optional_socket_options(node, start_node):
    emulated_node = start_node(node, launcher=(f"qemu-{platform.machine()}", PROGRAM))
    emulated_node.wait_for_status(peer_count=1)
    transactions = make_transactions(500)
    block_id = emulated_node.publish_block(transactions)
    assert node.wait_for_transactions(block_id) == encode_list(transactions)
    assert emulated_node.send_request("GET", "/metrics").status == 200


def test_block_beyond_the_memory_limit_arrives_once_the_limit_is_raised(node, start_node):
    receiver = start_node(node)
    receiver.wait_for_status(peer_count=1)
    pid, unlimited = receiver.process.pid, resource.RLIM_INFINITY
    used_bytes = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()
    resource.prlimit(pid, resource.RLIMIT_AS, (used_bytes + 12 * 2**20, unlimited))
    transactions = [bytes([index]) * 2**20 for index in range(16)]
    block_id = node.publish_block(transactions)
    wait_until(lambda: "memory" in receiver.read_log() or receiver.process.poll(), "the failure")
    assert receiver.process.poll() is None
    resource.prlimit(pid, resource.RLIMIT_AS, (unlimited, unlimited))
    assert receiver.wait_for_transactions(block_id) == encode_list(transactions)

"""Nodes whose UDP packets nftables drops, in a network namespace of their own."""

import contextlib
import os
import select
import socket
import subprocess
from pathlib import Path

import pytest

from block_format import encode_list, make_transactions
from blockrelay_client import RelayClient
from node_process import LISTEN_HOST, PROGRAM, TIMEOUT_S, get_program_output, wait_until
from shaped_links.host import get_estimated_mbps

pytestmark = pytest.mark.usefixtures("network_namespace")

BLOCKED_HOST = "127.0.0.9"


def set_udp_blocked(is_blocked):
    rules = [f"ip {field} {BLOCKED_HOST} meta l4proto udp drop;" for field in ("saddr", "daddr")]
    chain = "type filter hook input priority 0; " + " ".join(rules if is_blocked else [])
    ruleset = f"flush ruleset\ntable ip test {{ chain input {{ {chain} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


def connect_to_node(node, source_host="127.0.0.1"):
    host, port = node.options["listen"].split(":")
    return socket.create_connection((host, port), TIMEOUT_S, source_address=(source_host, 0))


def is_closed(connection, timeout_s=0):
    """The node sends nothing on these connections, so any event is their end."""
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(1000 * timeout_s))


def count_descriptors(node):
    return len(os.listdir(f"/proc/{node.process.pid}/fd"))


def exchange_blocks(first, second, parent_id, transaction_count=100):
    for index, (producer, receiver) in enumerate([(first, second), (second, first)]):
        transactions = make_transactions(transaction_count, index)
        parent_id = producer.publish_block(transactions, parent_id)
        assert receiver.wait_for_transactions(parent_id) == encode_list(transactions)
    return parent_id


def test_node_without_udp_is_a_full_member_and_returns_to_udp(start_node):
    set_udp_blocked(True)
    server = start_node()
    client = start_node(server, listen=f"{BLOCKED_HOST}:0")
    client.wait_for_status(reachability="tcp", ready=True)
    assert "UDP is blocked" in get_program_output("status", "--data-dir", client.directory)
    assert get_estimated_mbps(RelayClient(client.directory)) > 150
    assert server.get_status()["reachability"] == "unknown"
    tip_id = exchange_blocks(server, client, server.get_status()["tip_id"], 20_000)

    idle_descriptor_count = count_descriptors(server)
    set_udp_blocked(False)
    client.wait_for_status(reachability="unknown")
    wait_until(lambda: count_descriptors(server) < idle_descriptor_count, "the connection's end")
    exchange_blocks(server, client, tip_id)
    assert server.get_json("/v1/peers")["peers"][0]["address"] == client.address
    assert server.read_log().count("peer connected") == 1


def test_node_without_udp_discovers_its_peers_and_survives_their_restart(start_node):
    set_udp_blocked(True)
    seed = start_node(no_discovery=None)
    options = {"no_discovery": None, "seed": seed.options["listen"]}
    nodes = [seed, *(start_node(**options) for _ in range(3))]
    client = start_node(listen=f"{BLOCKED_HOST}:0", **options)
    client.wait_for_status(reachability="tcp", peer_count=4)
    for node in nodes:
        node.stop()
    client.wait_for_status(peer_count=0)
    seed.start()
    client.wait_for_status(tip_id=seed.publish_block([b"transaction"]))


def test_configured_peer_without_udp_is_dialled_over_tcp_beside_udp_peers(node, start_node):
    set_udp_blocked(True)
    blocked_node = start_node(listen=f"{BLOCKED_HOST}:0")
    start_node(node, blocked_node).wait_for_status(peer_count=2)
    blocked_node.wait_for_status(tip_id=node.publish_block([b"transaction"]))


@pytest.mark.parametrize("owner", ["api", "other_program"])
def test_occupied_tcp_port_does_not_stop_a_node(start_node, owner):
    address = f"{LISTEN_HOST}:7340"
    with socket.create_server((LISTEN_HOST, 7340 if owner == "other_program" else 0)):
        server = start_node(listen=address, **({"api_listen": address} if owner == "api" else {}))
        server.wait_for_log("nodes without UDP cannot dial this one")
        start_node(server).wait_for_status(tip_id=server.publish_block([b"transaction"]))


def test_tcp_port_is_bound_once_it_is_free(start_node):
    set_udp_blocked(True)
    with socket.create_server((LISTEN_HOST, 7340)):
        server = start_node(listen=f"{LISTEN_HOST}:7340")
        server.wait_for_log("nodes without UDP cannot dial this one")
    start_node(server, listen=f"{BLOCKED_HOST}:0").wait_for_status(peer_count=1)


@pytest.mark.parametrize(("descriptor_limit", "expected_limit"), [(4096, 64), (128, 16)])
def test_idle_connections_are_bounded_and_displace_only_their_own_subnet(
    start_node, descriptor_limit, expected_limit
):
    set_udp_blocked(True)
    server = start_node(launcher=("prlimit", f"--nofile={descriptor_limit}", PROGRAM))
    server.wait_for_log("node started")
    with contextlib.ExitStack() as cleanup:
        other_connection = cleanup.enter_context(connect_to_node(server, "127.2.0.1"))
        connections = [
            cleanup.enter_context(connect_to_node(server, "127.1.0.1")) for _ in range(200)
        ]
        wait_until(
            lambda: sum(not is_closed(connection) for connection in connections) < expected_limit,
            "the end of the excess connections",
        )
        assert not is_closed(other_connection)
        client = start_node(server, listen=f"{BLOCKED_HOST}:0")
        client.wait_for_status(tip_id=server.publish_block([b"transaction"]))
        assert is_closed(other_connection, TIMEOUT_S)


@pytest.mark.parametrize(
    "data",
    [b"\0\0", b"GET / HTTP/1.1\r\n\r\n", (b"\xe8\x03" + bytes(1000)) * 40],
    ids=["empty_datagram", "long_datagram", "too_many_bytes"],
)
def test_invalid_input_ends_its_connection_before_the_timeout(node, data):
    node.wait_for_log("node started")
    with connect_to_node(node) as idle_connection, connect_to_node(node) as connection:
        connection.sendall(data)
        assert is_closed(connection, TIMEOUT_S)
        assert not is_closed(idle_connection)


@pytest.mark.xfail(
    strict=True, raises=ConnectionRefusedError, reason="the UDP port is chosen without TCP"
)
def test_listen_port_0_selects_a_port_that_is_free_for_tcp(start_node):
    """Half of the temporary ports are in use for TCP, which 24 nodes do not avoid by chance."""
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("40000 40399")
    with contextlib.ExitStack() as sockets:
        for port in range(40_000, 40_200):
            sockets.enter_context(socket.socket()).bind((LISTEN_HOST, port))
        for _ in range(24):
            node = start_node()
            node.wait_for_log("node started")
            connect_to_node(node).close()
            node.stop()

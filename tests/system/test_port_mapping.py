"""The PCP client against a mock gateway, in a network namespace of their own."""

import contextlib
import ipaddress
import select
import socket
import struct
import time
from collections import namedtuple

import pytest

from node_process import TIMEOUT_S
from shaped_links.shaper import run_command

pytestmark = pytest.mark.usefixtures("network_namespace")

NODE_HOST, GATEWAY_HOST, OTHER_HOST = "10.0.0.2", "10.0.0.1", "10.0.0.3"
PCP_FORMAT = struct.Struct("!BBxBI16s12sB3xHH16s")
PcpMessage = namedtuple(
    "PcpMessage",
    "version opcode result_code lifetime_s client_address nonce protocol internal_port"
    " external_port external_address",
)


def pack_address(host):
    return ipaddress.ip_address(f"::ffff:{host}").packed


@contextlib.contextmanager
def open_pcp_socket(host):
    with socket.socket(type=socket.SOCK_DGRAM) as pcp_socket:
        pcp_socket.bind((host, 5351))
        pcp_socket.settimeout(TIMEOUT_S)
        yield pcp_socket


@pytest.fixture
def gateway():
    run_command("ip link add lan type veth peer name router")
    for host in (NODE_HOST, OTHER_HOST):
        run_command(f"ip address add {host}/24 dev lan")
    run_command("ip link set lan up")
    run_command("ip link set router up")
    run_command(f"ip route add default via {GATEWAY_HOST}")
    run_command(f"ip address add {GATEWAY_HOST}/32 dev router")
    with open_pcp_socket(GATEWAY_HOST) as pcp_socket:
        yield pcp_socket


def receive_request(gateway):
    data, source = gateway.recvfrom(1100)
    return PcpMessage(*PCP_FORMAT.unpack(data)), source


def make_response(request, **fields):
    response = request._replace(opcode=0x81, client_address=bytes(16), external_port=40_000)
    response = response._replace(external_address=pack_address("203.0.113.7"), lifetime_s=8)
    return PCP_FORMAT.pack(*response._replace(**fields))


def answer_request(gateway, **fields):
    request, source = receive_request(gateway)
    gateway.sendto(make_response(request, **fields), source)
    return request


def test_ports_are_mapped_renewed_and_released(gateway, start_node):
    node = start_node(listen=f"{NODE_HOST}:7340", port_mapping=True)
    requests = [answer_request(gateway) for _ in range(4)]
    node.stop()
    requests += [receive_request(gateway)[0] for _ in range(2)]
    assert [request.protocol for request in requests] == [17, 6] * 3
    assert [request.lifetime_s for request in requests] == [600] * 4 + [0] * 2
    assert [request.external_port for request in requests] == [7340] + [40_000] * 3 + [0] * 2
    assert {(*request[:3], *request[4:6], request.internal_port) for request in requests} == {
        (2, 1, 0, pack_address(NODE_HOST), requests[0].nonce, 7340)
    }
    assert "203.0.113.7:40000" in node.read_log()


def test_only_the_matching_response_of_the_gateway_counts(gateway, start_node):
    node = start_node(listen=f"{NODE_HOST}:7340", port_mapping=True)
    request, source = receive_request(gateway)
    with open_pcp_socket(OTHER_HOST) as other_socket:
        other_socket.sendto(make_response(request), source)
    for fields in ({"nonce": bytes(12)}, {"protocol": 6}, {"internal_port": 1}, {"version": 0}):
        gateway.sendto(make_response(request, **fields), source)
    gateway.sendto(make_response(request)[:-1], source)
    deadline = time.monotonic() + TIMEOUT_S
    while "result_code=2" not in node.read_log():
        assert time.monotonic() < deadline, node.read_log()
        gateway.sendto(make_response(request, result_code=2), source)
        if select.select([gateway], [], [], 0.05)[0]:
            request, source = receive_request(gateway)
    assert "port mapped" not in node.read_log()


def test_nothing_is_requested_by_default(gateway, start_node):
    start_node(listen=f"{NODE_HOST}:7340").stop()
    start_node(listen=f"{NODE_HOST}:7341", port_mapping=True)
    assert receive_request(gateway)[0].internal_port == 7341


def test_missing_gateway_is_only_logged(start_node):
    node = start_node(port_mapping=True)
    node.wait_for_log("no default IPv4 gateway")
    node.publish_block([b"transaction"])

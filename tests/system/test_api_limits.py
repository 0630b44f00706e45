"""Clients of the API cannot exhaust the node's descriptors or memory."""

import contextlib
import http.client
import os
import re
import resource
import select
import socket
import time
from pathlib import Path

import pytest

from block_format import CHAIN_ID, encode_list
from node_process import PROGRAM, TIMEOUT_S, wait_until

without_sanitizer = pytest.mark.skipif(
    bool(re.search(rb"__[at]san_init", PROGRAM.read_bytes())),
    reason="a sanitizer changes the use of memory",
)


def get_memory_bytes(node, field_name):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(rf"{field_name}:\s+(\d+) kB", status)[1]) << 10


def limit_address_space(node, spare_bytes):
    limit = get_memory_bytes(node, "VmSize") + spare_bytes
    resource.prlimit(node.process.pid, resource.RLIMIT_AS, (limit, limit))


def get_response_status(connection, token, method, target):
    connection.request(method, target, headers={"Authorization": f"Bearer {token}"})
    with connection.getresponse() as response:
        response.read()
        return response.status


@pytest.fixture
def limited_node(start_node):
    return start_node(launcher=("prlimit", "--nofile=128", PROGRAM))


@pytest.mark.parametrize("request_bytes", [b"", b"GET /v1/status HTTP/1.1\r\n\r\n"])
def test_connections_without_a_token_harm_neither_saves_nor_the_ledger(limited_node, request_bytes):
    node = limited_node
    with contextlib.ExitStack() as connections, node.open_connection() as ledger:
        assert get_response_status(ledger, node.token, "GET", "/v1/status") == 200
        for _ in range(138):
            connection = socket.create_connection(node.api_address.split(":"), TIMEOUT_S)
            connections.enter_context(connection).sendall(request_bytes)
        assert node.send_request("GET", "/livez", headers={"Authorization": ""}).status == 200
        target = f"/v1/blocks?parent={CHAIN_ID}"
        assert get_response_status(ledger, node.token, "POST", target) == 201
        assert node.publish_block([b"on a new connection"])


def test_read_only_streams_cannot_lock_the_ledger_out(limited_node):
    node = limited_node
    token = (node.directory / "api-read.token").read_text().strip()
    request = "GET", "/v1/events", None, {"Authorization": f"Bearer {token}"}
    with contextlib.ExitStack() as streams, node.follow_events() as events:
        responses = [streams.enter_context(node.open_response(*request)) for _ in range(70)]
        assert {response.status for response in responses} == {200}
        # The limit has ended the oldest stream.
        with pytest.raises(http.client.IncompleteRead):
            responses[0].read()
        assert node.publish_block([b"a"]) == next(events)["block_id"]


def test_unread_streams_cannot_lock_the_ledger_out(limited_node):
    node = limited_node
    with contextlib.ExitStack() as streams:
        for _ in range(40):
            streams.enter_context(node.follow_events())
        assert node.publish_block([b"a"]) == node.read_events(1)[0]["block_id"]


@pytest.mark.parametrize("is_uploading", [False, True])
def test_connection_that_can_replace_no_other_gets_503(limited_node, is_uploading):
    """The other connections are either more privileged, or in a request."""
    node = limited_node
    token = node.token if is_uploading else (node.directory / "api-read.token").read_text().strip()
    request = "GET", "/v1/status", None, {"Authorization": f"Bearer {token}"}
    body = encode_list([b"a"])
    headers = {
        "Authorization": f"Bearer {node.token}",
        "Content-Length": len(body),
        "Expect": "100-continue",
    }
    with contextlib.ExitStack() as cleanup:
        connections = [cleanup.enter_context(node.open_connection()) for _ in range(128 // 5)]
        for connection in connections:
            if is_uploading:
                connection.request("POST", "/v1/transactions", headers=headers)
                assert connection.sock.recv(100).startswith(b"HTTP/1.1 100 ")
            else:
                assert get_response_status(connection, node.token, "GET", "/v1/status") == 200
        assert node.send_request(*request).get_json(503)["error"]["code"] == "too_many_connections"
        # The refusal has closed none of the other connections.
        for connection in connections:
            if is_uploading:
                connection.send(body)
                with connection.getresponse() as response:
                    assert response.status == 200
            else:
                assert get_response_status(connection, node.token, "GET", "/v1/status") == 200
        connections[0].close()
        wait_until(lambda: node.send_request(*request).status == 200, "a free connection")


def test_connection_ends_after_one_minute_of_blocked_output(node):
    block_id = node.publish_block([bytes(4_000_000)] * 8)
    descriptor_directory = Path(f"/proc/{node.process.pid}/fd")

    def list_sockets():
        targets = map(os.path.realpath, descriptor_directory.iterdir())
        return {target for target in targets if "socket:" in target}

    initial_sockets = list_sockets()
    start_time = time.monotonic()
    with node.open_response("GET", f"/v1/blocks/{block_id}/transactions"):
        while list_sockets() - initial_sockets:
            assert time.monotonic() - start_time < 110
            time.sleep(0.5)
    assert time.monotonic() - start_time >= 60


@without_sanitizer
def test_stalled_readers_use_little_memory(node):
    transactions = [bytes([index]) * 4_000_000 for index in range(8)]
    block_id = node.publish_block(transactions)
    node.stop()
    node.start()
    initial_bytes = get_memory_bytes(node, "VmRSS")
    with contextlib.ExitStack() as readers:
        target = f"/v1/blocks/{block_id}/transactions"
        responses = [readers.enter_context(node.open_response("GET", target)) for _ in range(32)]
        assert get_memory_bytes(node, "VmRSS") - initial_bytes < 100 << 20
        assert responses[0].read() == responses[-1].read() == encode_list(transactions)


@without_sanitizer
@pytest.mark.parametrize("target", ["/v1/transactions", f"/v1/blocks?parent={CHAIN_ID}"])
def test_upload_beyond_the_memory_limit_fails_alone(node, target):
    parent_id = node.publish_block([b"a"])
    limit_address_space(node, 100 << 20)
    response = node.send_request("POST", target, encode_list([bytes(4 << 20)] * 64))
    assert "memory" in response.get_error_message(500)
    assert node.publish_block([b"b"], parent_id)


@without_sanitizer
def test_json_body_needs_little_more_memory_than_its_text(node):
    limit_address_space(node, 200 << 20)
    for target, body, message in [
        ("/v1/head", b'{"head_id":[' + b"[]," * 3_900_000 + b"0]}", "(array) is not a string"),
        ("/v1/head", b'{"head_id":' + b"[" * 3_900_000, "not valid JSON"),
        ("/v1/producers", b'{"producers":[' + b"{}," * 3_900_000 + b"0]}", "lacks the key"),
        ("/v1/producers", {"producers": [{"key": "ab" * 32}] * 65_537}, "more than 65536"),
        ("/v1/producers", b'{"producers":[],"producers":[]}', "repeats the key producers"),
    ]:
        assert message in node.send_request("PUT", target, body).get_error_message(400)


@without_sanitizer
@pytest.mark.parametrize("target", ["/v1/transactions", f"/v1/blocks?parent={CHAIN_ID}"])
def test_upload_reserves_memory_only_for_the_received_bytes(node, target):
    limit_address_space(node, 200 << 20)
    body = encode_list([bytes(100_000)] * 3)
    assert node.send_request("POST", target, iter([body])).status in (200, 201)
    with node.open_connection() as connection:
        headers = {"Authorization": f"Bearer {node.token}", "Content-Length": 500 << 20}
        connection.request("POST", target, body, headers)
        connection.sock.shutdown(socket.SHUT_WR)
        assert connection.sock.recv(100) == b""


def test_waiting_readers_cannot_lock_the_ledger_out(limited_node):
    node = limited_node
    headers = {"Authorization": f"Bearer {node.token}"}
    with contextlib.ExitStack() as cleanup:
        readers = [cleanup.enter_context(node.open_connection()) for _ in range(128 // 5)]
        for reader in readers:
            reader.request("GET", f"/v1/blocks/{'ab' * 32}?wait_s=60", headers=headers)
        time.sleep(1)  # No request shows that a wait has begun.
        assert node.publish_block([b"a"])
        (replaced,), _, _ = select.select([reader.sock for reader in readers], [], [], TIMEOUT_S)
        assert replaced.recv(100).startswith(b"HTTP/1.1 503 ")

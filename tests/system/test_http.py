"""Authentication, routing and HTTP framing."""

import contextlib
import email.utils
import http.client
import json
import socket
import subprocess
import time

import pytest

from block_format import CHAIN_ID, encode_list, make_transactions
from node_process import TIMEOUT_S, Response, parse_events


def connect_socket(node):
    host, port = node.api_address.split(":")
    return socket.create_connection((host, port), TIMEOUT_S)


def format_post(node, headers):
    authorization = f"Authorization: Bearer {node.token}"
    return f"POST /v1/transactions HTTP/1.1\r\n{authorization}\r\n{headers}\r\n\r\n".encode()


def send_raw_request(node, request):
    with connect_socket(node) as connection, http.client.HTTPResponse(connection) as response:
        connection.sendall(request)
        response.begin()
        return Response(response.status, response.headers, response.read())


def make_curl_command(node, target, *options):
    common_options = ["-sSf", "--noproxy", "*", "--max-time", str(TIMEOUT_S)]
    authorization = ["-H", f"Authorization: Bearer {node.token}"]
    return ["curl", *common_options, *authorization, *options, f"http://{node.api_address}{target}"]


@pytest.mark.parametrize(
    "upload_options",
    [
        ["--data-binary", "@-"],
        ["--data-binary", "@-", "-H", "Expect: 100-continue", "--expect100-timeout", "600"],
        ["-X", "POST", "-T", "-"],
    ],
    ids=["default", "expect", "chunked"],
)
def test_curl_fills_pool_publishes_follows_and_reads(start_node, upload_options):
    producer = start_node()
    receiver = start_node(producer)
    transactions = make_transactions(8000)

    def upload_list(node, target, items):
        command = make_curl_command(node, target, *upload_options)
        return json.loads(subprocess.check_output(command, input=encode_list(items)))

    assert upload_list(receiver, "/v1/transactions", transactions[400:])["added_count"] == 7600
    command = make_curl_command(receiver, "/v1/events", "-N")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        block_id = upload_list(producer, f"/v1/blocks?parent={CHAIN_ID}", transactions)["block_id"]
        events = parse_events(follower.stdout)
        for expected_type in "held", "delivered":
            event = next(events)
            assert (event["event"], event["block_id"]) == (expected_type, block_id)
        command = make_curl_command(receiver, f"/v1/blocks/{block_id}/transactions")
        assert subprocess.check_output(command) == encode_list(transactions)
        receiver.stop()
    assert follower.returncode == 0


def test_only_v1_requires_the_token(node):
    wrong_values = ["", "Bearer", "Bearer " + "0" * 64, f"Bearer {node.token}0", node.token]
    for value in wrong_values:
        headers = {"Authorization": value}
        response = node.send_request("POST", "/v1/transactions", encode_list([b"a"]), headers)
        assert "api.token" in response.get_error_message(401)
        assert node.send_request("GET", "/v1/absent", headers=headers).status == 401
        for target in "/livez", "/readyz", "/metrics":
            assert node.send_request("GET", target, headers=headers).status == 200
    assert node.get_status()["pool_transaction_count"] == 0


def test_absolute_target_is_routed_and_requires_the_token(node):
    target = f"http://{node.api_address}/v1/blocks?height=1"
    assert node.get_json(target) == {"blocks": [], "pending_ids": []}
    assert node.send_request("GET", target, headers={"Authorization": ""}).status == 401


def test_authorization_scheme_allows_any_case_and_several_spaces(node):
    headers = {"Authorization": f"bearer  {node.token}"}
    assert node.send_request("GET", "/v1/status", headers=headers).status == 200


def test_response_has_the_current_date(node):
    date = email.utils.parsedate_to_datetime(node.send_request("GET", "/livez").headers["Date"])
    assert date.timestamp() == pytest.approx(time.time(), abs=TIMEOUT_S)


def test_routing_errors(node):
    assert "/v1/absent" in node.send_request("GET", "/v1/absent").get_error_message(404)
    response = node.send_request("DELETE", "/v1/producers")
    assert "DELETE" in response.get_error_message(405)
    assert response.headers["Allow"] == "GET, HEAD, PUT, PATCH"
    for target, expected_text in [
        ("/v1/events?form_height=1", "form_height"),
        ("/v1/events?from_height=-1", "-1"),
        ("/v1/blocks", "height"),
        ("/v1/blocks?height=1&height=2", "repeated"),
        ("/v1/blocks?height=%", "escape"),
        (f"/v1/blocks?height={2**64}", str(2**64)),
        ("/v1/blocks/xyz", "block_id"),
    ]:
        assert expected_text in node.send_request("GET", target).get_error_message(400)
    assert node.get_json("/v1/blocks?height=%31") == {"blocks": [], "pending_ids": []}


def test_malformed_and_oversized_requests(node):
    chunked_head = format_post(node, "Transfer-Encoding: chunked")
    for request, expected_status in [
        (b"\x16\x03\x01 not HTTP\r\n\r\n", 400),
        (format_post(node, "Content-Length: -5"), 400),
        (format_post(node, "Content-Length:"), 400),
        (format_post(node, "Content-Length: 1\r\nContent-Length: 2"), 400),
        (format_post(node, "Content-Length: 1\r\nTransfer-Encoding: chunked"), 400),
        (format_post(node, "Transfer-Encoding: gzip"), 400),
        (chunked_head + b"zz\r\n", 400),
        (chunked_head + b"1;" + b"x" * 100_000, 400),
        (format_post(node, "Padding: " + "x" * 100_000), 431),
        (format_post(node, f"Content-Length: {2**40}\r\nExpect: 100-continue"), 413),
    ]:
        assert send_raw_request(node, request).get_error_message(expected_status)
    assert node.get_status()["pool_transaction_count"] == 0


def test_client_that_is_still_uploading_receives_the_error(node):
    body = bytes(30_000_000)
    response = node.send_request("POST", f"/v1/blocks?parent={CHAIN_ID}", body)
    assert "length" in response.get_error_message(400)
    assert "30000000" in node.send_request("POST", "/v1/prune", body).get_error_message(413)
    assert "limit" in node.send_request("POST", "/v1/prune", iter([body])).get_error_message(413)


def test_interrupted_upload_changes_nothing(node):
    with connect_socket(node) as connection:
        connection.sendall(format_post(node, "Content-Length: 10") + encode_list([b"a"]))
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(1) == b""
    assert node.get_status()["pool_transaction_count"] == 0


@pytest.mark.parametrize("chunks", [b"", b"5;name=value\r\n\1\0\0\0a\r\n"], ids=["empty", "one"])
@pytest.mark.parametrize("trailer", [b"", b"Name: value\r\n"], ids=["plain", "trailer"])
def test_chunked_request_arrives_byte_by_byte(node, chunks, trailer):
    request = (
        format_post(node, "Transfer-Encoding: chunked") + chunks + b"0\r\n" + trailer + b"\r\n"
    )
    with connect_socket(node) as connection, connection.makefile("rb") as reader:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for byte in request:
            connection.send(bytes([byte]))
            time.sleep(0.002)  # Makes separate reads likely; the result does not depend on it.
        assert reader.readline() == b"HTTP/1.1 200 OK\r\n"
    assert node.get_status()["pool_transaction_count"] == bool(chunks)


def test_pipelined_requests_share_a_connection(node):
    requests = [
        format_post(node, "Content-Length: 5") + encode_list([b"a"]),
        format_post(node, "Transfer-Encoding: chunked") + b"2\r\n\1\0\r\n3\r\n\0\0b\r\n0\r\n\r\n",
        b"HEAD /readyz HTTP/1.1\r\n\r\n",
        b"GET /livez HTTP/1.0\r\n\r\n",
    ]
    with connect_socket(node) as connection, connection.makefile("rb") as reader:
        connection.sendall(b"".join(requests))
        responses = reader.read()
    assert responses.count(b"HTTP/1.1 200 OK") == 4
    assert b"ready" not in responses
    assert node.get_status()["pool_transaction_count"] == 2


def test_idle_connections_neither_exhaust_the_server_nor_delay_its_stop(node):
    with contextlib.ExitStack() as connections, node.follow_events() as events:
        for _ in range(300):
            connections.enter_context(connect_socket(node))
        assert node.publish_block([]) == next(events)["block_id"]
        node.stop()


@pytest.mark.parametrize(
    ("version", "fields"),
    [
        ("1.0", "Connection: keep-alive\r\nTransfer-Encoding: chunked"),
        ("1.1", "Transfer-Encoding:\r\nTransfer-Encoding: gzip"),
        ("1.1", "Transfer-Encoding:"),
        ("1.1", "Host: a\r\nHost: b\r\nTransfer-Encoding: chunked"),
    ],
)
def test_ambiguous_framing_is_refused_and_closes_the_connection(node, version, fields):
    request = format_post(node, fields).replace(b"1.1", version.encode()) + b"0\r\n\r\n"
    response = send_raw_request(node, request)
    assert (response.status, response.headers["Connection"]) == (400, "close")


@pytest.mark.parametrize("start", [b"\r\nGET /livez", b"GET https://localhost/livez"])
def test_unusual_request_line_is_accepted(node, start):
    assert send_raw_request(node, start + b" HTTP/1.1\r\nHost: localhost\r\n\r\n").status == 200

"""The Python client and the commands, when a response or a file is truncated or malformed."""

import http.client
import json
import socket
import socketserver
import subprocess
import threading
import time

import pytest

import blockrelay_client as relay
from block_format import CHAIN_ID, encode_list
from node_process import PROGRAM, run_program


class MockHandler(socketserver.StreamRequestHandler):
    def handle(self):
        self.rfile.readline()
        http.client.parse_headers(self.rfile)
        self.wfile.write(self.server.responses.pop(0))


@pytest.fixture
def mock():
    """Answers each request with the next of mock.responses, and closes its connection."""
    with socketserver.TCPServer(("127.0.0.1", 0), MockHandler) as server:
        server.responses = []
        server.address = f"127.0.0.1:{server.server_address[1]}"
        server.client = relay.RelayClient(relay.Endpoint(server.address, "token"))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def format_response(body, status=200):
    return b"HTTP/1.1 %d Text\r\nDate: now\r\nContent-Length: %d\r\n\r\n%b" % (
        status,
        len(body),
        body,
    )


@pytest.mark.parametrize("status", [200, 410])
def test_every_truncation_of_a_response_is_an_unavailable_error(mock, status):
    response = format_response(encode_list([b"first", b"second"]), status)
    for byte_count in range(len(response)):
        mock.responses.append(response[:byte_count])
        with pytest.raises(relay.RelayUnavailableError):
            mock.client.get_block_transactions(CHAIN_ID)


def test_transaction_list_needs_a_length_or_chunks(mock):
    body = encode_list([b"first"])
    mock.responses += [
        b"HTTP/1.1 200 OK\r\n\r\n" + body,
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n%b\r\n0\r\n\r\n" % body,
        format_response(b""),
    ]
    with pytest.raises(relay.RelayUnavailableError, match="no Content-Length"):
        mock.client.get_block_transactions(CHAIN_ID)
    assert mock.client.get_block_transactions(CHAIN_ID) == [b"first"]
    assert mock.client.get_block_transactions(CHAIN_ID) == []


def test_get_block_command_fails_on_a_truncated_response(mock, tmp_path):
    (tmp_path / "token").write_text("a" * 64)
    block = json.dumps({"transaction_count": 1, "transaction_bytes": 5}).encode()
    response = format_response(encode_list([b"first"]))
    arguments = ["--api-url", f"http://{mock.address}", "--token-file", tmp_path / "token"]
    # The mock does not keep connections open.
    block_response = format_response(block).replace(b"Date: now", b"Connection: close")
    for byte_count in (0, 19, 30, response.index(b"\r\n\r\n") + 2, len(response) - 1):
        mock.responses += [block_response, response[:byte_count]]
        result = run_program("get-block", *arguments, "--output", "-", CHAIN_ID, expected_status=1)
        assert (result.stdout, mock.responses) == (b"", [])
    mock.responses += [block_response, response]
    result = run_program("get-block", *arguments, "--output", "-", CHAIN_ID)
    assert result.stdout == encode_list([b"first"])


@pytest.mark.parametrize("body", [b"<html>", b"[]", b"{}", b"\xff\xff\xff\xff"])
def test_malformed_response_is_a_relay_error(mock, body):
    event = b"id: 1\nevent: held\ndata: %b\n\n" % body
    mock.responses += [format_response(body)] * 3 + [format_response(event)]
    for send_request in (
        lambda: mock.client.list_blocks(1),
        lambda: next(mock.client.list_side_blocks()),
        lambda: mock.client.get_block_transactions(CHAIN_ID),
        lambda: next(mock.client.follow_events()),
    ):
        with pytest.raises(relay.RelayError, match=r"malformed|exceeds"):
            send_request()


@pytest.mark.parametrize("status", [200, 410])
def test_impossible_body_length_is_an_unavailable_error(mock, status):
    lengths = [b"Content-Length: %d\r\n\r\n" % size for size in (2**50, 2**64)]
    lengths += [b"Transfer-Encoding: chunked\r\n\r\n%x\r\n" % size for size in (-5, 2**64)]
    for length in lengths:
        mock.responses += [b"HTTP/1.1 %d Text\r\n%babc" % (status, length)] * 2
        with pytest.raises(relay.RelayUnavailableError):
            mock.client.get_block_transactions(CHAIN_ID)
        with pytest.raises(relay.RelayUnavailableError):
            next(mock.client.follow_events(reconnect_timeout_s=0))


def test_deeply_nested_json_is_a_relay_error(mock, tmp_path):
    body = b"[" * 100_000
    mock.responses += [format_response(body), format_response(body, 409)]
    (tmp_path / "addresses.json").write_bytes(body)
    for client in (mock.client, mock.client, relay.RelayClient(tmp_path)):
        with pytest.raises(relay.RelayError):
            client.get_status()


@pytest.mark.parametrize(
    "members",
    [
        {"warnings": None, "blocks": None, "next_cursor": None},
        {"warnings": [{}], "blocks": [], "next_cursor": "\ud800"},
    ],
)
def test_malformed_member_is_a_relay_error(mock, members):
    mock.responses += [format_response(json.dumps({"block_id": "a", **members}).encode())] * 2
    with pytest.raises(relay.MalformedDataError):
        mock.client.publish_block(CHAIN_ID, [])
    with pytest.raises(relay.MalformedDataError):
        next(mock.client.list_side_blocks())


@pytest.mark.parametrize("event_id", ["a\rb", "\u20ac"])
def test_event_id_that_no_header_can_carry_is_a_relay_error(mock, event_id):
    data = b'{"block_id":"b","parent_id":"a","height":1}'
    event = b"id: %b\nevent: held\ndata: %b\n\n" % (event_id.encode(), data)
    mock.responses.append(format_response(event))
    with pytest.raises(relay.MalformedDataError):
        next(mock.client.follow_events())


def test_malformed_argument_is_a_relay_error(mock):
    for call_client in (
        lambda: relay.decode_transaction_list(b"\1"),
        lambda: relay.Endpoint("address", "token"),
        lambda: relay.Endpoint(mock.address, "two\nlines"),
        lambda: mock.client.remove_transactions([b"short"]),
        lambda: next(mock.client.follow_events("two\nlines")),
    ):
        with pytest.raises(relay.RelayError) as error:
            call_client()
        assert isinstance(error.value, ValueError)


def test_event_stream_continues_after_status_500(mock):
    event = b'id: 1\nevent: held\ndata: {"block_id":"b","parent_id":"a","height":1}\n\n'
    mock.responses += [format_response(b"{}", 500), format_response(event)]
    assert next(mock.client.follow_events()).block_id == "b"


def test_reset_during_connect_is_an_unavailable_error(mock, monkeypatch):
    def reset_connection(*_):
        raise ConnectionResetError

    monkeypatch.setattr("socket.create_connection", reset_connection)
    with pytest.raises(relay.RelayUnavailableError, match="ConnectionResetError"):
        mock.client.get_status()


def test_empty_address_file_means_that_no_node_is_running(node):
    node.stop()
    (node.directory / "addresses.json").write_text("")
    with pytest.raises(relay.RelayUnavailableError, match="no node is running"):
        next(relay.RelayClient(node.directory).follow_events(reconnect_timeout_s=0))
    result = run_program("status", "--data-dir", node.directory, expected_status=1)
    assert b"no node is running" in result.stderr


def test_health_of_another_node_is_not_reported(node, tmp_path):
    for name in ("addresses.json", "api.token"):
        (tmp_path / name).write_bytes((node.directory / name).read_bytes())
    client = relay.RelayClient(tmp_path)
    assert (client.is_live(), client.is_ready()) == (False, False)


def test_failed_export_keeps_the_earlier_file(node, tmp_path):
    small_id, large_id = node.publish_block([b"a"]), node.publish_block([bytes(100_000)])
    output_directory = tmp_path / "exports"
    output_directory.mkdir()
    path, link_path = output_directory / "block", tmp_path / "link"
    link_path.symlink_to(path)
    arguments = "get-block", "--data-dir", node.directory, "--export"
    run_program(*arguments, path, small_id)
    path.chmod(0o640)
    contents = path.read_bytes()
    script = 'trap "" XFSZ; exec prlimit --fsize=4096 "$@"'
    command = ["sh", "-c", script, "sh", PROGRAM, *arguments, link_path, large_id]
    result = subprocess.run(command, capture_output=True, check=False)
    assert (result.returncode, b"File too large" in result.stderr) == (1, True)
    assert (path.read_bytes(), list(output_directory.iterdir())) == (contents, [path])
    run_program(*arguments, link_path, large_id)
    assert path.read_bytes().endswith(encode_list([bytes(100_000)]))
    assert path.stat().st_mode & 0o777 == 0o640


def test_reconnect_timeout_also_limits_an_unanswered_attempt(node):
    node.publish_block([])
    events = relay.RelayClient(node.directory).follow_events(reconnect_timeout_s=0.5)
    assert [next(events).type for _ in range(2)] == ["held", "delivered"]
    node.stop()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        addresses = {"api_listen": f"127.0.0.1:{listener.getsockname()[1]}"}
        (node.directory / "addresses.json").write_text(json.dumps(addresses))
        start_time = time.monotonic()
        with pytest.raises(relay.RelayUnavailableError, match="timed out"):
            next(events)
    assert time.monotonic() - start_time < 30

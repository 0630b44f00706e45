"""The bridge names a wrong option or credential, and survives a node's malformed responses."""

import http.client
import itertools
import socketserver
import subprocess
import threading

import pytest

from litecoin_site import BRIDGE_PROGRAM, ChildProcess
from node_process import TIMEOUT_S, wait_until


@pytest.mark.parametrize(
    ("arguments", "expected_status", "expected_text"),
    [
        ("", 2, "--data-dir"),
        ("--data-dir=d --finality-depth=1", 2, "--finality-depth"),
        ("--data-dir=d --p2p-address=localhost:1", 2, "--p2p-magic"),
        ("--data-dir=d --p2p-address=localhost:1 --p2p-magic=fabf", 1, "--p2p-magic"),
        ("--data-dir=d --prune-depth=-1", 1, '--prune-depth="-1"'),
        ("--data-dir=d --coinbase-tag=xyz", 1, "--coinbase-tag"),
        ("--api-url=http://localhost:1", 2, "--token-file"),
        ("--api-url=localhost:1 --token-file=absent", 1, "absent"),
    ],
)
def test_invalid_option_is_named(arguments, expected_status, expected_text):
    command = [BRIDGE_PROGRAM, "--rpc-address=localhost:1", "--rpc-cookie=c", *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == expected_status
    assert expected_text in result.stderr


def test_refused_credentials_end_the_bridge(start_site, tmp_path):
    site = start_site([], has_bridge=False)
    wait_until(site.find_best_id, "litecoind's start")
    (tmp_path / "wrong").write_text("user:0123456789abcdef\r\n")
    address, cookie_path = site.rpc_arguments
    for token_path, rpc_cookie, expected_text in (
        (site.relay.directory / "api.token", tmp_path / "wrong", "refuses the credentials"),
        (tmp_path / "wrong", cookie_path, "HTTP 401"),
    ):
        command = [BRIDGE_PROGRAM, "--rpc-address", address, "--rpc-cookie", rpc_cookie]
        command += ["--api-url", f"http://{site.relay.api_address}", "--token-file", token_path]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1
        assert expected_text in result.stderr


def test_wrong_magic_is_named_and_costs_only_the_compact_blocks(start_site):
    miner = start_site([], "--publish")
    site = start_site([miner], has_bridge=False)
    peer_options = ("--p2p-address", site.peer_address, "--p2p-magic=e3e1f3e8")
    site.start_bridge(*peer_options, rpc_address=site.rpc_arguments[0])
    site.bridge.wait_for_log("check --p2p-magic")
    site.wait_for_head(miner.mine_blocks(1)[0])


def test_malformed_response_of_the_node_is_retried(node, tmp_path):
    bodies = (b"\xe9chec", b"[" * 100_000, b"[" * 100_000 + b"]" * 100_000, b"{}", b'{"error":1}')
    responses = [b"Content-Length: %d\r\n\r\n%s" % (len(body), body) for body in bodies]
    responses += [b"Content-Length: %d\r\n\r\n" % 2**bits for bits in (50, 64)]
    indexes, served_indexes = itertools.count(), []

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            self.rfile.readline()
            self.rfile.read(int(http.client.parse_headers(self.rfile)["Content-Length"]))
            response = responses[(index := next(indexes)) % len(responses)]
            self.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n" + response)
            served_indexes.append(index)

    (tmp_path / "cookie").write_text("user:password")
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        bridge = ChildProcess(
            tmp_path / "bridge.log",
            *(BRIDGE_PROGRAM, "--data-dir", node.directory, "--rpc-cookie", tmp_path / "cookie"),
            f"--rpc-address=127.0.0.1:{server.server_address[1]}",
        )
        bridge.start()
        try:
            wait_until(lambda: len(served_indexes) > 2 * len(responses), "the retries")
            bridge.wait_for_log("did not answer")
        finally:
            bridge.stop()
            server.shutdown()

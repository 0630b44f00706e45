"""max_upload_mbps applies to all UDP traffic."""

import contextlib
import select
import socket
import time

import pytest

from node_process import TIMEOUT_S


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-handshakes-ignore-upload-limit.md"
)
def test_unanswered_dials_stay_within_the_upload_limit(start_node):
    limit_mbps, burst_bytes = 0.1, 10_000
    with contextlib.ExitStack() as cleanup:
        sockets = [cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(64)]
        peers = []
        for index, peer_socket in enumerate(sockets, 1):
            peer_socket.bind(("127.0.0.1", 0))
            peers.append(f"{index:064x}@127.0.0.1:{peer_socket.getsockname()[1]}")
        start_time = time.monotonic()
        start_node(peer=peers, max_upload_mbps=limit_mbps)
        received_bytes = 0
        while received_bytes < 60_000:
            readable_sockets, _, _ = select.select(sockets, [], [], TIMEOUT_S)
            received_bytes += len(readable_sockets[0].recv(2_000))
        elapsed_s = time.monotonic() - start_time
        assert received_bytes <= burst_bytes + elapsed_s * limit_mbps * 1e6 / 8

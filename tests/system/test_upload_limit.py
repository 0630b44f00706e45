"""max_upload_mbps applies to all UDP traffic."""

import contextlib
import select
import socket
import time

from node_process import TIMEOUT_S, wait_until


def open_silent_peers(cleanup, peer_count):
    """Returns the peer address of each socket."""
    peers = {}
    for index in range(1, peer_count + 1):
        peer_socket = cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        peer_socket.bind(("127.0.0.1", 0))
        peers[peer_socket] = f"{index:064x}@127.0.0.1:{peer_socket.getsockname()[1]}"
    return peers


def test_unanswered_dials_stay_within_the_upload_limit(start_node):
    limit_mbps, burst_bytes = 0.1, 10_000
    with contextlib.ExitStack() as cleanup:
        peers = open_silent_peers(cleanup, 64)
        start_time = time.monotonic()
        start_node(peer=list(peers.values()), max_upload_mbps=limit_mbps)
        received_bytes = 0
        while received_bytes < 60_000:
            readable_sockets, _, _ = select.select(list(peers), [], [], TIMEOUT_S)
            received_bytes += len(readable_sockets[0].recv(2_000))
        elapsed_s = time.monotonic() - start_time
        assert received_bytes <= burst_bytes + elapsed_s * limit_mbps * 1e6 / 8


def test_reachable_peers_connect_beside_many_unanswered_dials(start_node):
    servers = [start_node() for _ in range(4)]
    with contextlib.ExitStack() as cleanup:
        peers = list(open_silent_peers(cleanup, 60).values())
        client = start_node(
            peer=peers + [server.address for server in servers], max_upload_mbps=0.1
        )
        wait_until(lambda: client.get_status()["peer_count"] == 4, "four peers", timeout_s=20)

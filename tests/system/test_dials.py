"""Dials that cannot succeed must not prevent other handshakes."""

import contextlib
import socket


def test_outdated_node_id_does_not_block_the_current_one(node, start_node):
    outdated_address = f"{1:064x}@{node.options['listen']}"
    client = start_node(peer=[outdated_address, node.address])
    client.wait_for_status(tip_id=node.publish_block([b"transaction"]), peer_count=1)


def test_unanswered_dials_do_not_block_inbound_handshakes(start_node):
    with contextlib.ExitStack() as cleanup:
        addresses = []
        for index in range(160):
            silent_socket = cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            silent_socket.bind(("127.0.0.1", 0))
            addresses.append(f"{index // 4 + 1:064x}@127.0.0.1:{silent_socket.getsockname()[1]}")
        hub = start_node(peer=addresses)
        silent_socket.settimeout(60)
        assert silent_socket.recv(2048)  # The last address is dialled last.
        client = start_node(hub)
        client.wait_for_status(tip_id=hub.publish_block([b"transaction"]), peer_count=1)

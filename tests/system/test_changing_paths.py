"""Links whose path through a NAT changes."""

import contextlib
import select
import socket
import threading

from node_process import LISTEN_HOST, wait_until


class UdpNat:
    """Forwards each client port's flow to one server, from an external port of its own."""

    def __init__(self, server):
        host, port = server.options["listen"].split(":")
        self.server_address = host, int(port)
        self.sockets = contextlib.ExitStack()
        self.internal_socket = self.open_socket()
        self.address = f"{server.node_id}@{LISTEN_HOST}:{self.internal_socket.getsockname()[1]}"
        self.external_sockets = {}
        self.stale_clients = set()
        self.is_stopped = False
        self.thread = threading.Thread(target=self.forward_packets)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_stopped = True
        self.thread.join()
        self.sockets.close()

    def open_socket(self):
        udp_socket = self.sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        udp_socket.bind((LISTEN_HOST, 0))
        return udp_socket

    def forward_packets(self):
        while not self.is_stopped:
            flows = self.external_sockets
            clients = {external: client for client, external in flows.items()}
            for udp_socket in select.select([self.internal_socket, *clients], [], [], 0.02)[0]:
                data, source = udp_socket.recvfrom(2048)
                if clients.get(udp_socket, source) in self.stale_clients:
                    continue
                if udp_socket in clients:
                    self.internal_socket.sendto(data, clients[udp_socket])
                    continue
                if source not in flows:
                    flows[source] = self.open_socket()
                flows[source].sendto(data, self.server_address)


def test_stale_connection_tracking_entry_does_not_cut_a_node_off(node, start_node):
    with UdpNat(node) as nat:
        client = start_node()
        host, port = client.options["listen"].split(":")
        nat.stale_clients.add((host, int(port)))
        client.send_request("POST", "/v1/peers", {"address": nat.address})
        block_id = node.publish_block([b"transaction"])
        client.wait_for_status(tip_id=block_id)
        node.wait_for_status(tip_id=client.publish_block([b"other"], block_id))


def test_link_survives_repeated_changes_of_the_port(node, start_node):
    def list_addresses():
        return [peer["address"] for peer in node.get_json("/v1/peers")["peers"]]

    with UdpNat(node) as nat:
        client = start_node(peer=nat.address)
        tip_id = node.publish_block([b"transaction"])
        for _ in range(5):
            client.wait_for_status(tip_id=tip_id)
            old_addresses = list_addresses()
            nat.external_sockets = {}
            tip_id = node.publish_block([b"transaction"], tip_id)
            wait_until(lambda old=old_addresses: list_addresses() != old, "the new address")
        client.wait_for_status(tip_id=tip_id)
    assert node.read_log().count("peer connected") == 1

"""Adds a round-trip time to the link between one dialling node and its peer."""

import asyncio
import contextlib
import threading


class DelayingProtocol(asyncio.DatagramProtocol):
    def __init__(self, server_address, delay_s):
        self.server_address = server_address
        self.delay_s = delay_s

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, source):
        if source != self.server_address:
            self.client_address = source
        target = self.client_address if source == self.server_address else self.server_address
        asyncio.get_running_loop().call_later(self.delay_s, self.transport.sendto, data, target)


@contextlib.contextmanager
def open_delaying_proxy(node, rtt_s):
    """Yields the peer address under which the proxy reaches node."""
    host, port = node.options["listen"].split(":")
    protocol = DelayingProtocol((host, int(port)), rtt_s / 2)
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        endpoint = loop.create_datagram_endpoint(lambda: protocol, local_addr=(host, 0))
        transport, _ = loop.run_until_complete(endpoint)
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield f"{node.node_id}@{host}:{transport.get_extra_info('sockname')[1]}"
        finally:
            loop.call_soon_threadsafe(lambda: (transport.abort(), loop.call_soon(loop.stop)))
            thread.join()

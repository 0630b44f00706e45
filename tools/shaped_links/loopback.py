"""A shaped uplink and a TCP upload on the loopback interface of a private network namespace."""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterator

from .shaper import create_token_bucket, redirect_packets

CLONE_NEWNET = 0x40000000
TCP_CONGESTION = 13
SHAPED_ADDRESS = "127.0.0.2"


@contextlib.contextmanager
def shape_uplink(mbps: float, burst_bytes: int, queue_ms: float) -> Iterator[None]:
    """Packets from SHAPED_ADDRESS are queued after leaving their socket, as in a router."""
    with (
        create_token_bucket("uplink", mbps, burst_bytes, queue_ms),
        redirect_packets("lo", f"match ip src {SHAPED_ADDRESS}", ingress="uplink"),
    ):
        yield


@contextlib.contextmanager
def run_cubic_upload() -> Iterator[Callable[[], int]]:
    """Yields a function that returns the bytes received so far."""
    received_bytes = 0

    def send_data() -> None:
        with contextlib.suppress(OSError):
            while True:
                sender.sendall(bytes(1 << 20))

    def receive_data() -> None:
        nonlocal received_bytes
        with contextlib.suppress(OSError):
            while data := receiver.recv(1 << 20):
                received_bytes += len(data)

    with socket.create_server(("127.0.0.1", 0)) as listener, socket.socket() as sender:
        sender.setsockopt(socket.IPPROTO_TCP, TCP_CONGESTION, b"cubic")
        sender.bind((SHAPED_ADDRESS, 0))
        sender.connect(listener.getsockname())
        with listener.accept()[0] as receiver:
            threads = [threading.Thread(target=target) for target in (send_data, receive_data)]
            for thread in threads:
                thread.start()
            try:
                yield lambda: received_bytes
            finally:
                for connection in sender, receiver:
                    connection.shutdown(socket.SHUT_RDWR)
                for thread in threads:
                    thread.join()

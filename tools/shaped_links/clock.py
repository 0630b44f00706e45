"""Relates the machines' clocks to that of the first."""

import socket
import struct
import threading
import time

from local_node import CheckError

TIME_FORMAT = struct.Struct("<dd")
SAMPLE_COUNT = 20


def serve_clock(host: str, port: int) -> None:
    """Answers each request with its first value and the local time, until the process ends."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((host, port))

    def answer_requests() -> None:
        while True:
            request, address = server.recvfrom(TIME_FORMAT.size)
            if len(request) == TIME_FORMAT.size:
                server.sendto(
                    TIME_FORMAT.pack(TIME_FORMAT.unpack(request)[0], time.time()), address
                )

    threading.Thread(target=answer_requests, daemon=True).start()


def measure_clock_offset(host: str, port: int) -> float:
    """Returns the server's time less the local time, from the fastest of several round trips."""
    samples = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(1)
        for _ in range(SAMPLE_COUNT):
            client.sendto(TIME_FORMAT.pack(time.time(), 0), (host, port))
            try:
                send_time, server_time = TIME_FORMAT.unpack(client.recv(TIME_FORMAT.size))
            except TimeoutError:
                continue
            rtt_s = time.time() - send_time
            samples.append((rtt_s, server_time - send_time - rtt_s / 2))
    if not samples:
        raise CheckError(f"the first host does not answer clock requests at {host}:{port}")
    return float(min(samples)[1])

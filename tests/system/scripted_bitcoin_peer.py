"""A BIP 152 peer for blocks that litecoind cannot make."""

import contextlib
import ctypes
import ctypes.util
import hashlib
import queue
import struct
import threading
import time

from litecoin_site import REGTEST_MAGIC
from native_block import compute_hash
from node_process import TIMEOUT_S

MESSAGE_HEADER = struct.Struct("<4s12sI4s")
SODIUM = ctypes.CDLL(ctypes.util.find_library("sodium"))


def compute_merkle_root(hashes):
    while len(hashes) > 1:
        padded = hashes + hashes[-1:]
        hashes = [compute_hash(b"".join(padded[at : at + 2])) for at in range(0, len(hashes), 2)]
    return hashes[0]


def build_compact_block(header, nonce, coinbase, transaction_ids):
    key, output = hashlib.sha256(header + nonce).digest(), ctypes.create_string_buffer(8)
    count = len(transaction_ids)
    parts = [
        header,
        nonce,
        struct.pack(*(("<BI", 254, count) if count >> 16 else ("<BH", 253, count))),
    ]
    for transaction_id in transaction_ids:
        SODIUM.crypto_shorthash(output, transaction_id, ctypes.c_ulonglong(32), key)
        parts.append(output.raw[:6])
    return b"".join([*parts, b"\1\0", coinbase])


class ScriptedPeer:
    """Serves one connection. compact_blocks gets each cmpctblock with its arrival time."""

    def __init__(self, listener):
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.compact_blocks = queue.SimpleQueue()
        self.answers_pings = True
        listener.settimeout(TIMEOUT_S)
        threading.Thread(target=self._serve_connection, args=(listener,), daemon=True).start()

    def send_message(self, command, payload=b""):
        fields = bytes.fromhex(REGTEST_MAGIC), command, len(payload), compute_hash(payload)[:4]
        self._socket.sendall(MESSAGE_HEADER.pack(*fields) + payload)

    def _serve_connection(self, listener):
        self._socket, _ = listener.accept()
        with self._socket, self._socket.makefile("rb") as stream, contextlib.suppress(OSError):
            while header := stream.read(MESSAGE_HEADER.size):
                _, command, length, _ = MESSAGE_HEADER.unpack(header)
                command, payload = command.rstrip(b"\0"), stream.read(length)
                if command == b"version":
                    self.send_message(b"verack")
                elif command == b"ping" and self.answers_pings:
                    self.send_message(b"pong", payload)
                elif command == b"cmpctblock":
                    self.compact_blocks.put((payload, time.monotonic()))

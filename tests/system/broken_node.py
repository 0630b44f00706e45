"""A replacement for the blockrelay executable that gives one node of a testnet a defect.

Usage: broken_node.py DEFECT PROGRAM run OPTIONS...

The process always executes the real PROGRAM, so the testnet's signals reach the node. For a defect
of the API, a child process serves a proxy that alters the node's replies and exits with the node.
"""

import contextlib
import http.client
import http.server
import json
import os
import shutil
import sys
import threading
import time
from pathlib import Path

IDENTITY_FILES = ("node.key", "stream.key", "api.token", "config.toml")
EVENT_DELAY_S = 3.1  # Exceeds promise 5's limit.
# The public key of RFC 8032's first test vector, which signs no block.
UNUSED_PRODUCER_KEY = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"


def read_events(response):
    event = b""
    for line in response:
        event += line
        if not line.strip():
            yield event
            event = b""


def reorder_deliveries(events):
    """Swaps each pair of delivered events."""
    deferred_event = None
    for event in events:
        if b"event: delivered" not in event:
            yield event
        elif deferred_event is None:
            deferred_event = event
        else:
            yield event + deferred_event
            deferred_event = None


def delay_events(events):
    for event in events:
        if b"event: held" in event:
            time.sleep(EVENT_DELAY_S)
        yield event


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with contextlib.closing(http.client.HTTPConnection(self.server.node_address)) as upstream:
            upstream.request(self.command, self.path, body, dict(self.headers))
            response = upstream.getresponse()
            self.send_response_only(response.status)
            self.send_header("Content-Type", response.getheader("Content-Type"))
            if self.path.startswith("/v1/events") and response.status == 200:
                self.forward_events(response)
            else:
                self.forward_body(response)

    do_GET = do_POST = forward_request

    def forward_body(self, response):
        body = bytearray(response.read())
        is_block_read = self.command == "GET" and self.path.endswith("/transactions")
        if self.server.defect == "alter_bytes" and is_block_read:
            body[-1] ^= 1
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def forward_events(self, response):
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        transforms = {"reorder_deliveries": reorder_deliveries, "delay_events": delay_events}
        for event in transforms.get(self.server.defect, iter)(read_events(response)):
            self.wfile.write(b"%x\r\n%b\r\n" % (len(event), event))


def serve_proxy(defect, data_directory, node_directory):
    while not (node_directory / "addresses.json").exists():
        time.sleep(0.01)
    addresses = json.loads((node_directory / "addresses.json").read_text())
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    server.defect, server.node_address = defect, addresses["api_listen"]
    addresses["api_listen"] = f"127.0.0.1:{server.server_port}"
    (data_directory / "addresses.tmp").write_text(json.dumps(addresses))
    (data_directory / "addresses.tmp").rename(data_directory / "addresses.json")
    server.serve_forever()


def start_proxy(defect, data_directory):
    """Returns the node's own data directory, so that the testnet finds only the proxy's address."""
    node_directory = data_directory / "node"
    node_directory.mkdir(mode=0o700)
    for name in IDENTITY_FILES:
        shutil.copy(data_directory / name, node_directory)
    read_descriptor, write_descriptor = os.pipe()
    os.set_inheritable(write_descriptor, True)
    if os.fork() == 0:
        os.close(write_descriptor)
        arguments = (defect, data_directory, node_directory)
        threading.Thread(target=serve_proxy, args=arguments, daemon=True).start()
        os.read(read_descriptor, 1)  # Returns when the node exits.
        os._exit(0)
    return node_directory


def select_broken_node(data_directory):
    """Returns the data directory of the run's first caller."""
    link = data_directory.with_name("broken-node")
    with contextlib.suppress(FileExistsError):
        link.symlink_to(data_directory)
    return link.readlink()


def run_node(defect, command):
    directory_index = command.index("--data-dir") + 1
    data_directory = Path(command[directory_index])
    if defect == "delete_blocks":  # Only a restarted node has any.
        for path in data_directory.glob("blocks/*.block"):
            path.unlink()
    elif "--producer-key" not in command and select_broken_node(data_directory) == data_directory:
        if defect == "refuse_blocks":
            command[command.index("--producer") + 1] = UNUSED_PRODUCER_KEY
        else:
            command[directory_index] = str(start_proxy(defect, data_directory))
    os.execv(command[0], command)


if __name__ == "__main__":
    run_node(sys.argv[1], sys.argv[2:])

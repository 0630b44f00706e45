"""A regtest litecoind without peers, with its relay and its bridge."""

import hashlib
import os
import signal
import socket
import struct
import subprocess
import sys

from bitcoin_bridge.rpc import RpcClient, RpcError
from node_process import REPOSITORY, TIMEOUT_S, wait_until

ENVIRONMENT = os.environ | {"PYTHONPATH": f"{REPOSITORY}/clients/python:{REPOSITORY}/examples"}
# Pays to the hash of the witness script OP_TRUE, so spending needs no wallet.
OUTPUT_SCRIPT = b"\x00\x20" + hashlib.sha256(b"\x51").digest()
FEE = 100_000


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def make_transaction(input_id, input_index, input_value, output_count):
    outpoint = bytes.fromhex(input_id)[::-1] + struct.pack("<I", input_index)
    output = struct.pack("<qB", (input_value - FEE) // output_count, 34) + OUTPUT_SCRIPT
    inputs = b"\1" + outpoint + b"\0\xff\xff\xff\xff"
    outputs = bytes([output_count]) + output * output_count
    return b"\2\0\0\0\0\1" + inputs + outputs + b"\1\1\x51" + bytes(4)


class ChildProcess:
    def __init__(self, log_path, *command):
        self.log_path = log_path
        self.command = command

    def start(self):
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.command, env=ENVIRONMENT, stdout=log, stderr=log)

    def stop(self, stop_signal=signal.SIGKILL):
        assert self.process.poll() is None, self.log_path.read_text()
        self.process.send_signal(stop_signal)
        self.process.wait(TIMEOUT_S)


class LitecoinSite:
    def __init__(self, relay, *bridge_options):
        self.relay = relay
        directory = relay.directory.with_suffix(".litecoin")
        directory.mkdir()
        port = find_free_port()
        self.rpc_arguments = (f"127.0.0.1:{port}", directory / "regtest/.cookie")
        self.ledger = ChildProcess(
            directory / "litecoind.log",
            *("litecoind", "-regtest", f"-datadir={directory}", f"-rpcport={port}", "-par=1"),
            *("-listen=0", "-connect=0", "-dnsseed=0", "-disablewallet"),
        )
        self.bridge = ChildProcess(
            directory / "bridge.log",
            *(sys.executable, "-m", "bitcoin_bridge", f"--data-dir={relay.directory}"),
            *("--rpc-address", self.rpc_arguments[0], "--rpc-cookie", self.rpc_arguments[1]),
            *bridge_options,
        )

    def call_method(self, method, *parameters):
        return RpcClient(*self.rpc_arguments).call_method(method, *parameters)

    def find_best_id(self):
        try:
            return self.call_method("getbestblockhash")
        except RpcError:
            return None

    def mine_blocks(self, block_count, script=OUTPUT_SCRIPT):
        wait_until(self.find_best_id, "litecoind's start")
        return self.call_method("generatetodescriptor", block_count, f"raw({script.hex()})")

    def find_relay_head(self):
        head_id = self.relay.get_status()["head_id"]
        return self.relay.get_json(f"/v1/blocks/{head_id}") if head_id else {}

    def wait_for_head(self, native_id):
        wait_until(lambda: self.find_best_id() == native_id, f"best block {native_id}")
        wait_until(lambda: self.find_relay_head().get("extra") == native_id, f"head {native_id}")

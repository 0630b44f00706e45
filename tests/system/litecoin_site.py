"""A regtest litecoind with its relay, and its bridge as its only peer."""

import contextlib
import hashlib
import shutil
import signal
import socket
import struct
import subprocess

from block_format import CHAIN_ID
from blockrelay_client import RelayClient
from litecoin_rpc import RpcError, call_method
from node_process import PROGRAM, TIMEOUT_S, wait_until

BRIDGE_PROGRAM = PROGRAM.with_name("blockrelay-bitcoin-bridge")
REGTEST_MAGIC = "fabfb5da"
# Pays to the hash of the witness script OP_TRUE, so spending needs no wallet.
OUTPUT_SCRIPT = b"\x00\x20" + hashlib.sha256(b"\x51").digest()
FEE = 100_000
COINBASE_VALUE = 50 * 10**8
COINBASE_WITNESS_BYTES = 34


@contextlib.contextmanager
def reserve_port():
    """Yields a port that litecoind can bind, but that a relay's bind to port 0 cannot get."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


def make_transaction(input_id, input_index, input_value, output_count):
    outpoint = bytes.fromhex(input_id)[::-1] + struct.pack("<I", input_index)
    output = struct.pack("<qB", (input_value - FEE) // output_count, 34) + OUTPUT_SCRIPT
    inputs = b"\1" + outpoint + b"\0\xff\xff\xff\xff"
    outputs = bytes([output_count]) + output * output_count
    return b"\2\0\0\0\0\1" + inputs + outputs + b"\1\1\x51" + bytes(4)


def strip_coinbase_witness(coinbase):
    return coinbase[:4] + coinbase[6 : -4 - COINBASE_WITNESS_BYTES] + coinbase[-4:]


class ChildProcess:
    def __init__(self, log_path, *command):
        self.log_path = log_path
        self.command = command
        self.process = None

    def start(self):
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def stop(self, stop_signal=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            assert process.poll() is None, self.read_log()
            process.send_signal(stop_signal)
            process.wait(TIMEOUT_S)

    def wait_for_exit(self):
        exit_status = self.process.wait(TIMEOUT_S)
        self.process = None
        return exit_status

    def read_log(self):
        return self.log_path.read_text()

    def wait_for_log(self, text):
        wait_until(lambda: text in self.read_log(), f"{text!r} in {self.log_path}")


class LitecoinSite:
    def __init__(self, relay, port, peer_port, ledger_options):
        self.relay = relay
        self.client = RelayClient(relay.directory)
        directory = relay.directory.with_suffix(".litecoin")
        directory.mkdir()
        self.rpc_arguments = (f"127.0.0.1:{port}", directory / "regtest/.cookie")
        self.peer_address = f"127.0.0.1:{peer_port}"
        self.ledger = ChildProcess(
            directory / "litecoind.log",
            # Debian's wrapper creates ~/.litecoin, which fails if another one does so at once.
            *("env", f"HOME={directory}"),
            *("litecoind", "-regtest", f"-datadir={directory}", f"-rpcport={port}", "-par=1"),
            *(f"-whitebind=noban@{self.peer_address}", "-listenonion=0"),
            *("-connect=0", "-dnsseed=0", "-disablewallet", *ledger_options),
        )
        self.bridge = ChildProcess(directory / "bridge.log")

    def start_bridge(self, *options, rpc_address=None):
        """Replaces a running bridge. With rpc_address, a proxy's, it is not the node's peer."""
        if not rpc_address:
            options += ("--p2p-address", self.peer_address, "--p2p-magic", REGTEST_MAGIC)
        self.bridge.stop()
        self.bridge.command = (
            *(BRIDGE_PROGRAM, f"--data-dir={self.relay.directory}"),
            *("--rpc-address", rpc_address or self.rpc_arguments[0]),
            *("--rpc-cookie", self.rpc_arguments[1], *options),
        )
        self.bridge.start()

    def wipe_relay(self):
        """Restarts the relay with the same identity and token, but without blocks."""
        self.relay.stop()
        for path in self.relay.directory.iterdir():
            if path.name == "blocks":
                shutil.rmtree(path)
            elif path.name.startswith("index.sqlite"):
                path.unlink()
        self.relay.start()

    def call_method(self, method, *parameters):
        return call_method(*self.rpc_arguments, method, *parameters)

    def find_best_id(self):
        try:
            return self.call_method("getbestblockhash")
        except RpcError:
            return None

    def mine_blocks(self, block_count, script=OUTPUT_SCRIPT):
        wait_until(self.find_best_id, "litecoind's start")
        return self.call_method("generatetodescriptor", block_count, f"raw({script.hex()})")

    def read_block(self, native_id):
        return bytes.fromhex(self.call_method("getblock", native_id, 0))

    def copy_blocks(self, source, native_ids):
        """Stands in for the native gossip."""
        wait_until(self.find_best_id, "litecoind's start")
        for native_id in native_ids:
            self.call_method("submitblock", source.read_block(native_id).hex())

    def publish_copies(self, native_ids, convert_block=lambda data: [data], parent_id=CHAIN_ID):
        """The default encoding gives other IDs than a bridge's, as another producer's key would."""
        block_ids = [parent_id]
        for native_id in native_ids:
            entries, extra = convert_block(self.read_block(native_id)), bytes.fromhex(native_id)
            block_ids.append(self.client.publish_block(block_ids[-1], entries, extra)["block_id"])
        return block_ids[1:]

    def wait_for_rejection(self, block_id):
        target = f"/v1/blocks/{block_id}"
        wait_until(lambda: self.relay.send_request("GET", target).status == 410, target)

    def find_relay_head(self):
        head_id = self.relay.get_status()["head_id"]
        response = self.relay.send_request("GET", f"/v1/blocks/{head_id or CHAIN_ID}")
        return response.get_json() if response.status == 200 else {}

    def wait_for_head(self, native_id):
        wait_until(lambda: self.find_best_id() == native_id, f"best block {native_id}")
        wait_until(lambda: self.find_relay_head().get("extra") == native_id, f"head {native_id}")


@contextlib.contextmanager
def open_sites(start_node):
    """Yields a function that starts a site. relay_options are those of start_node."""
    with contextlib.ExitStack() as cleanup:

        def start_site(
            peer_sites, *bridge_options, has_bridge=True, ledger_options=(), **relay_options
        ):
            relay = start_node(*(peer.relay for peer in peer_sites), **relay_options)
            ports = [cleanup.enter_context(reserve_port()) for _ in range(2)]
            site = LitecoinSite(relay, *ports, ledger_options)
            cleanup.callback(site.ledger.stop)
            cleanup.callback(site.bridge.stop)
            site.ledger.start()
            if has_bridge:
                site.start_bridge(*bridge_options)
            return site

        yield start_site

"""A large compact block crosses two bridges. With `pytest -s`, this prints their times."""

import contextlib
import os
import random
import socket
import time
from types import SimpleNamespace

from litecoin_site import REGTEST_MAGIC
from native_block import HEADER_BYTES, compute_hash
from node_process import TIMEOUT_S, wait_until
from rpc_proxy import run_rpc_proxy
from scripted_bitcoin_peer import ScriptedPeer, build_compact_block, compute_merkle_root

TRANSACTION_COUNT = int(os.environ.get("BLOCKRELAY_TEST_TRANSACTION_COUNT", "2000"))


def make_transaction(generator):
    """Has 214 bytes."""
    script = b"\x9a" + generator.randbytes(154)
    return b"\2\0\0\0\1" + generator.randbytes(36) + script + bytes(4) + b"\1" + bytes(13)


def start_scripted_bridge(cleanup, site, pool, *options):
    """The bridge takes pool for the node's. Returns its peer."""
    # The bridge asks for this after every 100 transactions of the pool.
    initial_best_id = wait_until(site.find_best_id, "litecoind's start")

    def call_method(method, *parameters):
        if method == "getbestblockhash" and initial_best_id:
            return initial_best_id
        if method == "getrawmempool":
            return list(pool)
        if method == "getrawtransaction":
            return pool[parameters[0]].hex()
        return site.call_method(method, *parameters)

    peer = ScriptedPeer(cleanup.enter_context(socket.create_server(("127.0.0.1", 0))))
    node = SimpleNamespace(call_method=call_method, bridge=site.bridge)
    proxy = cleanup.enter_context(run_rpc_proxy(node))
    options += "--p2p-address", peer.address, "--p2p-magic", REGTEST_MAGIC
    site.start_bridge(*options, rpc_address=proxy.address)
    site.relay.wait_for_status(pool_transaction_count=len(pool))
    initial_best_id = None
    site.bridge.wait_for_log("connected to the node as a peer")
    return peer


def test_compact_block_crosses_bridges_without_its_pool_transactions(start_site):
    generator = random.Random(1)
    coinbase, *transactions = (make_transaction(generator) for _ in range(TRANSACTION_COUNT + 1))
    pool = {compute_hash(transaction)[::-1].hex(): transaction for transaction in transactions}
    generator.shuffle(transactions)
    transaction_ids = list(map(compute_hash, transactions))
    miner = start_site([], has_bridge=False)
    site = start_site([miner], has_bridge=False)
    with contextlib.ExitStack() as cleanup:
        sender = start_scripted_bridge(cleanup, miner, pool, "--publish")
        receiver = start_scripted_bridge(cleanup, site, pool)
        (parent_id,) = miner.mine_blocks(1)
        for either_site in (miner, site):
            either_site.wait_for_head(parent_id)
        receiver.answers_pings = False  # Otherwise litecoind would reject the block.
        root = compute_merkle_root([compute_hash(coinbase), *transaction_ids])
        header = bytes(4) + bytes.fromhex(parent_id)[::-1] + root + bytes(12)
        message = build_compact_block(header, bytes(8), coinbase, transaction_ids)
        start_time = time.monotonic()
        sender.send_message(b"cmpctblock", message)
        received = b""
        while not received.startswith(header):
            received, end_time = receiver.compact_blocks.get(timeout=TIMEOUT_S)
        published, held = (each.client.get_diagnostics()["blocks"][-1] for each in (miner, site))
    nonce = received[HEADER_BYTES : HEADER_BYTES + 8]
    assert received == build_compact_block(header, nonce, coinbase, transaction_ids)
    assert held["missing_transaction_count"] == 2  # The header's entry and the coinbase.
    held_ms = held["started_at_monotonic_ms"] + held["stage_ms"]["held"]
    signed_ms = published["started_at_monotonic_ms"]
    print(f"cmpctblock to signed header: {signed_ms - 1e3 * start_time:.0f} ms")
    print(f"held to cmpctblock: {1e3 * end_time - held_ms:.0f} ms")

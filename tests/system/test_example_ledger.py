"""Runs examples/ledger on real nodes while either side is killed, restarted or wiped."""

import contextlib
import os
import signal
import sqlite3
import subprocess
import sys
from unittest.mock import Mock

import pytest

from blockrelay_client import ApiError, ConflictError, RelayClient, RelayError
from disk_faults import wipe_storage
from ledger.mirror import mirror_pool, read_transactions
from ledger.producer import publish_next_block
from ledger.store import LedgerStore
from node_process import REPOSITORY, TIMEOUT_S, get_program_output, wait_until

ENVIRONMENT = os.environ | {"PYTHONPATH": f"{REPOSITORY}/clients/python:{REPOSITORY}/examples"}


class LedgerProcess:
    def __init__(self, node, producer_index, producer_count):
        self.node = node
        self.database_path = node.directory.with_suffix(".sqlite")
        self.command = [sys.executable, "-m", "ledger", "--database", self.database_path]
        self.run_arguments = [
            f"--data-dir={node.directory}",
            f"--producer-index={producer_index}",
            f"--producer-count={producer_count}",
            "--interval-s=0.03",
        ]
        self.submit_transactions([])

    def start(self):
        command = [*self.command, "run", *self.run_arguments]
        self.process = subprocess.Popen(command, env=ENVIRONMENT)

    def stop(self, stop_signal=signal.SIGKILL):
        self.process.send_signal(stop_signal)
        self.process.wait(TIMEOUT_S)

    def submit_transactions(self, transactions):
        lines = b"\n".join(transactions)
        subprocess.run([*self.command, "submit"], input=lines, env=ENVIRONMENT, check=True)

    def query_rows(self, query):
        with contextlib.closing(sqlite3.connect(self.database_path, TIMEOUT_S)) as database:
            return database.execute(query).fetchall()

    def list_blocks(self):
        return self.query_rows("SELECT height, block_id FROM blocks ORDER BY rowid")

    def get_execution_counts(self):
        return dict(self.query_rows("SELECT body, execution_count FROM executions"))

    def wait_for_height(self, height):
        wait_until(lambda: len(self.list_blocks()) >= height, f"ledger height {height}")

    def wait_for_executions(self, transactions):
        wait_until(lambda: self.get_execution_counts().keys() >= set(transactions), "execution")


@pytest.fixture
def start_ledger(start_node):
    with contextlib.ExitStack() as cleanup:

        def start_process(node, producer_index, producer_count):
            ledger = LedgerProcess(node, producer_index, producer_count)
            ledger.start()
            cleanup.callback(ledger.stop)
            return ledger

        yield start_process


def wipe_and_replace_key(node, key_path):
    """Restarts node with a new, additional producer. Returns its public key."""
    node.stop()
    wipe_storage(node)
    public_key = get_program_output("keygen", "--output", key_path)
    producers = node.options["producer"]
    producers = producers if isinstance(producers, list) else [producers]
    node.options |= {"producer_key": key_path, "producer": [*producers, public_key]}
    node.start()
    return public_key


def test_each_block_is_consumed_once_across_restarts(start_node, start_ledger):
    nodes = []
    for _ in range(3):
        nodes.append(start_node(*nodes))
    ledgers = [start_ledger(node, index, 3) for index, node in enumerate(nodes)]
    wiped_node = nodes[2]
    faults = [
        ([ledgers[0]], signal.SIGKILL),
        ([nodes[1]], signal.SIGKILL),
        ([wiped_node], signal.SIGKILL),
        ([ledgers[1], nodes[1]], signal.SIGTERM),
        ([*ledgers, wiped_node], signal.SIGKILL),
    ]
    submitted = []
    for fault_index, (processes, stop_signal) in enumerate(faults):
        ledgers[2].wait_for_height(len(ledgers[2].list_blocks()) + 3)
        transactions = [f"transaction {fault_index}.{index}".encode() for index in range(200)]
        ledgers[fault_index % 3].submit_transactions(transactions)
        submitted += transactions
        assert all(ledger.process.poll() is None for ledger in ledgers)
        for process in processes:
            process.stop(stop_signal)
        if wiped_node in processes:
            wipe_storage(wiped_node)
        for process in processes:
            process.start()

    height = nodes[0].get_status()["tip_height"] + 3
    for ledger in ledgers:
        ledger.wait_for_executions(submitted)
        ledger.wait_for_height(height)
    expected_blocks = [
        (block["height"], block["block_id"])
        for index in range(height)
        for block in nodes[0].get_json(f"/v1/blocks?height={index + 1}")["blocks"]
    ]
    assert len(expected_blocks) == height, "a producer signed two blocks at one height"
    for producer_index, ledger in enumerate(ledgers):
        assert ledger.list_blocks()[:height] == expected_blocks
        assert ledger.get_execution_counts() == dict.fromkeys(submitted, 1)
        turns = ledger.query_rows("SELECT DISTINCT (height - 1) % 3 FROM proposals")
        assert turns == [(producer_index,)]
        ledger.node.wait_for_status(pool_transaction_count=0)


def test_wiped_relay_without_peers_regains_its_block_and_pool(node, start_ledger):
    ledger = start_ledger(node, producer_index=0, producer_count=3)
    ledger.wait_for_height(1)
    tip_id = node.get_status()["tip_id"]
    ledger.submit_transactions([b"first", b"second", b"third"])
    node.wait_for_status(pool_transaction_count=3)
    node.stop(signal.SIGKILL)
    wipe_storage(node)
    node.start()
    node.wait_for_status(pool_transaction_count=3, tip_id=tip_id)

    node.publish_block([b"second"], tip_id)
    node.wait_for_status(pool_transaction_count=2)
    assert ledger.get_execution_counts() == {b"second": 1}


def test_replaced_key_signs_no_second_block_at_an_executed_height(node, start_ledger, tmp_path):
    ledger = start_ledger(node, producer_index=0, producer_count=3)
    ledger.wait_for_height(1)
    tip_id = node.get_status()["tip_id"]
    ledger.stop()
    wipe_and_replace_key(node, tmp_path / "second.key")
    # The producer's thread may run before the one that imports the executed blocks.
    client = RelayClient(node.directory)
    publish_next_block(client, LedgerStore(ledger.database_path), client.get_status())
    assert node.get_status()["held_block_count"] == 0
    ledger.start()
    node.wait_for_status(finalized_id=tip_id)


def test_replaced_key_does_not_sign_an_unexecuted_proposal(node, tmp_path):
    store, client = LedgerStore(tmp_path / "ledger.sqlite"), RelayClient(node.directory)
    node.wait_for_status(ready=True)
    publish_next_block(client, store, client.get_status())
    block_id, first_key_path = node.get_status()["tip_id"], node.options["producer_key"]
    wipe_and_replace_key(node, tmp_path / "second.key")
    for _ in range(2):
        with pytest.raises(ConflictError, match="does not sign with producer_key"):
            publish_next_block(client, store, client.get_status())
    assert not client.list_blocks(1)
    node.stop()
    node.options["producer_key"] = first_key_path
    node.start()
    publish_next_block(client, store, client.get_status())
    assert node.get_status()["tip_id"] == block_id


@pytest.mark.parametrize("fault", ["revocation", "stop", "kill", "replacement"])
def test_replaced_key_signs_a_proposal_whose_only_request_was_refused(node, tmp_path, fault):
    store, client = LedgerStore(tmp_path / "ledger.sqlite"), RelayClient(node.directory)
    node.wait_for_status(ready=True)
    status = client.get_status()
    if fault == "revocation":
        client.set_producers([{"key": status["producer_key"], "first_height": 2}])
    elif fault == "replacement":
        wipe_and_replace_key(node, tmp_path / "second.key")
    else:
        node.stop(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
    with pytest.raises(RelayError):
        publish_next_block(client, store, status)
    public_key = wipe_and_replace_key(node, tmp_path / "third.key")
    publish_next_block(client, store, client.get_status())
    assert [block["producer_key"] for block in client.list_blocks(1)] == [public_key]


def test_node_without_a_key_refuses_every_expected_producer_key(start_node, producer_key):
    client = RelayClient(start_node(producer_key=None).directory)
    status = client.get_status()
    assert status["producer_key"] is None
    for key, message in ((producer_key.public_key, "409"), ("ab", "400"), ("", "400")):
        with pytest.raises(ApiError, match=f"^{message} .*producer_key"):
            client.publish_block(status["tip_id"], [], producer_key=key)


def test_ledger_stops_instead_of_skipping_pruned_blocks(node, start_ledger, capfd):
    node.publish_chain(2)
    node.send_request("POST", "/v1/prune", {"below_height": 2}).get_json()
    ledger = start_ledger(node, producer_index=0, producer_count=1)
    assert ledger.process.wait(TIMEOUT_S) == 1
    assert "height=2 was never consumed" in capfd.readouterr().err
    assert not ledger.list_blocks()


def test_ledger_rejects_an_invalid_branch_and_continues(node, start_ledger):
    invalid_id = node.publish_block([bytes(3_000)])
    descendant_ids = node.publish_chain(5, invalid_id)
    ledger = start_ledger(node, producer_index=0, producer_count=1)
    wait_until(lambda: node.get_status()["finalized_height"] >= 3, "finality")
    for block_id in (invalid_id, *descendant_ids):
        assert node.send_request("GET", f"/v1/blocks/{block_id}").status == 410
    assert not ledger.get_execution_counts()


def test_ledger_imports_its_chain_into_a_wiped_relay_with_retention(start_node, start_ledger):
    node = start_node(retain_height_count=2)
    start_ledger(node, producer_index=9, producer_count=10)
    head_id = node.publish_chain(8)[-1]
    node.wait_for_status(finalized_id=head_id, prune_height=6)
    node.stop(signal.SIGKILL)
    wipe_storage(node)
    node.start()
    node.wait_for_status(finalized_id=head_id, held_block_count=3)


def test_ledger_spreads_a_draft_before_its_turn(node, start_node, start_ledger):
    peer = start_node(node)
    node.wait_for_status(peer_count=1)
    peer.wait_for_status(ready=True)  # A node that is catching up ignores drafts.
    ledger = start_ledger(node, producer_index=1, producer_count=2)
    ledger.submit_transactions([b"first", b"second"])
    peer.wait_for_status(draft_count=1, tip_height=0)
    peer.publish_block([])
    peer.wait_for_status(tip_height=2)
    assert peer.wait_for_transactions(peer.get_status()["tip_id"]) == b"\5\0\0\0first\6\0\0\0second"


def test_ledger_publishes_and_reads_by_handles(node, tmp_path, monkeypatch):
    store, client = LedgerStore(tmp_path / "ledger.sqlite"), RelayClient(node.directory)
    node.wait_for_status(ready=True)
    store.submit_transactions([b"first", b"second"])
    mirror_pool(client, store, client.get_status()["pool_epoch"])
    store.submit_transactions([b"unmirrored"])
    publish_block = Mock(wraps=client.publish_block)
    monkeypatch.setattr(client, "publish_block", publish_block)
    publish_next_block(client, store, client.get_status())
    assert list(map(bool, publish_block.call_args.args[1].handles)) == [True, True, False]

    block_id, expected = node.get_status()["tip_id"], [b"first", b"second", b"unmirrored"]
    with monkeypatch.context() as patch:
        patch.setattr(client, "get_block_transactions", None)
        assert read_transactions(client, store, block_id)[0] == expected
    assert read_transactions(client, LedgerStore(tmp_path / "other.sqlite"), block_id) == (
        expected,
        expected,
    )


def test_resubmitted_transaction_is_not_executed_again(node, start_ledger):
    ledger = start_ledger(node, producer_index=0, producer_count=1)
    ledger.submit_transactions([b"first"])
    wait_until(lambda: not ledger.query_rows("SELECT 1 FROM pool"), "an empty pool")
    ledger.submit_transactions([b"first", b"second"])
    ledger.wait_for_executions([b"second"])
    assert ledger.get_execution_counts() == {b"first": 1, b"second": 1}


def test_ledger_survives_the_replacement_of_the_token(node, start_ledger, capfd):
    ledger = start_ledger(node, producer_index=0, producer_count=1)
    ledger.wait_for_height(1)
    (node.directory / "api.token").write_text("ab" * 32)
    wait_until(lambda: "401 unauthorized" in capfd.readouterr().err, "status 401")
    node.stop()
    node.start()
    assert ledger.process.poll() is None
    ledger.submit_transactions([b"first"])
    ledger.wait_for_executions([b"first"])


def test_ledger_rejects_a_side_branch_whose_start_is_pruned(node, start_ledger):
    block_ids = node.publish_chain(3)
    ledger = start_ledger(node, producer_index=9, producer_count=10)
    ledger.wait_for_height(3)
    ledger.stop()
    node.stop(signal.SIGKILL)
    wipe_storage(node)
    node.start()
    assert node.publish_chain(3) == block_ids
    side_id = node.publish_block([], node.publish_block([b"competitor"]))
    node.send_request("POST", "/v1/prune", {"below_height": 2}).get_json()
    ledger.start()
    wait_until(lambda: node.send_request("GET", f"/v1/blocks/{side_id}").status == 410, "rejection")
    node.publish_block([b"first"], block_ids[-1])
    ledger.wait_for_executions([b"first"])


def test_drafted_transactions_are_validated_before_their_block(node, start_node, start_ledger):
    receiver = start_node(node)
    for process in (node, receiver):
        process.wait_for_status(ready=True, peer_count=1)
    ledger = start_ledger(receiver, 4, 5)
    client, store = RelayClient(node.directory), LedgerStore(ledger.database_path)
    draft_id, drafted = client.create_draft(1), []

    def append_transaction():
        """The ledger misses the hints before its subscription."""
        drafted.append(b"drafted %d" % len(drafted))
        client.append_to_draft(draft_id, len(drafted) - 1, drafted[-1:])
        return ledger.query_rows("SELECT 1 FROM handles")

    wait_until(append_transaction, "the first validation")
    invalid = bytes(3_000)
    client.append_to_draft(draft_id, len(drafted), [invalid, b"never published"])
    expected = {(transaction,) for transaction in [*drafted, b"never published"]}
    wait_until(lambda: set(ledger.query_rows("SELECT body FROM handles")) == expected, "validation")
    ledger.stop()
    chain_id = client.get_status()["chain_id"]
    invalid_id = node.publish_block([*drafted, invalid], chain_id)
    receiver.wait_for_transactions(invalid_id)
    assert read_transactions(RelayClient(receiver.directory), store, invalid_id)[1] == [invalid]
    block_id = node.publish_block(drafted, chain_id)
    ledger.start()
    ledger.wait_for_executions(drafted)
    assert ledger.list_blocks() == [(1, block_id)]
    receiver.wait_for_status(pool_transaction_count=0)

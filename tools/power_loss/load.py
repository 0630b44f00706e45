"""Publishes blocks from every node and records their replies and events, until it is killed."""

import queue
import random
import threading
import time
from collections.abc import Callable
from dataclasses import asdict
from functools import partial
from hashlib import sha256

from blockrelay_client import ApiError, RelayClient, RelayError, encode_transaction_list
from local_node import CheckError

from .cluster import LEDGER_NODE_NAME, Cluster
from .decisions import make_decisions
from .record import Record

# Mostly small blocks, so that a power loss is likely to interrupt a commit. The largest is 4 MB,
# and its receiver writes the known transactions early.
TRANSACTION_COUNTS = (0, 1, 20, 300, 3_000, 20_000)
TRANSACTION_COUNT_WEIGHTS = (5, 20, 40, 26, 6, 3)
# With the pool log, each block repeats its producer's latest large transactions. It is then held
# after a few writes, and the block files fall behind on a disk below about 50 MB/s.
REPEATED_TRANSACTION_COUNT = 100
REPEATED_TRANSACTION_BYTES = 20_000
POOL_LOG_LEAD_S = 0.25
MAX_TRANSACTION_BYTES = 425
POOL_HIT_RATE = 0.95
MAX_PUBLISH_INTERVAL_S = 0.1
# These calls name an earlier block, whose index entry may have left the node's memory.
OLD_PARENT_RATE = 0.1
REPEATED_CALL_RATE = 0.05
DRAFT_RATE = 0.5
MIN_DRAFT_TRANSACTION_COUNT = 3_000
# Lets the peer receive and write the draft.
DRAFT_LEAD_S = 0.5
# Each pair builds its own branches, which the check's final phase must transfer.
LINKS = (("node0", "node1"), ("node2", "node3"))
# A power loss may kill the nodes just before this process. That is not a failure of the load.
ERROR_DELAY_S = 2.0

# Pauses the other producers, whose blocks would make a draft expire.
_DRAFT_LOCK = threading.Lock()

Clients = dict[str, RelayClient]


def _spread_draft(producer: RelayClient, transactions: list[bytes]) -> None:
    """The draft is a hint, which an older program, a limit or a new tip may refuse."""
    try:
        draft_id = producer.create_draft(producer.get_status()["tip_height"] + 1)
        producer.append_to_draft(draft_id, 0, transactions[: len(transactions) * 9 // 10])
        time.sleep(DRAFT_LEAD_S)
    except ApiError as error:
        if error.status not in (404, 409):
            raise


def _replace_repeated_transactions(
    repeated: list[bytes], generator: random.Random, clients: Clients
) -> list[bytes]:
    """Replaces the oldest two, and gives the nodes time to log the new ones."""
    new_count = REPEATED_TRANSACTION_COUNT - len(repeated[2:])
    added = [generator.randbytes(REPEATED_TRANSACTION_BYTES) for _ in range(new_count)]
    for client in clients.values():
        client.add_transactions(added)
    time.sleep(POOL_LOG_LEAD_S)
    return repeated[2:] + added


def _publish_blocks(
    name: str, clients: Clients, record: Record, seed: int, uses_pool_log: bool
) -> None:
    """extra is the transaction list's SHA-256, so even an unconfirmed block can be checked."""
    producer = clients[name]
    generator = random.Random(f"{seed} {len(record.publish_counts)} {name}")
    block_ids = [producer.get_status()["chain_id"], *record.signatures[name]]
    first_call = None
    repeated: list[bytes] = []
    while True:
        (count,) = generator.choices(TRANSACTION_COUNTS, TRANSACTION_COUNT_WEIGHTS)
        sizes = generator.choices(range(1, MAX_TRANSACTION_BYTES + 1), k=count)
        transactions = [generator.randbytes(size) for size in sizes]
        for client in clients.values():
            client.add_transactions(generator.sample(transactions, int(count * POOL_HIT_RATE)))
        if uses_pool_log:
            repeated = _replace_repeated_transactions(repeated, generator, clients)
            transactions += repeated
        extra = sha256(encode_transaction_list(transactions)).digest()
        has_draft = count >= MIN_DRAFT_TRANSACTION_COUNT and generator.random() < DRAFT_RATE
        with _DRAFT_LOCK:
            if has_draft:
                _spread_draft(producer, transactions)
        parent_id = producer.get_status()["tip_id"]
        if generator.random() < OLD_PARENT_RATE:
            parent_id = generator.choice(block_ids)
        call = (parent_id, transactions, extra)
        first_call = first_call or call
        if generator.random() < REPEATED_CALL_RATE:
            call = first_call
        block = producer.publish_block(*call)
        block_ids.append(block["block_id"])
        record.append_entry(
            "publish", node=name, block_id=block["block_id"], signature=block["signature"]
        )
        time.sleep(generator.uniform(0, MAX_PUBLISH_INTERVAL_S))


def _record_events(name: str, client: RelayClient, record: Record) -> None:
    """Resumes after the previous load's last event, so the record is a prefix of the event log."""
    last_event_id = record.events[name][-1].id if record.events[name] else None
    for event in client.follow_events(last_event_id, reconnect_timeout_s=0):
        record.append_entry("event", node=name, event=asdict(event))


def _run_workers(
    cluster: Cluster, clients: Clients, ledger_client: RelayClient, record: Record, seed: int
) -> str:
    """Returns the first error."""
    timeout_s = cluster.timeout_s
    errors: queue.Queue[str] = queue.Queue()

    def run_worker(worker: Callable[[], None], name: str) -> None:
        try:
            worker()
        except (OSError, RelayError) as error:
            time.sleep(ERROR_DELAY_S)
            errors.put(f"{name}: {error}")

    workers = [(partial(make_decisions, ledger_client, record), LEDGER_NODE_NAME)]
    for name, client in {**clients, LEDGER_NODE_NAME: ledger_client}.items():
        workers.append((partial(_record_events, name, client, record), name))
    for name in clients:
        publish = partial(_publish_blocks, name, clients, record, seed, cluster.uses_pool_log)
        workers.append((publish, name))
    for arguments in workers:
        threading.Thread(target=run_worker, args=arguments, daemon=True).start()
    print(f"publishing; cut the power within {timeout_s:g} s", flush=True)
    try:
        return errors.get(timeout=timeout_s)
    except queue.Empty:
        return f"no power loss within timeout_s={timeout_s:g}"


def run_load(cluster: Cluster, record: Record, seed: int) -> None:
    """Never returns: the process is killed, or the load fails."""
    record.path.parent.mkdir(parents=True, exist_ok=True)
    public_key = record.public_key or cluster.create_nodes()
    record.append_entry("load_start", public_key=public_key)
    try:
        with (
            cluster.run_connected_nodes(public_key, LINKS) as clients,
            cluster.run_node(LEDGER_NODE_NAME, public_key) as ledger_client,
        ):
            raise CheckError(_run_workers(cluster, clients, ledger_client, record, seed))
    except BaseException as error:
        record.append_entry("load_end", error=repr(error))
        raise

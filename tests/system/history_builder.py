"""Writes synthetic histories, with a block encoder that is separate from the checker's."""

import itertools
import json
from hashlib import sha256
from types import SimpleNamespace

from nacl.signing import SigningKey

from block_format import SIGNATURE_DOMAIN, encode_header, encode_list
from history_checker.guarantees import check_guarantees
from history_checker.history import load_history

GENESIS = SimpleNamespace(block_id=sha256(b"test").hexdigest(), height=0)
PRODUCER_KEY = SigningKey(bytes([1]) * 32)
OTHER_KEY = SigningKey(bytes([2]) * 32)


def get_public_key(key):
    return bytes(key.verify_key).hex()


def make_block(
    parent=GENESIS, height=None, key=PRODUCER_KEY, extra=b"", version=1, stream_key=None
):
    transactions = [b"a", b"bc", b"def"]
    height = parent.height + 1 if height is None else height
    header = encode_header(
        transactions,
        producer_key=get_public_key(key),
        stream_key=stream_key.hex() if stream_key else get_public_key(key),
        height=height,
        parent_id=parent.block_id,
        chain_id=GENESIS.block_id,
        extra=extra,
        version=version,
    )
    block_id = sha256(header).digest()
    return SimpleNamespace(
        block_id=block_id.hex(),
        parent_id=parent.block_id,
        height=height,
        header=header.hex(),
        signature=key.sign(SIGNATURE_DOMAIN + block_id).signature.hex(),
        body=encode_list(transactions),
    )


class HistoryBuilder:
    """Records a run on the path graph 0 - 1 - 2 - ... Each record advances the clock by 1 ms.

    Keyword arguments named `fields` override the values that a correct node would produce.
    """

    def __init__(self, directory, node_count=3):
        self.directory = directory
        self.nodes = range(node_count)
        self.time_ms = 0
        self.records = []
        self.logs = {node: [] for node in self.nodes}
        self.subscriptions = {node: [] for node in self.nodes}
        self.prune_heights = dict.fromkeys(self.nodes, 0)
        self.final_read_statuses = {}
        self.blocks = {}
        self.identifiers = itertools.count()
        self.add_record(
            "run",
            version=1,
            mode="simulation",
            seed=1,
            scale=1,
            node_count=node_count,
            chain="test",
            producer_keys=[get_public_key(PRODUCER_KEY)],
            peers=[[p for p in (node - 1, node + 1) if p in self.nodes] for node in self.nodes],
        )
        for node in self.nodes:
            self.add_record("node_start", node=node, wiped=False)
            self.open_subscription(node)

    def add_record(self, record_type, **fields):
        self.time_ms += 1
        self.records.append({"type": record_type, "time_ms": self.time_ms} | fields)

    def add_reply(self, record_type, node, status=200, **fields):
        fields = {"requested_at_ms": self.time_ms + 0.5} | fields
        self.add_record(record_type, node=node, status=status, **fields)

    def open_subscription(self, node, events=(), last_event_id=None, status=200):
        subscription = next(self.identifiers)
        self.add_reply(
            "subscribe", node, status, subscription=subscription, last_event_id=last_event_id
        )
        if status == 200:
            self.subscriptions[node].append(subscription)
        for event in events:
            record_type = "pruned_event" if "below_height" in event else "event"
            self.add_record(record_type, node=node, subscription=subscription, **event)

    def add_event(self, node, event_type, block, **fields):
        event = {"id": f"e{next(self.identifiers)}", "event": event_type}
        event |= {name: getattr(block, name) for name in ("block_id", "parent_id", "height")}
        self.logs[node].append(event | fields)
        self.blocks[block.block_id] = block
        for subscription in self.subscriptions[node]:
            self.add_record("event", node=node, subscription=subscription, **event | fields)

    def add_publish_request(self, block, node, is_ledger_signed):
        ordinal = next(self.identifiers)
        (self.directory / f"{ordinal}.txs").write_bytes(block.body)
        self.add_record(
            "publish_request",
            node=node,
            ordinal=ordinal,
            transactions_file=f"{ordinal}.txs",
            expected_header=block.header,
            signature=block.signature if is_ledger_signed else None,
        )
        return ordinal

    def publish_block(self, block, node=0, status=201, is_ledger_signed=False, **fields):
        ordinal = self.add_publish_request(block, node, is_ledger_signed)
        reply = {name: getattr(block, name) for name in ("block_id", "header", "signature")}
        self.add_reply("publish_reply", node, status, ordinal=ordinal, **reply | fields)
        return block

    def deliver_block(self, block, nodes=None):
        for node in self.nodes if nodes is None else nodes:
            self.add_event(node, "held", block)
            self.add_event(node, "delivered", block)
        return block

    def relay_block(self, parent=GENESIS, nodes=None, **options):
        return self.deliver_block(self.publish_block(make_block(parent, **options)), nodes)

    def read_block(self, node, block, status=200, **fields):
        reply = {name: getattr(block, name) for name in ("block_id", "header", "signature")}
        reply |= {"list_bytes": len(block.body), "list_sha256": sha256(block.body).hexdigest()}
        self.add_reply("read", node, status, **reply | fields)

    def prune_blocks(self, node, below_height, status=200):
        self.add_reply("prune", node, status, below_height=below_height)
        if status == 200:
            self.prune_heights[node] = below_height

    def reject_blocks(self, node, branch, status=200):
        self.add_reply("reject", node, status, block_id=branch[0].block_id)
        if status == 200:
            self.final_read_statuses |= {(node, block.block_id): 410 for block in branch}

    def start_fault(self, kind, nodes):
        fault = next(self.identifiers)
        self.add_record("fault_start", fault=fault, kind=kind, nodes=nodes)
        return fault

    def restart_node(self, node, wiped=False, **fields):
        self.add_record("fault_end", fault=self.start_fault("wipe" if wiped else "kill", [node]))
        self.add_record("node_start", node=node, wiped=wiped, **fields)
        self.subscriptions[node] = []
        if wiped:
            self.logs[node] = []
            self.prune_heights[node] = 0
            self.open_subscription(node)

    def finish_run(self):
        self.time_ms += 15_000
        self.add_record("observation_end")
        for node, log in self.logs.items():
            for event in log:
                if event["event"] == "held":
                    status = 410 if event["height"] < self.prune_heights[node] else 200
                    status = self.final_read_statuses.get((node, event["block_id"]), status)
                    self.read_block(node, self.blocks[event["block_id"]], status)
        self.add_record("end")
        return self.write_history()

    def write_history(self):
        path = self.directory / "history.jsonl"
        path.write_text("".join(json.dumps(record) + "\n" for record in self.records))
        return path

    def find_violations(self):
        """Finishes the run and returns the set of (rule, node) that the checker reports."""
        results = check_guarantees(load_history(self.finish_run()))
        return {(item.rule, item.node) for violations in results.values() for item in violations}

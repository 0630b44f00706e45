"""Records a history from real nodes, including the requests that the testnet does not make."""

import signal
from hashlib import sha256

from block_format import encode_list
from history_builder import HistoryBuilder


class HistoryRecorder(HistoryBuilder):
    """Requests are sequential, so the builder's logical clock orders them. It measures no time."""

    def __init__(self, directory, processes, exit_stack):
        self.processes = processes
        self.exit_stack = exit_stack
        self.streams = {}
        super().__init__(directory, len(processes))

    def open_subscription(self, node):
        super().open_subscription(node)
        self.streams[node] = self.exit_stack.enter_context(self.processes[node].follow_events())

    def wait_for_delivery(self, block, nodes):
        for node in nodes:
            subscription = self.subscriptions[node][-1]
            event = {}
            while (event.get("event"), event.get("block_id")) != ("delivered", block.block_id):
                event = next(self.streams[node])
                self.add_record("event", node=node, subscription=subscription, **event)

    def record_request(self, record_type, node, request, body=None, **fields):
        response = self.processes[node].send_request(*request.split(), body)
        self.add_reply(
            record_type, node, response.status, **response.get_json(response.status) | fields
        )
        return response.status

    def publish_signed_block(self, node, block):
        ordinal = self.add_publish_request(block, node, is_ledger_signed=True)
        request = f"POST /v1/blocks?header={block.header}&signature={block.signature}"
        return self.record_request("publish_reply", node, request, block.body, ordinal=ordinal)

    def set_producers(self, node, producers):
        body = {"producers": producers}
        assert self.record_request("set_producers", node, "PUT /v1/producers", body, **body) == 200

    def prune_blocks(self, node, below_height):
        body = {"below_height": below_height}
        assert self.record_request("prune", node, "POST /v1/prune", body, **body) == 200

    def probe_pool(self, node):
        transactions = [b"first probe", b"second probe"]
        ids = [sha256(b"\0" + item).hexdigest() for item in transactions]
        insertion = ("pool_add", node, "POST /v1/transactions", encode_list(transactions))
        removal = ("pool_remove", node, "POST /v1/transactions/remove", bytes.fromhex(ids[0]))
        for arguments, transaction_ids in ((insertion, ids), (removal, ids[:1]), (insertion, ids)):
            assert self.record_request(*arguments, transaction_ids=transaction_ids) == 200

    def read_block(self, node, block):
        target = f"/v1/blocks/{block.block_id}"
        response = self.processes[node].send_request("GET", target)
        fields = {"block_id": block.block_id}
        if response.status == 200:
            fields = response.get_json() | fields
            response = self.processes[node].send_request("GET", f"{target}/transactions")
            fields["list_bytes"] = len(response.body)
            fields["list_sha256"] = sha256(response.body).hexdigest()
        self.add_reply("read", node, response.status, **fields)

    def record_state(self, blocks):
        for node in self.nodes:
            self.probe_pool(node)
            assert self.record_request("node_status", node, "GET /v1/status") == 200
            assert self.record_request("get_producers", node, "GET /v1/producers") == 200
            for block in blocks:
                self.read_block(node, block)

    def restart_process(self, node):
        self.processes[node].stop(signal.SIGKILL)
        self.processes[node].start()
        self.restart_node(node)
        self.open_subscription(node)

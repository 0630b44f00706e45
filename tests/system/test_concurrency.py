"""Concurrent clients of every kind. CI also runs these tests against the sanitizer builds."""

import contextlib
import hashlib
import http.client
import itertools
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from block_format import CHAIN_ID, encode_list, make_transactions
from node_process import wait_until


def update_pool(node, index):
    transactions = make_transactions(300, seed=f"unrelated {index % 40}")
    result = node.add_transactions(transactions)
    assert result["added_count"] + result["duplicate_count"] == len(transactions)
    ids = b"".join(hashlib.sha256(b"\0" + item).digest() for item in transactions[::2])
    assert node.send_request("POST", "/v1/transactions/remove", ids).status == 200


def read_monitoring_data(node, index):
    targets = ["/v1/status", "/v1/diagnostics", "/v1/peers", "/metrics"]
    assert node.send_request("GET", targets[index % len(targets)]).status == 200


def read_recent_block(node, index):
    height = max(0, node.get_status()["tip_height"] - index % 6)
    for block in node.list_held_blocks(height):
        target = f"/v1/blocks/{block['block_id']}/transactions"
        try:
            response = node.send_request("GET", target)
        except http.client.IncompleteRead as error:
            # As docs/api.md says, a deletion ends a response that has begun. Nothing else may.
            assert node.send_request("GET", target).status == 410
            assert encode_list(make_block_transactions(height)).startswith(error.partial)
            continue
        if response.status != 410:
            assert response.body == encode_list(make_block_transactions(height))


def abort_upload(node, index):
    target = ["/v1/transactions", f"/v1/blocks?parent={CHAIN_ID}"][index % 2]
    body = encode_list([bytes(200)]) * 6000
    headers = {"Authorization": f"Bearer {node.token}", "Content-Length": 2 * len(body)}
    with node.open_connection() as connection:
        connection.request("POST", target, body, headers)
        connection.sock.shutdown(socket.SHUT_WR)
        assert connection.sock.recv(1) == b""


def abandon_event_stream(node, _index):
    with node.follow_events():
        pass


def send_conflicting_request(node, _index):
    assert node.send_request("POST", "/v1/prune", {"below_height": 2**40}).status == 409


def make_block_transactions(height):
    return make_transactions(3000, seed=height)


CLIENT_ACTIONS = [
    update_pool,
    update_pool,
    read_monitoring_data,
    read_recent_block,
    abort_upload,
    abandon_event_stream,
    send_conflicting_request,
]
# A client pauses for this multiple of each action's duration, so a slow build still progresses.
PAUSE_FACTOR = 4


@contextlib.contextmanager
def run_clients(nodes, actions):
    """Repeats each action on each node. Yields an event that permits connection errors once set."""
    may_disconnect, must_stop = threading.Event(), threading.Event()

    def repeat_action(node, action):
        try:
            for index in itertools.count():
                start_time = time.monotonic()
                action(node, index)
                if must_stop.wait(PAUSE_FACTOR * (time.monotonic() - start_time)):
                    return
        except (OSError, http.client.HTTPException):
            if not may_disconnect.is_set():
                raise

    clients = list(itertools.product(nodes, actions))
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(repeat_action, *client) for client in clients]
        try:
            yield may_disconnect
        finally:
            must_stop.set()
            for future in futures:
                future.result()


def test_blocks_are_relayed_and_pruned_under_load(start_node):
    producer = start_node()
    receiver = start_node(producer)
    producer.wait_for_status(peer_count=1)
    block_id = CHAIN_ID
    with (
        run_clients([producer, receiver], CLIENT_ACTIONS),
        receiver.follow_events() as events,
        receiver.follow_events() as delayed_events,
    ):
        all_events = []
        for height in range(1, 9):
            transactions = make_block_transactions(height)
            # The stream repairs 100 misses, and an empty pool needs the fetch.
            receiver.add_transactions(transactions[100:] if height % 4 else [])
            block_id = producer.publish_block(transactions, block_id)
            all_events += [next(events), next(events)]
            assert (all_events[-1]["event"], all_events[-1]["block_id"]) == ("delivered", block_id)
            assert receiver.wait_for_transactions(block_id) == encode_list(transactions)
            for node in producer, receiver:
                body = {"below_height": max(0, height - 4)}
                assert node.send_request("POST", "/v1/prune", body).status == 200
        earlier_events = list(
            itertools.takewhile(lambda event: event != all_events[-1], delayed_events)
        )
        assert earlier_events == [event for event in all_events if event in earlier_events]
        assert earlier_events[-9:] == all_events[-10:-1]


def test_stop_under_load_keeps_every_confirmed_block(start_node):
    producer = start_node()
    receiver = start_node(producer)
    block_ids = [CHAIN_ID]

    def publish_next_block(node, _index):
        body = encode_list(make_block_transactions(len(block_ids)))
        response = node.send_request("POST", f"/v1/blocks?parent={block_ids[-1]}", body)
        # 200 answers the repetition of a request whose response was lost in the stop.
        block_ids.append(response.get_json(200 if response.status == 200 else 201)["block_id"])

    for stop_order in [producer, receiver], [receiver, producer]:
        min_count = len(block_ids) + 3
        with (
            run_clients(stop_order, CLIENT_ACTIONS) as clients_may_disconnect,
            run_clients([producer], [publish_next_block]) as publisher_may_disconnect,
        ):
            wait_until(lambda count=min_count: len(block_ids) >= count, "3 published blocks")
            clients_may_disconnect.set()
            publisher_may_disconnect.set()
            for node in stop_order:
                node.stop()
        for node in stop_order:
            node.start()
    for height, block_id in enumerate(block_ids[1:], 1):
        expected_list = encode_list(make_block_transactions(height))
        assert receiver.wait_for_transactions(block_id) == expected_list

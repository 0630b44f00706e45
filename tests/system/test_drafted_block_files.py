"""A block's file is right, however the block uses the draft that its receiver wrote to disk."""

import contextlib
import random
import signal

import pytest

from block_format import encode_list
from node_process import wait_until
from test_draft_requests import append_to_draft, create_draft

PART_TRANSACTION_COUNT = 300
TRANSACTION_BYTES = 4_000
# The store keeps an incomplete checksum segment in memory.
UNWRITTEN_BYTES = 16 << 10

# Each function builds a block from the draft's transactions and some new ones.
BLOCK_BUILDERS = {
    "whole": lambda draft, new: draft,
    "truncated": lambda draft, new: draft[:-7],
    "truncated_at_chunk": lambda draft, new: draft[:512] + new,
    "shifted": lambda draft, new: new + draft,
    "rotated": lambda draft, new: draft[257:] + new + draft[:257],
    "replaced": lambda draft, new: draft[:299] + new[:2] + draft[301:],
    "repeated": lambda draft, new: draft + new + draft[100:500] + new,
    "reversed": lambda draft, new: draft[::-1],
}


def count_incoming_bytes(node):
    with contextlib.suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in node.directory.glob("blocks/*.incoming"))
    return 0


def spread_part(producer, receiver, draft_id, draft, first_index):
    end_index = first_index + PART_TRANSACTION_COUNT
    append_to_draft(producer, draft_id, first_index, draft[first_index:end_index]).get_json()
    expected_bytes = len(encode_list(draft[:end_index])) - UNWRITTEN_BYTES
    wait_until(lambda: count_incoming_bytes(receiver) >= expected_bytes, "the early write")


@pytest.mark.parametrize("name", BLOCK_BUILDERS)
def test_restarted_receiver_reads_the_published_list(start_node, name):
    producer = start_node()
    receiver = start_node(producer)
    receiver.wait_for_status(ready=True)
    generator = random.Random(name)
    transactions = [
        generator.randbytes(TRANSACTION_BYTES + generator.randrange(100))
        for _ in range(2 * PART_TRANSACTION_COUNT + 10)
    ]
    draft, new = transactions[:-10], transactions[-10:]
    receiver.add_transactions(draft[10:])
    draft_id = create_draft(producer)
    for first_index in 0, PART_TRANSACTION_COUNT:
        spread_part(producer, receiver, draft_id, draft, first_index)

    block = BLOCK_BUILDERS[name](draft, new)
    block_id = producer.publish_block(block)
    assert receiver.wait_for_transactions(block_id) == encode_list(block)
    for node in producer, receiver:
        node.stop(signal.SIGKILL)
    receiver.start()
    response = receiver.send_request("GET", f"/v1/blocks/{block_id}/transactions")
    assert (response.status, response.body == encode_list(block)) == (200, True)

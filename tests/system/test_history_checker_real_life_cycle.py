"""Checks the recorded life cycle of a ledger on three real nodes in a line."""

import contextlib
import copy

from history_builder import OTHER_KEY, PRODUCER_KEY, get_public_key, make_block
from history_checker.command_line import main
from history_recorder import HistoryRecorder

ROTATED_SET = [
    {"key": get_public_key(PRODUCER_KEY), "last_height": 3},
    {"key": get_public_key(OTHER_KEY), "first_height": 4},
]


def test_a_node_joins_at_a_checkpoint_among_pruned_peers_during_a_rotation(tmp_path, start_node):
    options = {"chain": "test", "producer": get_public_key(PRODUCER_KEY), "producer_key": None}
    processes = []
    for _ in range(3):
        processes.append(start_node(*processes[-1:], **options))
    stream_key = bytes.fromhex(processes[0].get_status()["stream_key"])
    blocks = []
    for key in [PRODUCER_KEY] * 3 + [OTHER_KEY] * 2:
        blocks.append(make_block(*blocks[-1:], key=key, stream_key=stream_key))
    expired_block = make_block(blocks[2], stream_key=stream_key)
    forged_block = copy.copy(blocks[3])
    forged_block.signature = expired_block.signature

    with contextlib.ExitStack() as exit_stack:
        run = HistoryRecorder(tmp_path, processes, exit_stack)
        for block in blocks[:3]:
            run.publish_signed_block(0, block)
            run.wait_for_delivery(block, run.nodes)
        for node in (0, 1):
            run.prune_blocks(node, below_height=3)
        run.set_producers(0, ROTATED_SET)
        for block in (expired_block, forged_block, blocks[3], blocks[3]):
            run.publish_signed_block(0, block)
        run.record_state(blocks)

        processes[2].stop()
        processes[2] = start_node(processes[1], checkpoint=f"2:{blocks[1].block_id}", **options)
        run.restart_node(2, wiped=True, checkpoint_height=2, checkpoint_id=blocks[1].block_id)
        run.set_producers(1, ROTATED_SET)
        run.wait_for_delivery(blocks[3], [0, 1])
        run.wait_for_delivery(blocks[2], [2])
        run.record_state(blocks)

        run.set_producers(2, ROTATED_SET)
        for node in run.nodes:
            run.restart_process(node)
        run.publish_signed_block(0, blocks[4])
        run.wait_for_delivery(blocks[4], run.nodes)
        run.add_record("observation_end")
        run.record_state([*blocks, expired_block])
        run.add_record("end")

    assert main([str(run.write_history())]) == 0

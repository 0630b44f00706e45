"""The requests with which a ledger reports its decisions."""

import contextlib

from node_process import wait_until

DECISION_KINDS = ["prune", "reject"]


def set_head(node, head_id, finalized_id=None):
    return node.send_request("PUT", "/v1/head", {"head_id": head_id, "finalized_id": finalized_id})


def reject_block(node, block_id):
    return node.send_request("POST", f"/v1/blocks/{block_id}/reject")


def undo_rejection(node, block_id):
    return node.send_request("DELETE", f"/v1/blocks/{block_id}/reject")


def prune_blocks(node, below_height):
    return node.send_request("POST", "/v1/prune", {"below_height": below_height})


def read_block(node, block_id):
    return node.send_request("GET", f"/v1/blocks/{block_id}")


def archive_block(node, block_id):
    """Returns the arguments of send_request that import the block."""
    target = "/v1/blocks?header={header}&signature={signature}"
    block = read_block(node, block_id).get_json()
    return "POST", target.format_map(block), node.wait_for_transactions(block_id)


def wait_for_block_files(node, expected_count):
    """Ignores the empty files that the node creates in advance, and the commit log."""

    def count_files():
        paths = (node.directory / "blocks").iterdir()
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size > 0 for path in paths if path.suffix != ".commits")

    wait_until(lambda: count_files() == expected_count, f"{expected_count} block files")


def delete_block(node, kind, block_ids):
    """Deletes block_ids[1] and one other of the three blocks."""
    (prune_blocks(node, 3) if kind == "prune" else reject_block(node, block_ids[1])).get_json()
    wait_for_block_files(node, 1)


def undo_deletion(node, kind, block_ids):
    if kind == "prune":
        node.send_request("POST", "/v1/prune/undo", {"from_height": 0}).get_json()
    else:
        undo_rejection(node, block_ids[1]).get_json()


def import_blocks(node, requests):
    for request in requests:
        assert node.send_request(*request).status in (200, 201)

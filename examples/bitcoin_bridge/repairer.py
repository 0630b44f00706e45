"""Restores the relay's damaged or missing block files from the node."""

import logging
import time
from collections.abc import Iterator

from blockrelay_client import ApiError, Block, RelayClient, TemporaryApiError

from .condition_log import ConditionLog
from .copy_check import read_complete_block
from .errors import ChainBlockedError
from .held_blocks import list_held_blocks
from .native_block import split_block
from .rpc import RpcClient, RpcError

# The relay counts its damaged blocks but does not list them, so a search must read blocks.
UNREPAIRED_METRIC = "blockrelay_unrepaired_blocks"
DAMAGED_TOTAL_METRIC = "blockrelay_damaged_blocks_total"
# A pause of this multiple of each block's duration limits the load on the node and the relay.
PAUSE_FACTOR = 3
MAX_PAUSE_S = 5.0
RETRY_INTERVAL_S = 5.0


class BlockRepairer:
    def __init__(self, node: RpcClient, relay: RelayClient) -> None:
        self._node = node
        self._relay = relay
        # The relay's pool_epoch and DAMAGED_TOTAL_METRIC before the last complete search.
        self._searched_state: tuple[str, int] | None = None
        self._unrepaired_blocks: list[Block] = []
        self._retry_time = 0.0
        self._log = ConditionLog()

    def repair_blocks(self) -> None:
        state = (self._relay.get_status()["pool_epoch"], self._read_metric(DAMAGED_TOTAL_METRIC))
        is_searched = state == self._searched_state
        if is_searched and time.monotonic() < self._retry_time:
            return
        unrepaired_blocks: list[Block] = []
        message = None
        blocks = iter(self._unrepaired_blocks) if is_searched else self._iterate_blocks()
        while self._read_metric(UNREPAIRED_METRIC) > len(unrepaired_blocks) and (
            block := next(blocks, None)
        ):
            start_time = time.monotonic()
            if self._is_damaged(block):
                try:
                    is_repaired = self._repair_block(block)
                except (ApiError, ChainBlockedError, RpcError) as error:
                    message = f"cannot repair block_id={block['block_id']}: {error}"
                    is_repaired = False
                if not is_repaired:
                    unrepaired_blocks.append(block)
            time.sleep(min(PAUSE_FACTOR * (time.monotonic() - start_time), MAX_PAUSE_S))
        self._log.report_condition(message)
        self._searched_state, self._unrepaired_blocks = state, unrepaired_blocks
        self._retry_time = time.monotonic() + RETRY_INTERVAL_S

    def _read_metric(self, name: str) -> int:
        lines = self._relay.get_metrics().splitlines()
        return next(int(float(line.split()[1])) for line in lines if line.startswith(f"{name} "))

    def _iterate_blocks(self) -> Iterator[Block]:
        """Yields the held blocks from the tip's height down, and then those above it."""
        status = self._relay.get_status()
        side_heights = {block["height"] for block in self._relay.list_side_blocks()}
        for height in range(status["tip_height"], max(status["prune_height"], 1) - 1, -1):
            side_heights.discard(height)
            yield from list_held_blocks(self._relay, height)
        for height in side_heights:
            yield from list_held_blocks(self._relay, height)

    def _is_damaged(self, block: Block) -> bool:
        try:
            self._relay.get_block_transactions(block["block_id"])
        except ApiError as error:
            if error.code == "block_damaged":
                return True
            # storage_failure is a read error of this block's file, which no import replaces.
            if isinstance(error, TemporaryApiError) and error.code != "storage_failure":
                raise
        return False

    def _repair_block(self, block: Block) -> bool:
        """Returns False if the node lacks the native block."""
        if not self._node.has_block(block["extra"]):
            return False
        entries = split_block(read_complete_block(self._node, block["extra"]))
        self._relay.import_block(block, entries)
        logging.info("repaired block_id=%s from native_id=%s", block["block_id"], block["extra"])
        return True

"""The bridge's loops. It stores nothing: each step starts from the node's and the relay's state."""

import contextlib
import functools
import queue
import threading
import time
from collections.abc import Callable
from typing import NoReturn

from blockrelay_client import Event, RelayClient, Status

from .condition_log import ConditionLog
from .errors import ChainBlockedError, is_retriable
from .head_reporter import HeadReporter
from .pool_mirror import PoolMirror
from .publisher import ChainOptions, ChainPublisher
from .rejections import RejectionTracker
from .repairer import BlockRepairer
from .rpc import RpcClient
from .submitter import REPLAYED_HEIGHT_COUNT, BlockSubmitter

RETRY_INTERVAL_S = 0.5
POOL_INTERVAL_S = 1.0
REPAIR_INTERVAL_S = 2.0
# A long poll such as waitfornewblock would occupy one of the node's few RPC threads.
NODE_POLL_INTERVAL_S = 0.05
# Finds changes without an event, such as an undone rejection or a side branch that the node lost.
RESCAN_INTERVAL_S = 5.0
# The head and the publication are examined again when one of these status fields changes.
CHAIN_FIELDS = (
    "pool_epoch",
    "ready",
    "head_id",
    "tip_id",
    "finalized_id",
    "held_block_count",
    "undelivered_block_count",
)


class Bridge:
    def __init__(
        self, connect_to_node: Callable[[], RpcClient], relay: RelayClient, options: ChainOptions
    ) -> None:
        self._connect_to_node = connect_to_node
        self._relay = relay
        self._options = options
        # A delivered event, or None when the node's best block has changed.
        self._notifications: queue.SimpleQueue[Event | None] = queue.SimpleQueue()
        self._fatal_errors: queue.SimpleQueue[Exception] = queue.SimpleQueue()
        self._best_id = ""

        self._node = connect_to_node()
        self._rejections = RejectionTracker(self._node, relay)
        self._submitter = BlockSubmitter(self._node, relay, self._rejections)
        self._head_reporter = HeadReporter(
            self._node, relay, self._submitter, options.base_height, options.finality_depth
        )
        self._publisher = ChainPublisher(
            self._node, relay, self._submitter, self._head_reporter, options
        )
        self._chain_log = ConditionLog()
        self._split_log = ConditionLog()
        # The state of both chains at the last update that left nothing to do.
        self._settled_state: list[object] = []
        self._rescan_time = 0.0

    def run_until_failure(self) -> NoReturn:
        steps: list[tuple[Callable[[], None], float]] = [
            (PoolMirror(self._connect_to_node(), self._relay).update_pool, POOL_INTERVAL_S),
            (BlockRepairer(self._connect_to_node(), self._relay).repair_blocks, REPAIR_INTERVAL_S),
            (self._watch_relay, 0),
            (self._exchange_blocks, 0),
        ]
        if self._options.is_publishing:
            poll_node = functools.partial(self._poll_node, self._connect_to_node())
            steps.append((poll_node, NODE_POLL_INTERVAL_S))
        for arguments in steps:
            threading.Thread(target=self._repeat_step, args=arguments, daemon=True).start()
        raise self._fatal_errors.get()

    def _repeat_step(self, step: Callable[[], None], interval_s: float) -> None:
        log = ConditionLog()
        while True:
            try:
                step()
            except Exception as error:
                if not is_retriable(error):
                    self._fatal_errors.put(error)
                    return
                log.report_condition(f"retrying after an error: {error}")
                time.sleep(RETRY_INTERVAL_S)
            else:
                log.report_condition(None)
                time.sleep(interval_s)

    def _poll_node(self, node: RpcClient) -> None:
        best_id = node.call_method("getbestblockhash")
        if best_id != self._best_id:
            self._best_id = best_id
            self._notifications.put(None)

    def _watch_relay(self) -> None:
        from_height = max(self._relay.get_status()["head_height"] - REPLAYED_HEIGHT_COUNT, 0)
        for event in self._relay.follow_events(from_height=from_height):
            if event.type == "delivered":
                self._notifications.put(event)

    def _exchange_blocks(self) -> None:
        with contextlib.suppress(queue.Empty):
            event = self._notifications.get(timeout=RETRY_INTERVAL_S)
            while True:
                if event:
                    self._submitter.add_delivery(event.block_id, event.height)
                    self._rejections.add_delivery(event.block_id, event.parent_id, event.height)
                event = self._notifications.get_nowait()
        status = self._relay.get_status()
        self._submitter.submit_blocks(status)
        if time.monotonic() >= self._rescan_time:
            self._rescan_time, self._settled_state = time.monotonic() + RESCAN_INTERVAL_S, []
            self._rejections.remove_deliveries(status["head_height"] - REPLAYED_HEIGHT_COUNT)
            side_blocks = list(self._relay.list_side_blocks())
            self._submitter.add_side_blocks(status, side_blocks)
            self._split_log.report_condition(
                self._head_reporter.describe_split(status, side_blocks)
            )

        status, best_id = self._relay.get_status(), self._node.call_method("getbestblockhash")
        state = [best_id, *(status.get(name) for name in CHAIN_FIELDS)]
        if state == self._settled_state:
            return
        try:
            is_settled = self._update_chain(status, best_id)
            condition = self._head_reporter.describe_other_chain(status)
        except ChainBlockedError as error:
            is_settled, condition = True, str(error)
        self._chain_log.report_condition(condition)
        self._settled_state = state if is_settled else []

    def _update_chain(self, status: Status, best_id: str) -> bool:
        """Returns False if another update is needed even if neither chain changes."""
        best_header = self._node.call_method("getblockheader", best_id)
        best_height = best_header["height"] - self._options.base_height
        head = self._head_reporter.report_head(status, best_height)
        if not head:
            return True
        if head.height == 0 and not self._options.has_explicit_base_height:
            self._head_reporter.check_first_blocks()
        if head.height < best_height:
            native_height = self._options.base_height + head.height + 1
            if self._rejections.undo_rejections(head.height + 1, native_height):
                self._publisher.postpone_publication()
        return not self._options.is_publishing or self._publisher.publish_chain(
            status, head, best_header
        )

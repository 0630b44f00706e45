"""The bridge's loops. It stores nothing: after any failure it derives its state again."""

import contextlib
import logging
import queue
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import NoReturn

from blockrelay_client import ApiError, RelayClient, RelayError

from .pool_mirror import PoolMirror
from .publisher import ChainOptions, ChainPublisher
from .rpc import RpcClient, RpcError
from .submitter import BlockDeferredError, BlockSubmitter

RETRY_INTERVAL_S = 0.5
POOL_INTERVAL_S = 1.0
# Below the node's timeout of 30 s for an idle connection.
BLOCK_WAIT_TIMEOUT_MS = 10_000
# A node that was killed may have lost side branches, so the latest deliveries are repeated.
REPLAYED_BLOCK_COUNT = 100


class Bridge:
    def __init__(
        self, connect_to_node: Callable[[], RpcClient], relay: RelayClient, options: ChainOptions
    ) -> None:
        self._connect_to_node = connect_to_node
        self._relay = relay
        self._options = options
        # The ID of a delivered block, or None when the node's best block has changed.
        self._notifications: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._recent_ids: deque[str] = deque(maxlen=REPLAYED_BLOCK_COUNT)
        self._fatal_errors: queue.SimpleQueue[Exception] = queue.SimpleQueue()

    def run_until_failure(self) -> NoReturn:
        for loop in (self._mirror_pool, self._watch_node, self._watch_relay, self._exchange_blocks):
            threading.Thread(target=self._repeat_loop, args=(loop,), daemon=True).start()
        raise self._fatal_errors.get()

    def _repeat_loop(self, loop: Callable[[], None]) -> None:
        while True:
            try:
                loop()
            except Exception as error:
                is_unauthorized = isinstance(error, ApiError) and error.status in (401, 403)
                if is_unauthorized or not isinstance(error, RelayError | RpcError):
                    self._fatal_errors.put(error)
                    return
                logging.warning("retrying after an error: %s", error)
            time.sleep(RETRY_INTERVAL_S)

    def _mirror_pool(self) -> None:
        mirror = PoolMirror(self._connect_to_node(), self._relay)
        while True:
            mirror.update_pool()
            time.sleep(POOL_INTERVAL_S)

    def _watch_node(self) -> None:
        node = self._connect_to_node()
        while True:
            node.call_method("waitfornewblock", BLOCK_WAIT_TIMEOUT_MS)
            self._notifications.put(None)

    def _watch_relay(self) -> None:
        from_height = max(self._relay.get_status()["head_height"] - REPLAYED_BLOCK_COUNT, 0)
        for event in self._relay.follow_events(from_height=from_height):
            if event.type == "delivered":
                self._notifications.put(event.block_id)

    def _exchange_blocks(self) -> None:
        node = self._connect_to_node()
        pool_epoch = self._relay.get_status()["pool_epoch"]
        base_id = node.call_method("getblockhash", self._options.base_height)
        submitter = BlockSubmitter(node, self._relay, base_id)
        publisher = ChainPublisher(node, self._relay, submitter, self._options)
        pending_ids = dict.fromkeys([*self._recent_ids, *self._wait_for_deliveries()])
        # pool_epoch changes when the relay restarts.
        while (status := self._relay.get_status())["pool_epoch"] == pool_epoch:
            for block_id in list(pending_ids):
                with contextlib.suppress(BlockDeferredError):
                    submitter.submit_chain(block_id)
                    del pending_ids[block_id]
            with contextlib.suppress(BlockDeferredError):
                publisher.update_chain(status)
            pending_ids |= dict.fromkeys(self._wait_for_deliveries())

    def _wait_for_deliveries(self) -> list[str]:
        notifications = []
        with contextlib.suppress(queue.Empty):
            notifications.append(self._notifications.get(timeout=RETRY_INTERVAL_S))
            while True:
                notifications.append(self._notifications.get_nowait())
        block_ids = [block_id for block_id in notifications if block_id]
        self._recent_ids.extend(block_ids)
        return block_ids

"""The ledger's steps on three fully connected relays."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

from local_node import CheckError, wait_until

from .blocks import GENESIS, Block, BlockFactory
from .relay import TIMEOUT_S, RecordedRelay

FINALITY_DEPTH = 4
HEAD_INTERVAL = 5


@dataclass(frozen=True)
class LedgerOptions:
    retain_height_count: int
    branch_length: int
    kill_probability: float


class Ledger:
    def __init__(
        self,
        relays: list[RecordedRelay],
        factory: BlockFactory,
        generator: random.Random,
        options: LedgerOptions,
    ) -> None:
        self.chain = [GENESIS]
        self.interrupted_request_count = 0
        self._relays = relays
        self._active, self._standby, self._faulty_producer = relays
        self._factory = factory
        self._generator = generator
        self._options = options

    def extend_chain(self, block_count: int) -> None:
        for index in range(1, block_count + 1):
            self.chain.append(self._publish_child(self._active, self.chain[-1]))
            if index % HEAD_INTERVAL == 0 or index == block_count:
                self._report_head()

    def reject_invalid_branch(self) -> None:
        """One relay rejects the branch while it grows, and the other afterwards."""
        branch = [self._publish_child(self._faulty_producer, self.chain[-1])]
        while len(branch) < self._options.branch_length:
            if len(branch) == self._options.branch_length // 2:
                self._wait_for_delivery(self._standby, branch[0])
                self._send_decision(self._standby, RecordedRelay.set_rejection, branch[0], True)
            branch.append(self._publish_child(self._faulty_producer, branch[-1]))
        for is_rejected in True, False, True:
            for block in branch if is_rejected else []:
                self._wait_for_delivery(self._active, block)
            self._send_decision(self._active, RecordedRelay.set_rejection, branch[0], is_rejected)
            self._active.get_status()
            self._active.read_block(branch[-1])
        self.extend_chain(HEAD_INTERVAL)
        for relay in self._relays:
            wait_until(relay.is_ready, f"node{relay.index} was ready after a rejection", TIMEOUT_S)

    def reorganize_chain(self) -> None:
        del self.chain[-self._generator.randint(1, FINALITY_DEPTH) :]
        self.extend_chain(HEAD_INTERVAL)

    def fail_over(self) -> None:
        """Leaves the former relay stopped until its peers have pruned the blocks that it lacks."""
        block = self._factory.create_block(self.chain[-1], self._active.stream_key)
        self._call_during_kill(self._active, lambda: self._active.publish_block(block))
        self._active, self._standby = self._standby, self._active
        self._send_decision(self._active, RecordedRelay.publish_block, block)
        self.chain.append(block)
        self.extend_chain(self._options.retain_height_count + FINALITY_DEPTH + HEAD_INTERVAL)

    def import_gap(self) -> None:
        relay = self._standby
        prune_height = self.chain[-1 - FINALITY_DEPTH].height - self._options.retain_height_count
        peers = self._active, self._faulty_producer
        wait_until(
            lambda: all(peer.get_status()["prune_height"] == prune_height for peer in peers),
            f"the peers reached {prune_height=}",
            TIMEOUT_S,
        )
        relay.start_node()
        wait_until(lambda: bool(relay.find_block(self.chain[-1])), "the head was held", TIMEOUT_S)
        gap = self.chain[relay.get_status()["tip_height"] + 1 : prune_height]
        if not gap:
            raise CheckError(f"node{relay.index} has no gap below {prune_height=}")
        for block in gap:
            self._send_decision(relay, RecordedRelay.publish_block, block)
        self._report_head()
        wait_until(relay.is_ready, f"node{relay.index} was ready after the import", TIMEOUT_S)

    def _publish_child(self, relay: RecordedRelay, parent: Block) -> Block:
        block = self._factory.create_block(parent, relay.stream_key)
        self._send_request(
            relay, lambda: relay.publish_block(block), self._options.kill_probability
        )
        return block

    def _report_head(self) -> None:
        head, finalized = self.chain[-1], self.chain[-1 - FINALITY_DEPTH]
        for relay in self._list_running_relays():
            self._wait_for_delivery(relay, head)
            call = partial(relay.set_head, head, finalized)
            self._send_request(relay, call, self._options.kill_probability)
            relay.get_status()
            relay.read_block(self._generator.choice(self._factory.blocks))

    def _send_decision(
        self, relay: RecordedRelay, method: Callable[..., dict[str, Any]], *arguments: Any
    ) -> None:
        """These requests are rare, so a kill is more likely during each."""
        call = partial(method, relay, *arguments)
        self._send_request(relay, call, min(0.5, 10 * self._options.kill_probability))

    def _send_request(
        self, relay: RecordedRelay, call: Callable[[], dict[str, Any]], kill_probability: float
    ) -> None:
        """Repeats call if a kill interrupts it."""
        record = {"status": 0}
        while record["status"] == 0:
            if self._generator.random() >= kill_probability:
                record = call()
                continue
            killed_relay = self._generator.choice([relay, relay, *self._list_running_relays()])
            record = self._call_during_kill(killed_relay, call)
            killed_relay.start_node()
            if killed_relay.event_ids:
                killed_relay.open_subscription(self._generator.choice(killed_relay.event_ids), [])
        if record["status"] not in (200, 201):
            raise CheckError(f"node{relay.index} refused a valid request: {record}")

    def _call_during_kill(
        self, relay: RecordedRelay, call: Callable[[], dict[str, Any]]
    ) -> dict[str, Any]:
        # Log-uniform from 0.1 to 20 ms, to reach every stage of a request on a fast or slow disk.
        delay_s = 0.0001 * 200 ** self._generator.random()
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(call)
            time.sleep(delay_s)
            relay.kill_node()
        self.interrupted_request_count += future.result()["status"] == 0
        return future.result()

    def _wait_for_delivery(self, relay: RecordedRelay, block: Block) -> None:
        description = f"node{relay.index} delivered {block.block_id} at height={block.height}"
        wait_until(lambda: relay.find_block(block).get("delivered", False), description, TIMEOUT_S)

    def _list_running_relays(self) -> list[RecordedRelay]:
        return [relay for relay in self._relays if relay.is_running]

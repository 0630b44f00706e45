"""One method for each request of the API."""

import json
import logging
import math
import time
from collections.abc import Generator, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from http.client import HTTPResponse
from pathlib import Path
from typing import Any, cast
from urllib.parse import quote, urlencode

from .connection import Endpoint, open_response, read_endpoint, read_whole_body
from .errors import (
    MalformedDataError,
    RelayUnavailableError,
    StalePoolEpochError,
    UnknownHandleError,
    convert_parse_errors,
)
from .event_stream import check_header_value, parse_events, parse_hints
from .handles import (
    HandleList,
    PoolSelection,
    decode_handle_list,
    encode_handle_list,
    encode_handles,
    encode_pool_entries,
)
from .models import (
    Block,
    BlockList,
    ChainState,
    DraftHint,
    Event,
    HeaderHint,
    Peer,
    PeerList,
    PoolAddResult,
    PoolRemoveResult,
    Producer,
    PublishedBlock,
    Status,
)
from .transactions import decode_transaction_list, encode_transaction_list

# Three times the interval of the comments that an idle stream carries.
EVENT_STREAM_TIMEOUT_S = 45.0
RECONNECT_INTERVAL_S = 0.2
MIN_CONNECT_TIMEOUT_S = 1.0
POOL_EPOCH_HEADER = "Blockrelay-Pool-Epoch"
REPLAY_START_HEADER = "Blockrelay-Replay-Start"
TRANSACTION_ID_BYTES = 32

logger = logging.getLogger("blockrelay_client")


def make_target(path: str, **parameters: str | int | None) -> str:
    """Omits the parameters that are None."""
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def make_list_target(
    collection: str,
    list_id: str,
    first_index: int,
    count: int | None,
    **parameters: str | int | None,
) -> str:
    path = f"/v1/{collection}/{quote(list_id, safe='')}/transactions"
    return make_target(path, first_index=first_index or None, count=count, **parameters)


class RelayClient:
    """Calls one node. Thread-safe: each request has its own connection.

    node is an Endpoint or the node's data directory, which is read again for each request.
    timeout_s limits each socket operation. Only follow_events retries after a failure.
    """

    def __init__(self, node: Endpoint | Path | str, *, timeout_s: float = 60.0) -> None:
        self._node = node
        self._timeout_s = timeout_s

    def add_transactions(self, transactions: Iterable[bytes]) -> PoolAddResult:
        body = encode_transaction_list(transactions)
        return cast(PoolAddResult, self._request_json("POST", "/v1/transactions", body))

    def remove_transactions(self, transaction_ids: Iterable[bytes]) -> PoolRemoveResult:
        transaction_ids = list(transaction_ids)
        for index, transaction_id in enumerate(transaction_ids):
            if len(transaction_id) != TRANSACTION_ID_BYTES:
                raise MalformedDataError(
                    f"transaction_ids[{index}] has {len(transaction_id)} bytes, "
                    f"expected {TRANSACTION_ID_BYTES}"
                )
        body = b"".join(transaction_ids)
        return cast(PoolRemoveResult, self._request_json("POST", "/v1/transactions/remove", body))

    def add_with_handles(
        self, entries: Iterable[tuple[int, bytes]], pool_epoch: str | None = None
    ) -> PoolAddResult:
        """Each entry has a nonzero handle and its transaction, which loses any former handle.

        Raises ConflictError for a handle that names other bytes, and StalePoolEpochError if
        pool_epoch is given and has ended.
        """
        target = make_target("/v1/transactions", format="handles", pool_epoch=pool_epoch)
        return cast(PoolAddResult, self._request_json("POST", target, encode_pool_entries(entries)))

    def remove_handles(
        self, handles: Iterable[int], pool_epoch: str | None = None
    ) -> PoolRemoveResult:
        """Removes the transactions, and ignores unknown handles. pool_epoch is as for adding."""
        target = make_target("/v1/transactions/remove", format="handles", pool_epoch=pool_epoch)
        return cast(PoolRemoveResult, self._request_json("POST", target, encode_handles(handles)))

    def publish_block(
        self,
        parent_id: str,
        transactions: Iterable[bytes] | PoolSelection,
        extra: bytes = b"",
        *,
        draft_id: str | None = None,
        prefix_count: int = 0,
        producer_key: str | None = None,
    ) -> PublishedBlock:
        """Returns once the node has signed and saved the block. Equal arguments give one block.

        With draft_id, the block is the first prefix_count transactions, that whole draft, and the
        other transactions; the draft then accepts no further transaction. With producer_key,
        raises ConflictError if the node signs with another key, which would give another block.
        """
        return self._post_block(
            transactions,
            draft_id,
            prefix_count,
            parent=parent_id,
            extra=extra.hex(),
            producer_key=producer_key,
        )

    def publish_signed_block(
        self,
        header: bytes,
        signature: bytes,
        transactions: Iterable[bytes] | PoolSelection,
        *,
        draft_id: str | None = None,
        prefix_count: int = 0,
    ) -> PublishedBlock:
        """The block is streamed if header names the node's stream_key.

        Otherwise peers use the slower fetch, and the result has a warning, which is also logged.
        """
        return self._post_block(
            transactions, draft_id, prefix_count, header=header.hex(), signature=signature.hex()
        )

    def import_block(
        self, block: Block, transactions: Iterable[bytes] | PoolSelection
    ) -> PublishedBlock:
        """Saves and relays a block that get_block returned, from any node."""
        return self._post_block(
            transactions, None, 0, header=block["header"], signature=block["signature"]
        )

    def create_draft(self, height: int) -> str:
        """Returns the ID of a new, empty draft."""
        return self._post_draft(height=height)

    def create_signed_draft(self, height: int, producer_key: str, signature: bytes) -> str:
        """signature authorizes the node's stream_key for height."""
        return self._post_draft(height=height, producer_key=producer_key, signature=signature.hex())

    def append_to_draft(
        self, draft_id: str, first_index: int, transactions: Iterable[bytes] | PoolSelection
    ) -> int:
        """first_index is the draft's transaction count before the call. Returns the new count."""
        path = f"/v1/drafts/{quote(draft_id, safe='')}/transactions"
        result = self._post_list(path, transactions, "transaction_count", first_index=first_index)
        return cast(int, result["transaction_count"])

    def delete_draft(self, draft_id: str) -> None:
        self._request_bytes("DELETE", f"/v1/drafts/{quote(draft_id, safe='')}")

    def get_draft_transactions(
        self, draft_id: str, *, first_index: int = 0, count: int | None = None
    ) -> list[bytes]:
        """Reads a received or own draft, by default up to its current end."""
        target = make_list_target("drafts", draft_id, first_index, count)
        return decode_transaction_list(self._request_bytes("GET", target))

    def get_draft_handles(
        self, draft_id: str, *, first_index: int = 0, count: int | None = None
    ) -> HandleList:
        """Like get_draft_transactions, but transfers only the bytes that have no handle."""
        target = make_list_target("drafts", draft_id, first_index, count, format="handles")
        return self._request_handles(target, wait_s=0)

    def get_block(self, block_id: str, *, wait_s: int = 0) -> Block:
        """Waits up to wait_s, at most 60, for a block that is not held yet."""
        target = make_target(f"/v1/blocks/{quote(block_id, safe='')}", wait_s=wait_s or None)
        return cast(Block, self._request_json("GET", target, wait_s=wait_s))

    def get_block_transactions(
        self, block_id: str, *, first_index: int = 0, count: int | None = None, wait_s: int = 0
    ) -> list[bytes]:
        """Returns count transactions from first_index, by default up to the end."""
        target = make_list_target("blocks", block_id, first_index, count, wait_s=wait_s or None)
        return decode_transaction_list(self._request_bytes("GET", target, wait_s=wait_s))

    def get_block_handles(
        self, block_id: str, *, first_index: int = 0, count: int | None = None, wait_s: int = 0
    ) -> HandleList:
        """Like get_block_transactions, but transfers only the bytes that have no handle."""
        target = make_list_target(
            "blocks", block_id, first_index, count, wait_s=wait_s or None, format="handles"
        )
        return self._request_handles(target, wait_s)

    def list_blocks(self, height: int) -> list[Block]:
        """Raises BlockNotHeldError instead of an empty result while the node is catching up."""
        return self.list_known_blocks(height)["blocks"]

    def list_known_blocks(self, height: int) -> BlockList:
        """Like list_blocks, but also has the IDs of the blocks that the node is obtaining."""
        result = self._request_json("GET", f"/v1/blocks?height={height}", required_keys=("blocks",))
        return cast(BlockList, result)

    def list_pending_blocks(self, height: int) -> list[Block]:
        """Returns the blocks that import_block could supply, because the node has their headers."""
        target = f"/v1/pending-blocks?height={height}"
        return cast(list[Block], self._request_member("blocks", "GET", target))

    def list_blocks_by_extra(self, extra: bytes) -> Generator[Block, None, None]:
        """Yields the held blocks with that extra. Raises BlockNotHeldError like list_blocks."""
        return self._read_pages("/v1/blocks", "blocks", "next_cursor", extra=extra.hex())

    def list_side_blocks(self) -> Generator[Block, None, None]:
        """Yields the stored orphans and side branches, which reject_block can delete."""
        return self._read_pages("/v1/side-blocks", "blocks", "next_cursor")

    def set_head(self, head_id: str, finalized_id: str | None = None) -> ChainState:
        """Reports the ledger's fork choice. finalized_id never moves back."""
        fields = {"head_id": head_id} | ({"finalized_id": finalized_id} if finalized_id else {})
        return cast(ChainState, self._request_json("PUT", "/v1/head", json.dumps(fields).encode()))

    def reject_block(self, block_id: str) -> None:
        """Deletes a block that the ledger found invalid, and its descendants."""
        self._request_bytes("POST", f"/v1/blocks/{quote(block_id, safe='')}/reject")

    def undo_rejection(self, block_id: str) -> None:
        """Lets the node fetch a rejected block and its descendants again."""
        self._request_bytes("DELETE", f"/v1/blocks/{quote(block_id, safe='')}/reject")

    def prune_blocks(self, below_height: int) -> int:
        """Deletes the lower blocks and their events. Returns the prune height."""
        body = json.dumps({"below_height": below_height}).encode()
        return cast(int, self._request_member("prune_height", "POST", "/v1/prune", body))

    def undo_prune(self, from_height: int) -> int:
        """Lets the node fetch or import the blocks from from_height. Returns the prune height."""
        body = json.dumps({"from_height": from_height}).encode()
        return cast(int, self._request_member("prune_height", "POST", "/v1/prune/undo", body))

    def list_peers(self) -> PeerList:
        return cast(PeerList, self._request_json("GET", "/v1/peers"))

    def add_peer(self, address: str) -> Peer:
        """address is NODE_ID@HOST:PORT."""
        body = json.dumps({"address": address}).encode()
        return cast(Peer, self._request_json("POST", "/v1/peers", body))

    def remove_peer(self, node_id: str) -> None:
        self._request_bytes("DELETE", f"/v1/peers/{quote(node_id, safe='')}")

    def get_producers(self) -> list[Producer]:
        return list(self._read_pages("/v1/producers", "producers"))

    def set_producers(self, producers: Iterable[Producer]) -> None:
        body = json.dumps({"producers": list(producers)}).encode()
        self._request_bytes("PUT", "/v1/producers", body)

    def change_producers(self, add: Iterable[Producer] = (), remove: Iterable[str] = ()) -> int:
        """Removes the keys, and then adds the entries. Returns the resulting number of entries."""
        body = json.dumps({"add": list(add), "remove": list(remove)}).encode()
        return cast(int, self._request_member("producer_count", "PATCH", "/v1/producers", body))

    def get_status(self) -> Status:
        return cast(Status, self._request_json("GET", "/v1/status"))

    def get_diagnostics(self) -> dict[str, Any]:
        return cast(dict[str, Any], self._request_json("GET", "/v1/diagnostics"))

    def get_metrics(self) -> str:
        """Returns the Prometheus text format."""
        return self._request_bytes("GET", "/metrics").decode(errors="replace")

    def is_live(self) -> bool:
        return self._probe_health("/livez")

    def is_ready(self) -> bool:
        return self._probe_health("/readyz")

    def follow_events(
        self,
        last_event_id: str | None = None,
        *,
        from_height: int = 0,
        reconnect_timeout_s: float = math.inf,
    ) -> Generator[Event, None, None]:
        """Yields every event after last_event_id, or from the start, and then waits for more.

        Resumes without a gap or a duplicate after a disconnection or a restart of the node.
        Raises UnknownEventIdError if the log no longer has the last event, and
        RelayUnavailableError once attempts to connect have failed for reconnect_timeout_s.
        """
        check_header_value("last_event_id", last_event_id or "")
        headers = {"Last-Event-ID": last_event_id} if last_event_id else {}
        reconnect_deadline: float | None = None
        while True:
            remaining_s = reconnect_deadline - time.monotonic() if reconnect_deadline else math.inf
            try:
                with open_response(
                    self._get_endpoint(),
                    "GET",
                    f"/v1/events?from_height={from_height}",
                    headers=headers,
                    timeout_s=min(EVENT_STREAM_TIMEOUT_S, max(remaining_s, MIN_CONNECT_TIMEOUT_S)),
                    body_timeout_s=EVENT_STREAM_TIMEOUT_S,
                ) as response:
                    reconnect_deadline = None
                    if replay_start := response.getheader(REPLAY_START_HEADER):
                        check_header_value(REPLAY_START_HEADER, replay_start)
                        headers.setdefault(REPLAY_START_HEADER, replay_start)
                    for event in parse_events(response):
                        headers["Last-Event-ID"] = event.id
                        yield event
                raise RelayUnavailableError("the node closed the event stream")
            except RelayUnavailableError as error:
                if reconnect_deadline is None:
                    logger.warning("the event stream is disconnected: %s", error)
                    reconnect_deadline = time.monotonic() + reconnect_timeout_s
                if time.monotonic() >= reconnect_deadline:
                    raise
            time.sleep(RECONNECT_INTERVAL_S)

    @contextmanager
    def open_hints(self) -> Iterator[Iterator[HeaderHint | DraftHint]]:
        """Subscribes to the hints from now on, and yields their iterator.

        That never ends normally: it raises RelayUnavailableError if the node stops, or disconnects
        a slow reader. The hints until the next subscription are lost.
        """

        def read_hints(response: HTTPResponse) -> Iterator[HeaderHint | DraftHint]:
            yield from parse_hints(response)
            raise RelayUnavailableError("the node closed the hint stream")

        with open_response(
            self._get_endpoint(),
            "GET",
            "/v1/hints",
            timeout_s=self._timeout_s,
            body_timeout_s=EVENT_STREAM_TIMEOUT_S,
        ) as response:
            yield read_hints(response)

    def _get_endpoint(self) -> Endpoint:
        return self._node if isinstance(self._node, Endpoint) else read_endpoint(Path(self._node))

    def _open_response(
        self, method: str, target: str, body: bytes | None, wait_s: int
    ) -> AbstractContextManager[HTTPResponse]:
        timeout_s = self._timeout_s + max(wait_s, 0)
        return open_response(self._get_endpoint(), method, target, body=body, timeout_s=timeout_s)

    def _request_bytes(
        self, method: str, target: str, body: bytes | None = None, *, wait_s: int = 0
    ) -> bytes:
        with self._open_response(method, target, body, wait_s) as response:
            return read_whole_body(response)

    def _request_handles(self, target: str, wait_s: int) -> HandleList:
        with self._open_response("GET", target, None, wait_s) as response:
            body, pool_epoch = read_whole_body(response), response.getheader(POOL_EPOCH_HEADER)
        if not pool_epoch:
            raise MalformedDataError(f"the response to GET {target} lacks {POOL_EPOCH_HEADER}")
        return decode_handle_list(pool_epoch, body)

    def _request_json(
        self,
        method: str,
        target: str,
        body: bytes | None = None,
        *,
        required_keys: tuple[str, ...] = (),
        wait_s: int = 0,
    ) -> Any:
        text = self._request_bytes(method, target, body, wait_s=wait_s)
        with convert_parse_errors(f"the response to {method} {target}"):
            result = json.loads(text)
            if not isinstance(result, dict) or not result.keys() >= set(required_keys):
                raise TypeError(f"expected an object with required_keys={required_keys}")
        return result

    def _request_member(self, key: str, method: str, target: str, body: bytes | None = None) -> Any:
        return self._request_json(method, target, body, required_keys=(key,))[key]

    def _read_pages(
        self, path: str, key: str, *other_required_keys: str, **parameters: str
    ) -> Generator[Any, None, None]:
        target = make_target(path, **parameters)
        while True:
            page = self._request_json("GET", target, required_keys=(key, *other_required_keys))
            with convert_parse_errors(f"a page of {path}"):
                items = list(page[key])
                target = make_target(path, **parameters, after=page.get("next_cursor"))
            yield from items
            if not page.get("next_cursor"):
                return

    def _post_list(
        self,
        path: str,
        transactions: Iterable[bytes] | PoolSelection,
        required_key: str,
        **parameters: str | int | None,
    ) -> Any:
        """Repeats a refused PoolSelection with the bytes that the node lacks."""

        def post_body(body: bytes, **format_parameters: str) -> Any:
            target = make_target(path, **parameters, **format_parameters)
            return self._request_json("POST", target, body, required_keys=(required_key,))

        if not isinstance(transactions, PoolSelection):
            return post_body(encode_transaction_list(transactions))
        selection = transactions
        unknown_handles: set[int] = set()
        while True:
            body = encode_handle_list(selection, unknown_handles)
            try:
                return post_body(body, format="handles", pool_epoch=selection.pool_epoch)
            except UnknownHandleError as error:
                # A full pool may evict further transactions before each repetition.
                if error.handles <= unknown_handles:
                    raise
                unknown_handles |= error.handles
            except StalePoolEpochError:
                indexes = range(len(selection.handles))
                return post_body(encode_transaction_list(map(selection.get_transaction, indexes)))

    def _post_block(
        self,
        transactions: Iterable[bytes] | PoolSelection,
        draft_id: str | None,
        prefix_count: int,
        **parameters: str | None,
    ) -> PublishedBlock:
        block: PublishedBlock = self._post_list(
            "/v1/blocks",
            transactions,
            "block_id",
            draft=draft_id or None,
            prefix_count=prefix_count or None,
            **parameters,
        )
        with convert_parse_errors("the list of a published block's warnings"):
            for warning in block.get("warnings", []):
                logger.warning("block_id=%s: %s", block["block_id"], warning["message"])
        return block

    def _post_draft(self, **parameters: str | int) -> str:
        return cast(
            str, self._request_member("draft_id", "POST", f"/v1/drafts?{urlencode(parameters)}")
        )

    def _probe_health(self, target: str) -> bool:
        try:
            self._request_bytes("GET", target)
        except RelayUnavailableError:
            return False
        return True

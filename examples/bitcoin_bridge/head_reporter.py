"""Reports the highest relay block on the node's best chain as the relay's head."""

import contextlib
import re
from dataclasses import dataclass

from blockrelay_client import ApiError, Block, BlockPrunedError, ConflictError, RelayClient, Status

from .errors import ChainBlockedError, FinalityConflictError
from .finality import FinalityTracker
from .held_blocks import list_held_blocks
from .rpc import RpcClient
from .submitter import BlockSubmitter, find_block, find_parent

NEW_DIRECTORY_REMEDY = (
    "start the relay with a new data directory and a --checkpoint on the node's best chain"
)
# The relay's not_ready_reason while most of its peers follow a chain that its finality excludes.
FINALITY_STALL_PATTERN = re.compile(
    r"peers' tip (?P<height>\d+):(?P<block_id>\w+): their chain does not contain the finalized"
)
MAX_PEER_CHAIN_DEPTH = 16


@dataclass(frozen=True)
class CommonBlock:
    """A block on the node's best chain that the relay counts as delivered."""

    block_id: str
    height: int
    native_id: str


class HeadReporter:
    def __init__(
        self,
        node: RpcClient,
        relay: RelayClient,
        submitter: BlockSubmitter,
        base_height: int,
        finality_depth: int | None,
    ) -> None:
        self._node = node
        self._relay = relay
        self._submitter = submitter
        self._base_height = base_height
        self._finality = FinalityTracker(relay, finality_depth)
        self._head: CommonBlock | None = None

    def report_head(self, status: Status, best_height: int) -> CommonBlock | None:
        """Returns None while best_height, the node's, is below every possible head."""
        self._finality.expire_delays(status)
        self._check_finalized_block(status, best_height)
        max_height = max(status["tip_height"], self._submitter.get_max_height())
        top_height = min(best_height, max_height)
        if top_height < status["finalized_height"]:
            return None
        children = self._list_delivered_blocks(top_height + 1)
        for height in range(top_height, status["finalized_height"] - 1, -1):
            native_id = self._node.call_method("getblockhash", self._base_height + height)
            if height == 0:
                return CommonBlock(status["chain_id"], 0, native_id)
            blocks = self._list_delivered_blocks(height)
            # Several bridges may have published this native block. All prefer the lowest ID.
            for block in sorted(blocks, key=lambda block: block["block_id"]):
                is_copy = block["extra"] == native_id and self._submitter.submit_chain(block)
                if is_copy and self._try_set_head(block, status):
                    head = CommonBlock(block["block_id"], height, native_id)
                    if head != self._head:
                        self._head = head
                        self._finality.add_head(block)
                    return head
            if height <= status["tip_height"]:
                if root_id := self._find_root_id(status, height, native_id, blocks, children):
                    return CommonBlock(root_id, height, native_id)
                if not blocks:
                    if height == best_height:
                        return None
                    break
            children = blocks
        self._check_base_height(find_block(self._relay, status["tip_id"], status["tip_height"]))
        remedy = NEW_DIRECTORY_REMEDY
        if status["prune_height"] > status["finalized_height"]:
            remedy = f"run `blockrelay prune --undo` with a height below the fork, or {remedy}"
        raise ChainBlockedError(
            "the node's best chain contains no block that the relay can use as its head; unless "
            f"the node returns to the relay's chain, {remedy}"
        )

    def describe_split(self, status: Status, side_blocks: list[Block]) -> str | None:
        """Returns a message if the relay cannot deliver its peers' copies of the node's chain."""
        if not any(warning["kind"] == "chain_gap" for warning in status["warnings"]):
            return None
        for block in side_blocks:
            if not block["delivered"] and block["height"] <= status["finalized_height"] + 1:
                header = self._node.find_header(block["extra"])
                native_height = self._base_height + block["height"]
                if header and header["confirmations"] > 0 and header["height"] == native_height:
                    return (
                        "the relay has finalized other copies of the node's blocks than its peers; "
                        "start it with a new data directory and a --checkpoint from those peers"
                    )
        return None

    def check_first_blocks(self) -> None:
        """Raises ChainBlockedError if one of the relay's chains has another base height."""
        for block in self._list_delivered_blocks(1):
            self._check_base_height(
                block, f"with --base-height={self._base_height} if that chain is wrong"
            )

    def find_peer_base_height(self, status: Status) -> int | None:
        """Returns the other base height of a peers' chain that makes the relay unready, if any."""
        match = FINALITY_STALL_PATTERN.search(status["not_ready_reason"] or "")
        block = find_block(self._relay, match["block_id"], int(match["height"])) if match else None
        # The node may lack the latest blocks of that chain, or have replaced them.
        for _ in range(MAX_PEER_CHAIN_DEPTH):
            if not block:
                break
            if (base_height := self._find_other_base_height(block)) is not None:
                return base_height
            block = find_parent(self._relay, block)
        return None

    def describe_other_chain(self, status: Status) -> str | None:
        """Returns a message if a chain of the relay or its peers has another base height."""
        for block in self._list_delivered_blocks(1):
            if (base_height := self._find_other_base_height(block)) is not None:
                return (
                    f"ignoring a relay chain with base_height={base_height}; give all bridges the "
                    f"same --base-height, and if {self._base_height} is correct, run "
                    f"`blockrelay reject {block['block_id']}`"
                )
        if (base_height := self.find_peer_base_height(status)) is not None:
            return (
                f"ignoring a relay chain with base_height={base_height}; the relay is unready "
                "while most of its peers follow that chain; give all bridges the same --base-height"
            )
        return None

    def _list_delivered_blocks(self, height: int) -> list[Block]:
        return [block for block in list_held_blocks(self._relay, height) if block["delivered"]]

    def _find_root_id(
        self,
        status: Status,
        height: int,
        native_id: str,
        blocks: list[Block],
        children: list[Block],
    ) -> str | None:
        """Returns the checkpoint or the pruned block at height, whose extra the relay lacks.

        The headers of its children decide whether it is a copy of native_id, if the node has any.
        """
        root_ids = {child["parent_id"] for child in children}
        if height == status["tip_height"]:
            root_ids = {status["tip_id"]}
        root_ids -= {block["block_id"] for block in blocks}
        confirmed_ids = set()
        for child in children:
            header = self._node.find_header(child["extra"])
            if header and header.get("previousblockhash") != native_id:
                root_ids.discard(child["parent_id"])
            elif header:
                confirmed_ids.add(child["parent_id"])
        for root_id in sorted(root_ids):
            if root_id in confirmed_ids or self._is_root_copy(root_id, height, native_id):
                return root_id
        return None

    def _is_root_copy(self, root_id: str, height: int, native_id: str) -> bool:
        """A checkpoint is trusted. A pruned block may be a copy of any native block at height."""
        if self._head and self._head.block_id == root_id:
            return self._head.native_id == native_id
        try:
            self._relay.get_block(root_id)
        except BlockPrunedError:
            return not any(
                tip["height"] - tip["branchlen"] < self._base_height + height <= tip["height"]
                for tip in self._node.call_method("getchaintips")
            )
        except ApiError as error:
            if error.code not in ("block_not_found", "catching_up", "not_held"):
                raise
        return True

    def _try_set_head(self, block: Block, status: Status) -> bool:
        """Returns False if block does not descend from the finalized block or the checkpoint."""
        if finalized_id := self._finality.find_finalized_id(block, status):
            # The relay may hold ancestors of its checkpoint, but cannot finalize them.
            with contextlib.suppress(ConflictError):
                self._relay.set_head(block["block_id"], finalized_id)
                return True
        if block["block_id"] != status["head_id"]:
            try:
                self._relay.set_head(block["block_id"])
            except ConflictError:
                return False
        return True

    def _find_other_base_height(self, block: Block | None) -> int | None:
        header = self._node.find_header(block["extra"]) if block else None
        if not block or not header or header["confirmations"] <= 0:
            return None
        base_height: int = header["height"] - block["height"]
        return base_height if base_height != self._base_height and base_height >= 0 else None

    def _check_base_height(
        self, block: Block | None, other_remedy: str = NEW_DIRECTORY_REMEDY
    ) -> None:
        if (base_height := self._find_other_base_height(block)) is not None:
            raise ChainBlockedError(
                f"--base-height={self._base_height} contradicts the relay's chain; restart the "
                f"bridge with --base-height={base_height}, or {other_remedy}"
            )

    def _check_finalized_block(self, status: Status, best_height: int) -> None:
        block = find_block(self._relay, status["finalized_id"], status["finalized_height"])
        self._check_base_height(block)
        header = self._node.find_header(block["extra"]) if block else None
        if not block or not header or header["confirmations"] > 0:
            return
        # Until the node's chain is the longer one, the relay's blocks may still reverse this.
        native_tip_height = header["height"] + status["tip_height"] - block["height"]
        if self._base_height + best_height > native_tip_height and (
            self._node.call_method("getblockhash", header["height"]) != block["extra"]
        ):
            raise FinalityConflictError(
                f"a reorganisation deeper than --finality-depth has replaced the finalized block "
                f"native_id={block['extra']} at relay height={block['height']}; "
                f"{NEW_DIRECTORY_REMEDY}"
            )

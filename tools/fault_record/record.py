"""The format of record.json, and the tree of its blocks.

`records` lists the entries. Each has a `kind`, a `node`, the monotonic times `start` and `end`, and
a `generation`, which counts the replacements of the node's event log. A request has `generation` or
`process_index` None if that value changed meanwhile, and `status` 0 if it got no response.
`blocks` maps IDs to blocks, the root first. `links` lists the pairs of configured peers, or all
pairs if `has_discovery` is set.
"""

from functools import cache
from typing import Any

Record = dict[str, Any]
Entry = dict[str, Any]
Block = dict[str, Any]

INFINITY = 1e18
# The faults during which a request may get 500, or 503 with storage_failure or not_ready.
RESOURCE_FAULTS = {
    "memory_limit",
    "full_disk",
    "sync_error",
    "commit_sync_error",
    "write_error",
    "rename_error",
    "read_error",
    "open_error",
}
# The ledger repeats a publish call with bytes after these errors.
HANDLE_ERRORS = ("stale_pool_epoch", "unknown_handle")


def get_error_code(entry: Entry) -> str | None:
    code: str | None = entry["reply"].get("error", {}).get("code")
    return code


class Chain:
    def __init__(self, blocks: dict[str, Block]) -> None:
        self._blocks = blocks
        self.root_id = next(iter(blocks))
        self.get_ancestors = cache(self._find_ancestors)

    def get_height(self, block_id: str | None) -> int:
        return int(self._blocks[block_id or self.root_id]["height"])

    def has_ancestor(self, block_id: str | None, ancestor_id: str | None) -> bool:
        """A block is its own ancestor."""
        return ancestor_id is None or ancestor_id in self.get_ancestors(block_id)

    def _find_ancestors(self, block_id: str | None) -> set[str]:
        ancestor_ids = set()
        while block_id:
            ancestor_ids.add(block_id)
            block_id = self._blocks[block_id]["parent_id"]
        return ancestor_ids

"""The ancestry of the published blocks."""

from .block_format import Header


class BlockTree:
    def __init__(self) -> None:
        self.headers: dict[str, Header] = {}

    def get_height(self, block_id: str | None) -> int:
        """Returns 0 for None, the chain ID and an unknown block."""
        return self.headers[block_id].height if block_id in self.headers else 0

    def find_path(self, block_id: str, ancestor_id: str) -> list[str] | None:
        """Returns the IDs from block_id down to ancestor_id, which may be the same block."""
        path = [block_id]
        ancestor_height = self.get_height(ancestor_id)
        while path[-1] != ancestor_id:
            header = self.headers.get(path[-1])
            if header is None:
                return None
            # A child's height may contradict its parent's, so only the parent ends the search.
            if self.get_height(header.parent_id) < ancestor_height:
                return None
            path.append(header.parent_id)
        return path

    def descends_from(self, block_id: str, ancestor_id: str | None) -> bool:
        """Every block descends from itself and from None."""
        return ancestor_id is None or self.find_path(block_id, ancestor_id) is not None

"""The ancestry of the published blocks."""

from .block_format import Header


class BlockTree:
    def __init__(self) -> None:
        self._headers: dict[str, Header] = {}
        self._descents: dict[str, dict[str, bool]] = {}  # Results by ancestor ID and block ID.

    def add_header(self, header: Header) -> None:
        self._headers[header.block_id] = header
        self._descents.clear()

    def get_height(self, block_id: str | None) -> int:
        """Returns 0 for None, the chain ID and an unknown block."""
        header = self._headers.get(block_id or "")
        return header.height if header else 0

    def descends_from(self, block_id: str, ancestor_id: str | None) -> bool:
        """Every block descends from itself and from None."""
        if ancestor_id is None:
            return True
        results = self._descents.setdefault(ancestor_id, {ancestor_id: True})
        path = []
        while block_id not in results and block_id in self._headers:
            path.append(block_id)
            block_id = self._headers[block_id].parent_id
        result = results.get(block_id, False)
        results.update(dict.fromkeys(path, result))
        return result

    def find_path(self, block_id: str, ancestor_id: str) -> list[str] | None:
        """Returns the IDs from block_id down to ancestor_id, which may be the same block."""
        if not self.descends_from(block_id, ancestor_id):
            return None
        path = [block_id]
        while path[-1] != ancestor_id:
            path.append(self._headers[path[-1]].parent_id)
        return path

"""Replies to draft requests. An event for a draft violates promise 1, as an unknown block."""

from collections.abc import Iterator

from ..history import History
from ..records import DraftAppend, DraftCreate, DraftDelete, NodeRecord
from ..violation import Violation


def _check_process(process: list[NodeRecord]) -> Iterator[Violation]:
    """A draft may expire or reach a limit at any time, so only a success can be wrong."""
    possible_counts: dict[str, set[int]] = {}
    for reply in process:
        if isinstance(reply, DraftCreate) and reply.is_success:
            possible_counts[reply.draft_id] = {0}
        elif isinstance(reply, DraftDelete) and reply.is_success:
            possible_counts[reply.draft_id] = set()
        elif isinstance(reply, DraftAppend) and not reply.is_client_error:
            old_counts = possible_counts.get(reply.draft_id, set())
            end_index = reply.first_index + reply.appended_count
            new_counts = {
                max(count, end_index)
                for count in old_counts
                if count == reply.first_index or count >= end_index
            }
            if reply.is_success and reply.transaction_count not in new_counts:
                message = (
                    f"draft_id={reply.draft_id} has transaction_count={reply.transaction_count} at "
                    f"{reply.time_ms:.1f} ms, expected an error or one of {sorted(new_counts)}"
                )
                yield Violation("wrong-draft-reply", reply.node, None, message)
            possible_counts[reply.draft_id] = (
                {reply.transaction_count} if reply.is_success else old_counts | new_counts
            )


def check_drafts(history: History) -> Iterator[Violation]:
    for node in history.node_histories:
        if node.get_records(DraftAppend):
            for process in node.processes:
                yield from _check_process(process)

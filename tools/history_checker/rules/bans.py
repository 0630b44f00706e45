"""No node bans a peer that never corrupted data."""

from collections.abc import Iterator

from ..history import History, open_report
from ..violation import Violation


def check_bans(history: History) -> Iterator[Violation]:
    """The history has no bans, so this rule relies on the list in report.json."""
    with open_report(history) as report:
        for ban in (report or {}).get("summary", {}).get("correct_peer_bans") or []:
            message = f"banned peer={ban['peer']}, which is correct"
            yield Violation("correct-peer-banned", ban["node"], None, message)

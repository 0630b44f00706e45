"""The result type of every rule."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Violation:
    rule: str  # A rule name from docs/promises.md.
    node: int | None
    block_id: str | None
    message: str

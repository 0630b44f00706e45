"""The result type of every rule."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Violation:
    rule: str
    node: int | None
    block_id: str | None
    message: str

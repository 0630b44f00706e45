"""The possible values of one durable setting of a node."""

from bisect import bisect_left
from collections.abc import Callable
from typing import Generic, TypeVar

from .records import Reply

Value = TypeVar("Value")


class Register(Generic[Value]):
    """A request takes effect at an unknown time before its reply, or never unless it succeeds."""

    def __init__(self, initial_value: Value) -> None:
        self._updates: list[tuple[Reply, Callable[[Value], Value]]] = []
        self._values = [{initial_value}]  # Before each update, and after the last.
        self._max_duration_ms = 0.0

    def add_update(self, reply: Reply, update_value: Callable[[Value], Value]) -> None:
        """Calls must be in the order of the replies."""
        if reply.is_client_error:
            return
        values = set(map(update_value, self._values[-1]))
        self._values.append(values if reply.is_success else values | self._values[-1])
        self._updates.append((reply, update_value))
        self._max_duration_ms = max(self._max_duration_ms, reply.time_ms - reply.start_ms)

    def get_possible_values(self, start_ms: float, end_ms: float) -> set[Value]:
        """Returns every value that may have been in effect at some time in [start_ms, end_ms]."""
        index = bisect_left(self._updates, start_ms, key=lambda update: update[0].time_ms)
        values = set(self._values[index])
        for reply, update_value in self._updates[index:]:
            if reply.time_ms > end_ms + self._max_duration_ms:
                break
            if reply.start_ms <= end_ms:
                values.update(map(update_value, self._values[index]))
            index += 1
        return values

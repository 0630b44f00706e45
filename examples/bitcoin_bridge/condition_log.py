"""Logs a lasting condition once."""

import logging


class ConditionLog:
    def __init__(self) -> None:
        self._message: str | None = None

    def report_condition(self, message: str | None) -> None:
        """Logs message unless it repeats the previous one. None ends the condition."""
        if message and message != self._message:
            logging.warning("%s", message)
        self._message = message

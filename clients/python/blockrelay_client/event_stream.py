"""Parses the server-sent events of /v1/events."""

import json
from collections.abc import Iterable, Iterator

from .models import Event


def parse_events(lines: Iterable[bytes]) -> Iterator[Event]:
    """Yields an event only after its terminating empty line, so a truncated one is discarded."""
    fields: dict[str, str] = {}
    for line in lines:
        if text := line.decode().rstrip("\r\n"):
            name, _, value = text.partition(":")
            fields[name] = value.removeprefix(" ")
            continue
        if "data" in fields:
            data = json.loads(fields["data"])
            yield Event(
                fields["id"],
                fields["event"],
                data["block_id"],
                data["parent_id"],
                data["height"],
                data.get("below_height", 0),
            )
        fields = {}

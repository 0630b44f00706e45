"""Parses the server-sent events of /v1/events and /v1/hints."""

import dataclasses
import json
from collections.abc import Iterable, Iterator

from .errors import MalformedDataError, convert_parse_errors
from .models import DraftHint, Event, HeaderHint

HINT_TYPES: dict[bytes, type[HeaderHint | DraftHint]] = {b"header": HeaderHint, b"draft": DraftHint}


def check_header_value(name: str, value: str) -> str:
    """Returns value, which a request for the event stream will send as a header."""
    if not (value.isascii() and value.isprintable()):
        raise MalformedDataError(f"{name}={value!r} is not one line of ASCII text")
    return value


def parse_event(fields: dict[bytes, bytes]) -> Event:
    with convert_parse_errors("an event"):
        data = json.loads(fields[b"data"])
        return Event(
            check_header_value("id", fields[b"id"].decode()),
            fields[b"event"].decode(),
            data["block_id"],
            data["parent_id"],
            data["height"],
            data.get("below_height", 0),
            data.get("extra", ""),
        )


def parse_fields(lines: Iterable[bytes]) -> Iterator[dict[bytes, bytes]]:
    """Yields an event only after its terminating empty line, so a truncated one is discarded."""
    fields: dict[bytes, bytes] = {}
    for line in lines:
        if text := line.rstrip(b"\r\n"):
            name, _, value = text.partition(b":")
            fields[name] = value.removeprefix(b" ")
            continue
        if b"data" in fields:
            yield fields
        fields = {}


def parse_events(lines: Iterable[bytes]) -> Iterator[Event]:
    return map(parse_event, parse_fields(lines))


def parse_hints(lines: Iterable[bytes]) -> Iterator[HeaderHint | DraftHint]:
    """Skips the types and members that later versions of the node may add."""
    for fields in parse_fields(lines):
        if hint_type := HINT_TYPES.get(fields.get(b"event", b"")):
            with convert_parse_errors("a hint"):
                data = json.loads(fields[b"data"])
                values = [data[field.name] for field in dataclasses.fields(hint_type)]
            yield hint_type(*values)

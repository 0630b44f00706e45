"""Locates a node and sends it one HTTP request."""

import contextlib
import json
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path

from .errors import RelayUnavailableError, parse_api_error


@dataclass(frozen=True)
class Endpoint:
    """address is the node's api_listen, and token is the contents of its api.token."""

    address: str
    token: str = field(repr=False)

    def __post_init__(self) -> None:
        if "/" in self.address or not self.address.rpartition(":")[2].isdecimal():
            raise ValueError(f"address={self.address!r} is not HOST:PORT")


def read_endpoint(data_directory: Path) -> Endpoint:
    try:
        addresses = json.loads((data_directory / "addresses.json").read_bytes())
        token = (data_directory / "api.token").read_text(encoding="utf-8-sig")
    except FileNotFoundError as error:
        raise RelayUnavailableError(f"no node is running: {error.filename} is absent") from error
    return Endpoint(addresses["api_listen"], token)


@contextlib.contextmanager
def open_response(
    endpoint: Endpoint,
    method: str,
    target: str,
    *,
    timeout_s: float,
    body: bytes | None = None,
    headers: Mapping[str, str] | None = None,
) -> Iterator[HTTPResponse]:
    """Yields a 2xx response. Network errors, even in its body, become RelayUnavailableError."""
    headers = {"Authorization": f"Bearer {endpoint.token.strip()}", **(headers or {})}
    try:
        with contextlib.closing(HTTPConnection(endpoint.address, timeout=timeout_s)) as connection:
            # The node may refuse a request and close the connection before the upload has ended.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(method, target, body, headers)
            with connection.getresponse() as response:
                if response.status >= 300:
                    raise parse_api_error(response.status, response.read())
                yield response
    except (OSError, HTTPException) as error:
        raise RelayUnavailableError(f"{method} {endpoint.address}{target}: {error!r}") from error

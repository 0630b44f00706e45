"""Locates a node and sends it one HTTP request."""

import contextlib
import io
import json
import os
import socket
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path
from typing import Any

from .errors import (
    PARSE_ERRORS,
    MalformedDataError,
    RelayError,
    RelayUnavailableError,
    convert_parse_errors,
    parse_api_error,
)

UNIX_PREFIX = "unix:"
MAX_PORT = 65535


@dataclass(frozen=True)
class Endpoint:
    """address is HOST:PORT or unix:PATH, and token is the contents of a token file.

    A node whose data directory is not directory_id refuses the request.
    """

    address: str
    token: str = field(repr=False)
    directory_id: str | None = None

    def __post_init__(self) -> None:
        if not (self.token.isascii() and self.token.strip().isprintable()):
            raise MalformedDataError("token is not one line of ASCII text")
        if self.address.startswith(UNIX_PREFIX):
            with convert_parse_errors(f"address={self.address!r}"):
                os.fsencode(self.address)
            return
        host, _, port = self.address.rpartition(":")
        with convert_parse_errors(f"address={self.address!r}"):
            host.encode("idna")  # As the socket module does.
            has_valid_port = port.isdecimal() and int(port) <= MAX_PORT
        if "/" in host or not host or not has_valid_port:
            raise MalformedDataError(f"address={self.address!r} is not HOST:PORT or unix:PATH")


class CompleteLineReader(io.BufferedReader):
    def readline(self, size: int | None = -1, /) -> bytes:
        line = super().readline(size)
        if not line.endswith(b"\n"):
            raise HTTPException(f"the response is truncated at line={line[:80]!r}")
        return line


class CompleteLineResponse(HTTPResponse):
    """HTTPResponse itself takes the end of the connection for the end of the headers."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.fp = CompleteLineReader(self.fp.detach())


class NodeConnection(HTTPConnection):
    response_class = CompleteLineResponse


class UnixConnection(NodeConnection):
    def __init__(self, path: str, timeout_s: float) -> None:
        super().__init__("localhost", timeout=timeout_s)
        self._path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self._path)


def create_connection(address: str, timeout_s: float) -> HTTPConnection:
    if address.startswith(UNIX_PREFIX):
        return UnixConnection(address.removeprefix(UNIX_PREFIX), timeout_s)
    return NodeConnection(address, timeout=timeout_s)


def read_endpoint(data_directory: Path) -> Endpoint:
    try:
        addresses = json.loads((data_directory / "addresses.json").read_bytes())
        api_address = str(addresses["api_listen"])
        token = (data_directory / "api.token").read_text(encoding="utf-8-sig", errors="replace")
        # A copy of a running node's directory has that node's address and token.
        metadata = data_directory.stat()
    except FileNotFoundError as error:
        raise RelayUnavailableError(f"no node is running: {error.filename} is absent") from error
    except (PermissionError, NotADirectoryError) as error:
        raise RelayError(f"cannot read data_directory={data_directory}: {error}") from error
    except OSError as error:
        raise RelayUnavailableError(f"cannot read {data_directory}: {error}") from error
    except PARSE_ERRORS as error:
        # A power loss can leave the file incomplete, and every start writes it again.
        raise RelayUnavailableError(
            f"no node is running: {data_directory}/addresses.json is incomplete"
        ) from error
    return Endpoint(api_address, token, f"{metadata.st_dev}:{metadata.st_ino}")


@contextlib.contextmanager
def convert_length_errors() -> Iterator[None]:
    """HTTPResponse passes any Content-Length or chunk size to its buffer, even a negative one."""
    try:
        yield
    except RelayError:
        raise
    except (ValueError, OverflowError, MemoryError) as error:
        raise HTTPException(f"cannot read a body of the declared length: {error!r}") from error


def read_whole_body(response: HTTPResponse) -> bytes:
    if response.length is None and not response.chunked:
        raise HTTPException("the response has no Content-Length, so it may be truncated")
    return response.read()


@contextlib.contextmanager
def open_response(
    endpoint: Endpoint,
    method: str,
    target: str,
    *,
    timeout_s: float,
    body_timeout_s: float | None = None,
    body: bytes | None = None,
    headers: Mapping[str, str] | None = None,
) -> Iterator[HTTPResponse]:
    """Yields a 2xx response. Network errors, even in its body, become RelayUnavailableError.

    body_timeout_s replaces timeout_s while the caller reads the response.
    """
    headers = {"Authorization": f"Bearer {endpoint.token.strip()}", **(headers or {})}
    if endpoint.directory_id:
        headers = {**headers, "Blockrelay-Directory-Id": endpoint.directory_id}
    try:
        with contextlib.closing(create_connection(endpoint.address, timeout_s)) as connection:
            connection.connect()
            connected_socket = connection.sock
            # The node may refuse a request and close the connection before the upload has ended.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(method, target, body, headers)
            with connection.getresponse() as response, convert_length_errors():
                if response.status >= 300:
                    raise parse_api_error(response.status, response.read())
                connected_socket.settimeout(body_timeout_s or timeout_s)
                yield response
    except (OSError, HTTPException) as error:
        raise RelayUnavailableError(f"{method} {endpoint.address}{target}: {error!r}") from error

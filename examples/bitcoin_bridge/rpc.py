"""A client of Bitcoin's JSON-RPC interface."""

import base64
import json
import select
from collections.abc import Iterable, Sequence
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

# getblock reports pruned data with this code.
UNAVAILABLE_CODE = -1
NOT_FOUND_CODE = -5
DECODE_FAILED_CODE = -22
VERIFY_FAILED_CODE = -25
NATIVE_ID_LENGTH = 64
# The node limits a request to 32 MiB, and submitblock takes hex.
MAX_BLOCK_BYTES = 2**24 - 1024
# Validating a large block can take minutes.
TIMEOUT_S = 600
# From a body that is not JSON or is nested too deeply, or from an impossible body length.
MALFORMED_RESPONSE_ERRORS = (ValueError, RecursionError, OverflowError, MemoryError)


class RpcError(Exception):
    """code is the node's error code, or None if the node did not answer."""

    def __init__(self, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.code = code


class AuthenticationError(Exception):
    """The node refuses the credentials."""


class RpcClient:
    """One connection, for use by one thread."""

    def __init__(self, address: str, cookie_path: Path) -> None:
        self._connection = HTTPConnection(address, timeout=TIMEOUT_S)
        self._cookie_path = cookie_path

    def call_method(self, method: str, *parameters: object) -> Any:
        reply = self._send_request({"method": method, "params": parameters})
        if error := reply["error"]:
            raise RpcError(f"{method}: {error['message']!r}", error["code"])
        return reply["result"]

    def call_batch(self, method: str, parameter_lists: Iterable[Sequence[object]]) -> list[Any]:
        """Returns the results in order, with None for each call that failed."""
        calls = [{"method": method, "params": parameters} for parameters in parameter_lists]
        return [reply["result"] for reply in self._send_request(calls)]

    def find_header(self, native_id: str) -> Any:
        """Returns None if the node lacks the header. native_id may be any relay block's extra."""
        if len(native_id) != NATIVE_ID_LENGTH:
            return None
        return self._call_optional(NOT_FOUND_CODE, "getblockheader", native_id)

    def has_block(self, native_id: str) -> bool:
        """Returns whether the node has received the block's transactions."""
        header = self.find_header(native_id)
        return bool(header and header["nTx"])

    def find_block_summary(self, native_id: str) -> Any:
        """Returns the decoded fields of a received block, or None if the node has pruned it."""
        return self._call_optional(UNAVAILABLE_CODE, "getblock", native_id, 1)

    def read_block(self, native_id: str) -> bytes:
        return bytes.fromhex(self.call_method("getblock", native_id, 0))

    def _call_optional(self, absent_code: int, method: str, *parameters: object) -> Any:
        try:
            return self.call_method(method, *parameters)
        except RpcError as error:
            if error.code != absent_code:
                raise
            return None

    def _read_authorization(self) -> str:
        credentials = self._cookie_path.read_text(encoding="utf-8-sig").strip()
        return "Basic " + base64.b64encode(credentials.encode()).decode()

    def _send_request(self, request: object) -> Any:
        # The node closes an idle connection, which makes its socket readable.
        if self._connection.sock and select.select([self._connection.sock], [], [], 0)[0]:
            self._connection.close()
        try:
            # The node writes a new cookie at each start.
            authorization = self._read_authorization()
            self._connection.request(
                "POST", "/", json.dumps(request).encode(), {"Authorization": authorization}
            )
            response = self._connection.getresponse()
            if response.status == 401 and authorization == self._read_authorization():
                raise AuthenticationError(
                    f"the node refuses the credentials in {self._cookie_path}"
                )
            return json.load(response)
        except (OSError, HTTPException, *MALFORMED_RESPONSE_ERRORS) as error:
            self._connection.close()
            raise RpcError(f"the node did not answer: {error}") from error

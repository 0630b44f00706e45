"""Calls a node's JSON-RPC interface."""

import base64
import contextlib
import json
from http.client import HTTPConnection, HTTPException

from node_process import TIMEOUT_S


class RpcError(Exception):
    """code is the node's error code, or None if the node did not answer."""

    def __init__(self, message, code=None):
        super().__init__(message)
        self.code = code


def call_method(address, cookie_path, method, *parameters):
    try:
        headers = {"Authorization": b"Basic " + base64.b64encode(cookie_path.read_bytes())}
        with contextlib.closing(HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
            body = json.dumps({"method": method, "params": parameters})
            connection.request("POST", "/", body, headers)
            reply = json.load(connection.getresponse())
    except (OSError, HTTPException, ValueError) as error:
        raise RpcError(f"the node did not answer: {error}") from error
    if error := reply["error"]:
        raise RpcError(f"{method}: {error['message']!r}", error["code"])
    return reply["result"]

"""Forwards a bridge's RPC calls to its litecoind, records them, and fails the chosen ones."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from litecoin_rpc import RpcError


class RpcHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def run_call(self, request):
        self.server.methods.append(request["method"])
        try:
            self.server.inspect_call(request["method"], request["params"])
            result = self.server.site.call_method(request["method"], *request["params"])
            return {"result": result, "error": None}
        except RpcError as error:
            return {"result": None, "error": {"code": error.code, "message": str(error)}}

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        reply = (
            list(map(self.run_call, request))
            if isinstance(request, list)
            else self.run_call(request)
        )
        body = json.dumps(reply).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@contextlib.contextmanager
def run_rpc_proxy(site, inspect_call=lambda method, parameters: None):
    """inspect_call may raise RpcError. The result has the attributes address and methods."""
    with ThreadingHTTPServer(("127.0.0.1", 0), RpcHandler) as server:
        server.site, server.inspect_call, server.methods = site, inspect_call, []
        server.address = f"127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            site.bridge.stop()
            server.shutdown()

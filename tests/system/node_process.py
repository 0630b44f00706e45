"""Runs blockrelay processes on loopback and calls their API."""

import contextlib
import http.client
import ipaddress
import json
import os
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from block_format import CHAIN, CHAIN_ID, encode_list, make_transactions

REPOSITORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("BLOCKRELAY_BIN_DIRECTORY", REPOSITORY / "build/release/bin"))
PROGRAM = BIN_DIRECTORY.resolve() / "blockrelay"
TIMEOUT_S = 60
# Each test process has its own loopback address, so that a node of another process cannot bind the
# UDP port of a stopped node before its restart.
LISTEN_HOST = str(ipaddress.ip_address("127.64.0.0") + os.getpid())


def wait_until(get_result, description, timeout_s=TIMEOUT_S):
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.01)
    return result


def run_program(*arguments, stdin=b"", expected_status=0):
    result = subprocess.run(
        [PROGRAM, *arguments], input=stdin, capture_output=True, timeout=TIMEOUT_S, check=False
    )
    assert result.returncode == expected_status, result.stderr.decode()
    return result


def get_program_output(*arguments, stdin=b""):
    return run_program(*arguments, stdin=stdin).stdout.decode().removesuffix("\n")


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def get_json(self, expected_status=200):
        assert self.status == expected_status, self.body
        return json.loads(self.body)

    def get_error_message(self, expected_status):
        error = self.get_json(expected_status)["error"]
        assert error["code"]
        return error["message"]


def parse_events(lines):
    """Yields each server-sent event's data, with the additional keys id and event."""
    fields = {}
    for line in lines:
        name, _, value = line.decode().rstrip("\n").partition(": ")
        if name:
            fields[name] = value
        elif fields:
            yield json.loads(fields.pop("data")) | fields
            fields = {}


class NodeProcess:
    def __init__(self, directory, options, launcher=None):
        """options maps the keys of config.toml to values; they are passed as flags.

        launcher is the part of the command before `run`.
        """
        self.launcher = launcher or (PROGRAM,)
        self.directory = directory
        self.options = {"listen": f"{LISTEN_HOST}:0", "api_listen": "127.0.0.1:0", "chain": CHAIN}
        self.options |= options
        self.node_id = get_program_output("init", "--data-dir", directory)
        self.token = (directory / "api.token").read_text()
        self.log_path = directory.with_suffix(".log")
        self.process = None

    @property
    def address(self):
        return f"{self.node_id}@{self.options['listen']}"

    def start(self, stderr=None):
        """A restart reuses the UDP port."""
        command = [*self.launcher, "run", "--data-dir", self.directory]
        for key, values in self.options.items():
            flag = "--" + key.replace("_", "-")
            for value in values if isinstance(values, list) else [values]:
                command += [] if value is None else [flag] if value is True else [flag, str(value)]
        addresses_path = self.directory / "addresses.json"
        addresses_path.unlink(missing_ok=True)
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stderr=stderr or log)
        wait_until(lambda: addresses_path.exists() or self.process.poll(), "node start")
        assert self.process.poll() is None, self.read_log()
        addresses = json.loads(addresses_path.read_text())
        self.options["listen"] = addresses["listen"]
        self.api_address = addresses["api_listen"]

    def stop(self, stop_signal=signal.SIGTERM):
        process, self.process = self.process, None
        if process is None:
            return
        process.send_signal(stop_signal)
        try:
            expected_status = -stop_signal if stop_signal == signal.SIGKILL else 0
            assert process.wait(TIMEOUT_S) == expected_status, self.read_log()
        finally:
            process.kill()

    def read_log(self):
        return self.log_path.read_text()

    def wait_for_log(self, text):
        wait_until(lambda: text in self.read_log(), f"{text!r} in {self.log_path}")

    def open_connection(self):
        return contextlib.closing(http.client.HTTPConnection(self.api_address, timeout=TIMEOUT_S))

    @contextlib.contextmanager
    def open_response(self, method, target, body=None, headers=None):
        with self.open_connection() as connection:
            body = json.dumps(body) if isinstance(body, dict) else body
            headers = {"Authorization": f"Bearer {self.token}"} | (headers or {})
            connection.request(method, target, body, headers)
            with connection.getresponse() as response:
                yield response

    def send_request(self, method, target, body=None, headers=None):
        with self.open_response(method, target, body, headers) as response:
            return Response(response.status, response.headers, response.read())

    def get_json(self, target):
        return self.send_request("GET", target).get_json()

    def get_status(self):
        return self.get_json("/v1/status")

    def list_held_blocks(self, height):
        """Also accepts the 503 with which a node that is catching up reports none."""
        response = self.send_request("GET", f"/v1/blocks?height={height}")
        if response.status == 503:
            assert response.get_json(503)["error"]["code"] == "catching_up"
            return []
        return response.get_json()["blocks"]

    def wait_for_status(self, **expected):
        wait_until(lambda: expected.items() <= self.get_status().items(), f"status {expected}")

    def add_transactions(self, transactions):
        return self.send_request("POST", "/v1/transactions", encode_list(transactions)).get_json()

    def publish_block(self, transactions, parent_id=CHAIN_ID):
        target = f"/v1/blocks?parent={parent_id}"
        return self.send_request("POST", target, encode_list(transactions)).get_json(201)[
            "block_id"
        ]

    def publish_chain(self, block_count, parent_id=CHAIN_ID):
        block_ids = [parent_id]
        for index in range(block_count):
            block_ids.append(self.publish_block(make_transactions(20, index), block_ids[-1]))
        return block_ids[1:]

    def wait_for_transactions(self, block_id):
        def read_held_block():
            response = self.send_request("GET", f"/v1/blocks/{block_id}/transactions")
            return response if response.status == 200 else None

        return wait_until(read_held_block, f"block {block_id} in {self.directory}").body

    @contextlib.contextmanager
    def follow_events(self, query="", last_event_id=None):
        headers = {"Last-Event-ID": last_event_id} if last_event_id else None
        with self.open_response("GET", "/v1/events" + query, headers=headers) as response:
            assert (response.status, response.headers["Content-Type"]) == (200, "text/event-stream")
            yield parse_events(response)

    def read_events(self, event_count, **options):
        with self.follow_events(**options) as events:
            return [next(events) for _ in range(event_count)]

"""One node's process and its HTTP API. Requests return their raw status, and are never retried."""

import contextlib
import http.client
import itertools
import json
import re
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from hashlib import sha256
from pathlib import Path
from typing import Any, NamedTuple

from nacl.signing import SigningKey

from local_node import CheckError

from .network import Host

CHAIN = "fault-record"
CHAIN_ID = sha256(CHAIN.encode()).hexdigest()
# Each node has its own network namespace.
PEER_PORT = 7340
API_PORT = 7341

JsonObject = dict[str, Any]
# A list has the pieces of a large body.
Body = bytes | list[bytes] | JsonObject | None


class Response(NamedTuple):
    status: int
    body: bytes
    pool_epoch: str


def poll_until(condition: Callable[[], object], timeout_s: float, interval_s: float = 0.05) -> bool:
    """Returns False after timeout_s, because the checker judges the resulting state."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def iterate_events(response: http.client.HTTPResponse) -> Iterator[JsonObject]:
    fields: dict[str, str] = {}
    for line in response:
        if line == b"\n":
            if "event" in fields:
                yield dict(id=fields["id"], type=fields["event"], **json.loads(fields["data"]))
            fields = {}
        else:
            name, _, value = line.decode().partition(":")
            fields[name] = value.strip()


class Node:
    process: subprocess.Popen[bytes]

    def __init__(self, program: Path, parent_directory: Path, name: str, host: Host) -> None:
        self.program = program
        self.name = name
        self.host = host
        self.directory = parent_directory / self.name
        self.log_path = self.directory.with_suffix(".log")
        self.backup_directory = self.directory.with_suffix(".backup")
        self._key_path = self.directory.with_suffix(".key")
        node_id = self.run_program("init", "--data-dir", self.directory)
        self.address = f"{node_id}@{host.public_ip}:{PEER_PORT}"
        self.producer_key = self.run_program("keygen", "--output", self._key_path)
        self._signing_key = SigningKey(bytes.fromhex(self._key_path.read_text().strip()))
        self._token = (self.directory / "api.token").read_text().strip()
        self._process_lock = threading.Lock()
        self._is_closed = False
        self._log_offset = 0
        self.options: list[str] = []
        self.stream_key = ""
        self.retain_count: int | None = None
        self.generation = 0
        self.process_index = 0
        self.is_paused = False
        self.is_previous_version = False
        self.uses_checkpoints = False
        self.handle_counters: dict[str, Iterator[int]] = defaultdict(lambda: itertools.count(1))
        # Each item is (generation, block_id).
        self.deliveries: list[tuple[int, str]] = []
        self.checkpoint_id: str | None = None
        self.draft_ids: list[str] = []
        self.rejected_ids: set[str] = set()
        self.all_rejected_ids: set[str] = set()
        self.producer_limits: dict[str, int] = {}
        self.fault_lock = threading.Lock()
        self.decision_lock = threading.Lock()

    def run_program(self, *arguments: str | Path) -> str:
        command = [self.program, *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    def sign_message(self, message: bytes) -> str:
        return self._signing_key.sign(message).signature.hex()

    def get_run_command(self, peer_port: int, api_port: int) -> list[str]:
        command = [str(self.program), "run", "--data-dir", str(self.directory), "--chain", CHAIN]
        command += ["--listen", f"0.0.0.0:{peer_port}"]
        return [*command, "--api-listen", f"{self.host.api_ip}:{api_port}"]

    def start_process(self, *command_prefix: str) -> bool:
        """Waits for the API, and returns whether the process is running."""
        command = [*self.host.command_prefix, *command_prefix]
        command += self.get_run_command(PEER_PORT, API_PORT)
        command += ["--producer-key", str(self._key_path), *self.options]
        with self._process_lock:
            if self._is_closed:
                raise CheckError(f"{self.name} cannot start, because the run has ended")
            self.process_index += 1
            with self.log_path.open("ab") as log:
                self._log_offset = log.tell()
                self.process = subprocess.Popen(command, stdout=log, stderr=log)
        poll_until(
            lambda: self.has_exited() or self.send_request("GET", "/livez").status == 200,
            timeout_s=60,
            interval_s=0.005,
        )
        return not self.has_exited()

    def has_exited(self) -> bool:
        return self.process.poll() is not None

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def close(self) -> None:
        """Kills the process, and keeps the threads of an interrupted run from starting another."""
        with self._process_lock:
            self._is_closed = True
            if self.process_index:
                self.kill_process()

    def open_response(
        self,
        method: str,
        path: str,
        body: Body = None,
        timeout_s: float = 120,
        last_event_id: str | None = None,
    ) -> http.client.HTTPResponse:
        headers = {"Authorization": f"Bearer {self._token}", "Connection": "close"}
        if last_event_id:
            headers["Last-Event-ID"] = last_event_id
        if isinstance(body, list):
            headers["Content-Length"] = str(sum(map(len, body)))
        connection = http.client.HTTPConnection(self.host.api_ip, API_PORT, timeout=timeout_s)
        connection.request(
            method, path, json.dumps(body) if isinstance(body, dict) else body, headers
        )
        return connection.getresponse()

    def send_request(
        self, method: str, path: str, body: Body = None, timeout_s: float = 120
    ) -> Response:
        """The status is 0 if no complete response arrived."""
        try:
            with self.open_response(method, path, body, timeout_s) as response:
                pool_epoch = response.getheader("Blockrelay-Pool-Epoch", "")
                return Response(response.status, response.read(), pool_epoch)
        except (OSError, http.client.HTTPException):
            return Response(0, b"", "")

    def get_json(self, path: str) -> JsonObject:
        """Returns an empty object unless the status is 200."""
        status, body, _ = self.send_request("GET", path)
        reply: JsonObject = json.loads(body) if status == 200 else {}
        return reply

    def get_status(self) -> JsonObject:
        return self.get_json("/v1/status")

    def get_block(self, block_id: str) -> JsonObject:
        return self.get_json(f"/v1/blocks/{block_id}")

    def read_events(self, query: str = "") -> list[JsonObject]:
        """Returns the events that arrive until the stream is silent for 1.5 s."""
        events: list[JsonObject] = []
        with (
            contextlib.suppress(TimeoutError),
            self.open_response("GET", f"/v1/events{query}", timeout_s=1.5) as response,
        ):
            events.extend(iterate_events(response))
        return events

    def get_block_path(self, block_id: str) -> Path:
        return self.directory / "blocks" / f"{block_id}.block"

    def list_block_files(self) -> list[str]:
        return sorted(path.stem for path in self.directory.glob("blocks/*.block"))

    def read_unrecorded_file_count(self) -> int:
        """Returns the number of files without a record that the process reported at its start."""
        log = self.log_path.read_bytes()[self._log_offset :]
        match = re.search(rb"that the commit log lacks file_count=(\d+)", log)
        return int(match[1]) if match else 0

    def read_log_lines(self) -> list[str]:
        return self.log_path.read_text(errors="replace").splitlines()

    def read_log_tail(self, line_count: int) -> str:
        lines = [line[:400] for line in self.read_log_lines() if "block held" not in line]
        return "\n".join(lines[-line_count:])

"""One relay process whose faults, requests and events are all recorded."""

import contextlib
import json
import subprocess
import threading
from hashlib import sha256
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path
from typing import Any

from local_node import CheckError, LocalNode, wait_until

from .blocks import CHAIN, Block
from .recorder import Recorder

TIMEOUT_S = 60


class RecordedRelay:
    def __init__(
        self, index: int, program: Path, recorder: Recorder, retain_height_count: int
    ) -> None:
        self.index = index
        self.directory = recorder.directory / f"node{index}"
        self.options = ["--chain", CHAIN, "--no-discovery", "--api-listen", "127.0.0.1:0"]
        self.options += ["--retain-height-count", str(retain_height_count)]
        self.addresses = {"listen": "127.0.0.1:0"}
        self.stream_key = ""
        self.kill_count = 0
        self.event_ids: list[str] = []
        self._program = program
        self._recorder = recorder
        self._retain_height_count = retain_height_count
        self._process: subprocess.Popen[bytes] | None = None
        self._fault: int | None = None
        self._readers: list[threading.Thread] = []
        subprocess.check_output([program, "init", "--data-dir", self.directory])
        self._token = (self.directory / "api.token").read_text().strip()

    @property
    def is_running(self) -> bool:
        return self._fault is None

    def launch_process(self) -> None:
        """Records nothing. A later process reuses the UDP port."""
        addresses_path = self.directory / "addresses.json"
        addresses_path.unlink(missing_ok=True)
        command = [str(self._program), "run", "--data-dir", str(self.directory), *self.options]
        with self.directory.with_suffix(".log").open("ab") as log:
            self._process = subprocess.Popen(
                [*command, "--listen", self.addresses["listen"]], stderr=log
            )
        wait_until(LocalNode(self.directory, self._process).has_started, "the start", TIMEOUT_S)
        self.addresses = json.loads(addresses_path.read_text())

    def end_process(self) -> None:
        """Records nothing."""
        if self._process:
            self._process.kill()
            self._process.wait()
        while self._readers:
            self._readers.pop().join()

    def start_node(self) -> None:
        if self._fault is not None:
            self._recorder.add_record("fault_end", fault=self._fault)
            self._fault = None
        self.launch_process()
        self._add_record("node_start", wiped=False, retain_height_count=self._retain_height_count)
        self.stream_key = self.get_status()["stream_key"]
        self.open_subscription(self.event_ids[-1] if self.event_ids else None, self.event_ids)

    def kill_node(self) -> None:
        if self._process and (exit_status := self._process.poll()) is not None:
            raise CheckError(f"{self.directory.name} exited with status {exit_status}")
        self._fault = next(self._recorder.identifiers)
        self._recorder.add_record("fault_start", fault=self._fault, kind="kill", nodes=[self.index])
        self.kill_count += 1
        self.end_process()

    def open_subscription(self, last_event_id: str | None, event_ids: list[str]) -> None:
        """Records the events, and appends their IDs to event_ids, until the process ends."""
        subscription = next(self._recorder.identifiers)
        fields = {"subscription": subscription, "requested_at_ms": self._recorder.get_time_ms()}
        response = self._open_response("GET", "/v1/events", None, last_event_id)
        self._add_record("subscribe", status=response.status, last_event_id=last_event_id, **fields)
        arguments = response, subscription, event_ids
        self._readers.append(threading.Thread(target=self._record_events, args=arguments))
        self._readers[-1].start()

    def send_request(
        self, method: str, target: str, body: bytes | None = None
    ) -> tuple[int, bytes]:
        """Returns status 0 if the node was killed."""
        try:
            with self._open_response(method, target, body) as response:
                return response.status, response.read()
        except (OSError, HTTPException) as error:
            if self.is_running:
                raise CheckError(f"{self.directory.name}: {method} {target}: {error!r}") from error
            return 0, b"{}"

    def record_request(
        self, record_type: str, method: str, target: str, body: bytes | None = None, **fields: Any
    ) -> dict[str, Any]:
        """Returns the record, which has the status and the fields of the response."""
        fields["requested_at_ms"] = self._recorder.get_time_ms()
        status, text = self.send_request(method, target, body)
        fields = json.loads(text) | fields | {"status": status}
        self._add_record(record_type, **fields)
        return fields

    def get_status(self) -> dict[str, Any]:
        return self.record_request("node_status", "GET", "/v1/status")

    def is_ready(self) -> bool:
        return bool(self.record_request("readiness", "GET", "/readyz")["status"] == 200)

    def find_block(self, block: Block) -> dict[str, Any]:
        """Returns the block object, or an empty one. Records nothing."""
        status, text = self.send_request("GET", f"/v1/blocks/{block.block_id}")
        return dict(json.loads(text)) if status == 200 else {}

    def publish_block(self, block: Block) -> dict[str, Any]:
        ordinal = next(self._recorder.identifiers)
        self._add_record(
            "publish_request",
            ordinal=ordinal,
            transactions_file=block.transactions_file,
            expected_header=block.header,
            signature=block.signature,
        )
        target = f"/v1/blocks?header={block.header}&signature={block.signature}"
        body = (self._recorder.directory / block.transactions_file).read_bytes()
        return self.record_request("publish_reply", "POST", target, body, ordinal=ordinal)

    def set_head(self, head: Block, finalized: Block) -> dict[str, Any]:
        fields = {"head_id": head.block_id, "finalized_id": finalized.block_id}
        body = json.dumps(fields).encode()
        return self.record_request("set_head", "PUT", "/v1/head", body, **fields)

    def set_rejection(self, block: Block, is_rejected: bool) -> dict[str, Any]:
        record_type, method = ("reject", "POST") if is_rejected else ("undo_reject", "DELETE")
        target = f"/v1/blocks/{block.block_id}/reject"
        return self.record_request(record_type, method, target, block_id=block.block_id)

    def read_block(self, block: Block) -> None:
        fields = {"requested_at_ms": self._recorder.get_time_ms(), "block_id": block.block_id}
        status, body = self.send_request("GET", f"/v1/blocks/{block.block_id}")
        if status == 200:
            fields |= {key: json.loads(body)[key] for key in ("header", "signature")}
            status, body = self.send_request("GET", f"/v1/blocks/{block.block_id}/transactions")
            fields |= {"list_bytes": len(body), "list_sha256": sha256(body).hexdigest()}
        self._add_record("read", status=status, **fields)

    def _add_record(self, record_type: str, **fields: Any) -> None:
        self._recorder.add_record(record_type, node=self.index, **fields)

    def _open_response(
        self, method: str, target: str, body: bytes | None, last_event_id: str | None = None
    ) -> HTTPResponse:
        headers = {"Authorization": f"Bearer {self._token}", "Connection": "close"}
        connection = HTTPConnection(self.addresses["api_listen"], timeout=TIMEOUT_S)
        connection.request(method, target, body, headers | {"Last-Event-ID": last_event_id or ""})
        return connection.getresponse()

    def _record_events(self, response: HTTPResponse, subscription: int, ids: list[str]) -> None:
        fields: dict[str, str] = {}
        with response, contextlib.suppress(OSError, HTTPException):
            for line in response:
                name, _, value = line.decode().rstrip("\n").partition(": ")
                if name:
                    fields[name] = value
                elif fields:
                    data = json.loads(fields.pop("data"))
                    record_type = "pruned_event" if fields["event"] == "pruned" else "event"
                    self._add_record(record_type, subscription=subscription, **data, **fields)
                    ids.append(fields["id"])
                    fields = {}

"""Creates and runs blockrelay processes on loopback, for the other tools."""

import contextlib
import json
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

POLL_INTERVAL_S = 0.02


class CheckError(Exception):
    """The nodes did not behave as expected, or the evidence is incomplete."""


def wait_until(condition: Callable[[], bool], description: str, timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise CheckError(f"timeout_s={timeout_s:g} passed before {description}")
        time.sleep(POLL_INTERVAL_S)


@dataclass(frozen=True)
class LocalNode:
    directory: Path
    process: subprocess.Popen[bytes]

    def has_started(self) -> bool:
        """Returns whether the API is listening. Raises CheckError if the process has exited."""
        if (exit_status := self.process.poll()) is not None:
            raise CheckError(f"{self.directory.name} exited with status {exit_status}")
        return (self.directory / "addresses.json").exists()

    def get_peer_options(self) -> list[str]:
        """Returns the options with which another node dials this one, which must have started."""
        addresses = json.loads((self.directory / "addresses.json").read_text())
        return ["--peer", f"{addresses['node_id']}@{addresses['listen']}"]


class NodeLauncher:
    """Each node has a subdirectory of directory. All nodes sign with one producer key."""

    def __init__(self, program: Path, directory: Path) -> None:
        self.directory = directory
        self._program = program
        self._key_path = directory / "producer.key"

    def create_producer_key(self) -> str:
        """Returns the public key."""
        return self._run_program("keygen", "--output", self._key_path)

    def create_node(self, name: str) -> str:
        """Returns the node ID."""
        return self._run_program("init", "--data-dir", self.directory / name)

    @contextlib.contextmanager
    def launch_node(
        self,
        name: str,
        public_key: str,
        *options: str,
        address: str = "127.0.0.1",
        command_prefix: Sequence[str] = (),
        is_producer: bool = True,
    ) -> Iterator[LocalNode]:
        """Does not wait for the start. Ends with SIGKILL, so no shutdown completes any write."""
        directory = self.directory / name
        (directory / "addresses.json").unlink(missing_ok=True)
        command: list[str | Path] = [self._program, "run", "--data-dir", directory, *options]
        command += ["--listen", f"{address}:0", "--api-listen", "127.0.0.1:0"]
        command += ["--producer", public_key]
        if is_producer:
            command += ["--producer-key", self._key_path]
        with subprocess.Popen([*command_prefix, *command, "--log-level", "warning"]) as process:
            try:
                yield LocalNode(directory, process)
            finally:
                process.kill()

    def _run_program(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self._program, *arguments], text=True).strip()

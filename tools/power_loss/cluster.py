"""Runs the nodes on loopback."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from itertools import combinations
from pathlib import Path

from blockrelay_client import RelayClient

NODE_NAMES = ("node0", "node1", "node2", "node3")
POLL_INTERVAL_S = 0.02


class CheckError(Exception):
    """A node violated a promise, or the record cannot show that none did."""


class Cluster:
    """All nodes sign with one producer key. No node has a peer until it is given one."""

    def __init__(self, program: Path, directory: Path, timeout_s: float) -> None:
        self.directory = directory
        self.timeout_s = timeout_s
        self._program = program
        self._key_path = directory / "producer.key"

    def create_nodes(self) -> str:
        """Returns the producer's public key. Syncs nothing: that is the program's duty."""
        self.directory.mkdir(parents=True, exist_ok=True)
        for name in NODE_NAMES:
            self._run_program("init", "--data-dir", self.directory / name)
        return self._run_program("keygen", "--output", self._key_path)

    @contextlib.contextmanager
    def run_node(self, name: str, public_key: str) -> Iterator[RelayClient]:
        """Ends with SIGKILL, so that no clean shutdown completes a node's writes."""
        directory = self.directory / name
        addresses_path = directory / "addresses.json"
        addresses_path.unlink(missing_ok=True)
        command: list[str | Path] = [self._program, "run", "--data-dir", directory]
        command += ["--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0", "--no-discovery"]
        command += ["--producer", public_key, "--producer-key", self._key_path]
        with subprocess.Popen([*command, "--log-level", "warning"]) as process:
            try:
                self.wait_until(
                    lambda: addresses_path.exists() or process.poll() is not None,
                    f"{name} has started",
                )
                if process.returncode is not None:
                    raise CheckError(f"{name} exited with status {process.returncode}")
                yield RelayClient(directory, timeout_s=self.timeout_s)
            finally:
                process.kill()

    @contextlib.contextmanager
    def run_connected_nodes(self, public_key: str) -> Iterator[dict[str, RelayClient]]:
        with contextlib.ExitStack() as cleanup:
            clients = {
                name: cleanup.enter_context(self.run_node(name, public_key)) for name in NODE_NAMES
            }
            for client, peer in combinations(clients.values(), 2):
                status = peer.get_status()
                client.add_peer(f"{status['node_id']}@{status['listen']}")
            yield clients

    def wait_until(self, condition: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + self.timeout_s
        while not condition():
            if time.monotonic() > deadline:
                raise CheckError(f"timeout_s={self.timeout_s:g} passed before {description}")
            time.sleep(POLL_INTERVAL_S)

    def _run_program(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self._program, *arguments], text=True).strip()

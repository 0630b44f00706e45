"""Runs the nodes on loopback."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from blockrelay_client import RelayClient
from local_node import NodeLauncher, wait_until

NODE_NAMES = ("node0", "node1", "node2", "node3")
LEDGER_NODE_NAME = "ledger-node"
# The small pool makes the log's ring wrap within seconds.
POOL_LOG_OPTIONS = ("--pool-log", "on", "--max-pool-bytes", "30000000")


class Cluster(NodeLauncher):
    """No node has a peer until it is given one."""

    def __init__(
        self, program: Path, directory: Path, timeout_s: float, uses_pool_log: bool
    ) -> None:
        super().__init__(program, directory)
        self.uses_pool_log = uses_pool_log
        self.timeout_s = timeout_s

    def replace_directory(self, directory: Path) -> "Cluster":
        return Cluster(self._program, directory, self.timeout_s, self.uses_pool_log)

    def create_nodes(self) -> str:
        """Returns the producer's public key. Calls no fsync: the program must do so itself."""
        self.directory.mkdir(parents=True, exist_ok=True)
        for name in (*NODE_NAMES, LEDGER_NODE_NAME):
            self.create_node(name)
        return self.create_producer_key()

    @contextlib.contextmanager
    def run_node(self, name: str, public_key: str) -> Iterator[RelayClient]:
        options = POOL_LOG_OPTIONS if self.uses_pool_log else ()
        with self.launch_node(name, public_key, "--no-discovery", *options) as node:
            self.wait_until(node.has_started, f"{name} has started")
            yield RelayClient(node.directory, timeout_s=self.timeout_s)

    @contextlib.contextmanager
    def run_connected_nodes(
        self, public_key: str, links: Iterable[tuple[str, str]]
    ) -> Iterator[dict[str, RelayClient]]:
        with contextlib.ExitStack() as cleanup:
            clients = {
                name: cleanup.enter_context(self.run_node(name, public_key)) for name in NODE_NAMES
            }
            for name, peer_name in links:
                status = clients[peer_name].get_status()
                clients[name].add_peer(f"{status['node_id']}@{status['listen']}")
            yield clients

    def wait_until(self, condition: Callable[[], bool], description: str) -> None:
        wait_until(condition, description, self.timeout_s)

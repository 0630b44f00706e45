"""One machine's node, which can be killed and started again on the same directory."""

import argparse
import contextlib
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from local_node import LocalNode, wait_until
from pair_benchmark.measured_node import TIMEOUT_S, MeasuredNode

from .plan import Plan


class NodeProcess:
    def __init__(
        self, plan: Plan, options: argparse.Namespace, cleanup: contextlib.ExitStack
    ) -> None:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=options.data_directory)))
        shutil.copytree(options.plan_directory / str(options.index), root, dirs_exist_ok=True)
        for path in filter(Path.is_file, root.rglob("*")):
            path.chmod(0o600)
        self._cleanup = cleanup
        self._directory = root / "node"
        command = [options.bin_directory / "blockrelay", "run", "--data-dir", self._directory]
        command += ["--listen", f"{options.listen_host}:{options.port}"]
        command += ["--api-listen", "127.0.0.1:0", "--log-level", "warning"]
        command += ["--producer-key", root / "producer.key", "--no-discovery"]
        command += [f"--producer={key}" for key in plan.producer_keys]
        for peer in plan.peer_indexes[options.index]:
            if peer > options.index:
                address = socket.gethostbyname(options.hosts[peer])
                command += ["--peer", f"{plan.node_ids[peer]}@{address}:{options.port}"]
        self._command = command

    def start(self) -> MeasuredNode:
        """The previous process must have exited."""
        (self._directory / "addresses.json").unlink(missing_ok=True)
        process = self._cleanup.enter_context(subprocess.Popen(self._command))
        self._cleanup.callback(process.kill)
        node = LocalNode(self._directory, process)
        wait_until(node.has_started, "the node has started", TIMEOUT_S)
        return MeasuredNode(node)

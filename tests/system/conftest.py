import contextlib
import ctypes
import itertools
from types import SimpleNamespace

import pytest

from litecoin_site import open_sites
from node_process import NodeProcess, get_program_output
from shaped_links.loopback import CLONE_NEWNET
from shaped_links.shaper import run_command


@pytest.fixture
def network_namespace():
    """Affects this thread, and the threads and processes that it starts."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("creating a network namespace requires root")
        try:
            run_command("ip link set lo up mtu 1500 gso_max_segs 1")
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def producer_key(tmp_path):
    path = tmp_path / "producer.key"
    return SimpleNamespace(path=path, public_key=get_program_output("keygen", "--output", path))


@pytest.fixture
def start_node(tmp_path, producer_key):
    """Returns a function that starts a node, which can publish and must later stop cleanly."""
    indexes = itertools.count()
    with contextlib.ExitStack() as cleanup:

        def start_process(*peers, launcher=None, **options):
            defaults = {
                "peer": [peer.address for peer in peers],
                "producer": producer_key.public_key,
                "producer_key": producer_key.path,
                "no_discovery": True,
            }
            process = NodeProcess(tmp_path / f"node{next(indexes)}", defaults | options, launcher)
            cleanup.callback(process.stop)
            process.start()
            return process

        yield start_process


@pytest.fixture
def node(start_node):
    return start_node()


@pytest.fixture
def start_site(start_node):
    """Returns a function that starts a litecoind with its relay and its bridge."""
    with open_sites(start_node) as start_processes:
        yield start_processes

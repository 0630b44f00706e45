"""Uses the static archive of scripts/build-static, also as the Dockerfile's image would."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from block_format import CHAIN, encode_list, make_transactions
from blockrelay_client import RelayClient
from node_process import LISTEN_HOST, REPOSITORY, TIMEOUT_S, wait_until

ARCHIVE_PATH = os.environ.get("BLOCKRELAY_ARCHIVE")

pytestmark = pytest.mark.skipif(not ARCHIVE_PATH, reason="BLOCKRELAY_ARCHIVE is not set")


@pytest.fixture
def prefix(tmp_path):
    path = tmp_path / "root/usr"
    path.mkdir(parents=True)
    subprocess.run(["tar", "-xf", ARCHIVE_PATH, "-C", path, "--strip-components=1"], check=True)
    return path


@pytest.mark.skipif(os.geteuid() != 0, reason="chroot needs root")
def test_image_joins_a_chain_without_any_other_file(prefix, node, producer_key):
    dockerfile = (REPOSITORY / "Dockerfile").read_text().partition("FROM scratch")[2]
    instructions = dict(re.findall(r"^([A-Z]+) (.*)", dockerfile, re.MULTILINE))
    root, user = prefix.parent, instructions["USER"]
    volume = root / instructions["VOLUME"].lstrip("/")
    volume.mkdir(0o700)
    os.chown(volume, *map(int, user.split(":")))
    host, port = node.options["listen"].split(":")
    (root / "etc").mkdir()
    (root / "etc/hosts").write_text(f"{host} producer.test\n")
    (root / "etc/nsswitch.conf").write_text("hosts: resolve [UNAVAIL=return] files\n")
    environment = dict([instructions["ENV"].split("=")]) | {
        "PATH": os.environ["PATH"],
        "BLOCKRELAY_CHAIN": CHAIN,
        "BLOCKRELAY_LISTEN": f"{LISTEN_HOST}:0",
        "BLOCKRELAY_API_LISTEN": "127.0.0.1:0",
        "BLOCKRELAY_PRODUCER": producer_key.public_key,
        "BLOCKRELAY_PEER": f"{node.node_id}@producer.test:{port}",
    }
    chroot = [shutil.which("chroot"), f"--userspec={user}", root]
    command = json.loads(instructions["ENTRYPOINT"]) + json.loads(instructions["CMD"])
    namespace = ["unshare", "--pid", "--fork", "--kill-child"]
    with subprocess.Popen([*namespace, *chroot, *command], env=environment) as container:
        try:
            client = RelayClient(volume)
            wait_until(lambda: client.is_live() and client.get_status()["peer_count"], "the link")
            transactions = make_transactions(5_000)
            block_id = node.publish_block(transactions)
            assert client.get_block_transactions(block_id, wait_s=60) == transactions
            health_check = json.loads(instructions["HEALTHCHECK"].removeprefix("CMD"))
            subprocess.run([*chroot, *health_check], env=environment, check=True)
            children = Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text()
            os.kill(int(children), signal.SIGTERM)
            assert container.wait(TIMEOUT_S) == 0
        finally:
            container.kill()


def test_archive_runs_the_example_ledger(prefix, start_node, tmp_path):
    node = start_node(launcher=(prefix / "bin/blockrelay",))
    environment = {
        "PYTHONPATH": f"{prefix}/lib/python3/dist-packages:{prefix}/share/blockrelay/examples"
    }
    command = [sys.executable, "-m", "ledger", "--database", tmp_path / "ledger.sqlite"]
    subprocess.run([*command, "submit"], input=b"first\n", env=environment, check=True)
    with subprocess.Popen(
        [*command, "run", "--data-dir", node.directory], env=environment
    ) as ledger:
        try:
            (block,) = wait_until(lambda: node.list_held_blocks(1), "the first block")
        finally:
            ledger.kill()
    assert node.wait_for_transactions(block["block_id"]) == encode_list([b"first"])
    assert "Apache" in (prefix / "share/doc/blockrelay/copyright.libssl").read_text()

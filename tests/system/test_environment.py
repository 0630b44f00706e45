"""Starts a node as a container does: on an empty directory, with options from the environment."""

import hashlib
import json
import re
import subprocess

import pytest

from blockrelay_client import RelayClient
from node_process import (
    LISTEN_HOST,
    PROGRAM,
    TIMEOUT_S,
    get_program_output,
    run_program,
    wait_until,
)


def test_init_creates_a_node_once_and_the_environment_configures_it(tmp_path, producer_key):
    directory = tmp_path / "node"
    environment = {
        "BLOCKRELAY_DATA_DIR": f"{directory}\r",
        "BLOCKRELAY_LISTEN": f"{LISTEN_HOST}:0",
        "BLOCKRELAY_API_LISTEN": "127.0.0.1:0",
        "BLOCKRELAY_CHAIN": "parvane\r",
        "BLOCKRELAY_NO_DISCOVERY": "1",
        "BLOCKRELAY_PRODUCER": f"{'12' * 32}, {producer_key.public_key}\n",
        "BLOCKRELAY_PRODUCER_KEY": producer_key.path,
        # Kubernetes sets this for a service named blockrelay.
        "BLOCKRELAY_PORT": "udp://10.0.0.1:7340",
    }
    outputs = set()
    for expected_height, arguments, variables in (
        (1, ["--init"], {}),
        (2, [], {"BLOCKRELAY_INIT": "true\r", "BLOCKRELAY_NO_DISCOVERY": "TRUE"}),
    ):
        command = [PROGRAM, "run", *arguments]
        with subprocess.Popen(command, env=environment | variables, stdout=subprocess.PIPE) as node:
            try:
                client = RelayClient(directory)
                wait_until(client.is_ready, "node start")
                status = client.get_status()
                assert (status["chain"], len(client.get_producers())) == ("parvane", 2)
                assert client.publish_block(status["tip_id"], [b"a"])["height"] == expected_height
            finally:
                node.terminate()
            outputs.add(node.communicate(timeout=TIMEOUT_S)[0].decode())
    assert outputs == {status["node_id"] + "\n"}


def test_command_line_overrides_the_environment_which_overrides_the_file(node, monkeypatch):
    node.stop()
    (node.directory / "config.toml").write_text(
        f"log_format = 'text'\npeer = ['{'12' * 32}@invalid']"
    )
    monkeypatch.setenv("BLOCKRELAY_LOG_FORMAT", "json")
    monkeypatch.setenv("BLOCKRELAY_PEER", "")
    monkeypatch.setenv("BLOCKRELAY_CHAIN", "other")
    node.start()
    node.stop()
    lines = [json.loads(line) for line in node.read_log().splitlines() if line.startswith("{")]
    assert [line["chain"] for line in lines if "chain" in line] == [node.options["chain"]]


@pytest.mark.parametrize(
    ("name", "value", "expected_text"),
    [
        ("BLOCKRELAY_MAX_POOL_BYTES", "1GB", 'BLOCKRELAY_MAX_POOL_BYTES="1GB"'),
        ("BLOCKRELAY_PRIVATE", "maybe", 'BLOCKRELAY_PRIVATE="maybe"'),
        ("BLOCKRELAY_PRODUCER", "12" * 32 + ",zz", "BLOCKRELAY_PRODUCER"),
        ("BLOCKRELAY_CHAIN", "", "BLOCKRELAY_CHAIN is empty"),
        ("BLOCKRELAY_CONFIG", "absent.toml", "absent.toml"),
    ],
)
def test_invalid_variable_is_named(tmp_path, monkeypatch, name, value, expected_text):
    monkeypatch.setenv(name, value)
    result = run_program("run", "--init", "--data-dir", tmp_path / "node", expected_status=1)
    assert expected_text in result.stderr.decode()


def test_chain_with_a_refused_name_continues_with_the_suggested_option(tmp_path, start_node):
    name = "main\u00a0net"
    get_program_output("init", "--data-dir", tmp_path / "refused")
    result = run_program(
        "run", "--data-dir", tmp_path / "refused", "--chain", name, expected_status=1
    )
    (chain_hex,) = re.findall(r'U\+00A0.*chain_hex="(\w+)"', result.stderr.decode())
    status = start_node(chain=None, chain_hex=chain_hex).get_status()
    assert (status["chain"], status["chain_id"]) == (
        name,
        hashlib.sha256(name.encode()).hexdigest(),
    )

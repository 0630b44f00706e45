"""Whoever publishes a block that the node cannot stream is told so, with the remedy."""

import pytest

from blockrelay_client import RelayClient
from ledger_requests import archive_block
from node_process import run_program


@pytest.fixture
def standby(start_node):
    return start_node(producer_key=None)


def assert_has_one_warning(text, node):
    assert text.count("slower fetch") == 1
    assert f"sign headers that name stream_key={node.get_status()['stream_key']}" in text


def test_response_log_and_python_client_warn(node, standby, caplog):
    block = RelayClient(node.directory).get_block(node.publish_block([b"a"]))
    (warning,) = RelayClient(standby.directory).import_block(block, [b"a"])["warnings"]
    assert warning["kind"] == "foreign_stream_key"
    standby.wait_for_log("block is not streamed")
    for text in (warning["message"], caplog.text, standby.read_log()):
        assert_has_one_warning(text, standby)


def test_import_command_warns_once_on_stderr(node, standby):
    block_ids = node.publish_chain(2)
    command = ["get-block", "--data-dir", node.directory, "--export", "-"]
    archive = b"".join(run_program(*command, block_id).stdout for block_id in block_ids)
    result = run_program("import", "--data-dir", standby.directory, "-", stdin=archive)
    assert result.stdout.decode().split() == block_ids
    assert_has_one_warning(result.stderr.decode(), standby)


def test_node_that_has_the_key_does_not_warn(node, start_node):
    request = archive_block(node, node.publish_block([b"a"]))
    assert "warnings" not in start_node().send_request(*request).get_json(201)

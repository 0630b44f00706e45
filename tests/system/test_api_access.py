"""The ways to reach the API: the data directory, a URL, a Unix socket and a proxy."""

import json
import shutil
import signal

import pytest

from block_format import CHAIN_ID
from node_process import get_program_output, run_program


def get_error_output(*arguments):
    return run_program(*arguments, expected_status=1).stderr.decode()


@pytest.mark.parametrize("has_new_key", [True, False])
def test_command_on_a_copied_directory_does_not_reach_the_original(node, tmp_path, has_new_key):
    copy = shutil.copytree(node.directory, tmp_path / "copy")
    if has_new_key:
        (copy / "node.key").unlink()
        run_program("init", "--new-node-key", "--data-dir", copy)
    error = get_error_output("publish", "--data-dir", copy, "--parent", CHAIN_ID, "-")
    assert "another data directory" in error
    assert node.get_status()["tip_height"] == 0
    (tmp_path / "link").symlink_to(node.directory)
    assert node.node_id in get_program_output("status", "--data-dir", tmp_path / "link")


def test_read_only_token_changes_nothing(node):
    block_id = node.publish_block([b"a"])
    token_path = node.directory / "api-read.token"
    headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}
    status = node.send_request("GET", "/v1/status", headers=headers).get_json()
    for request in [
        ("POST", f"/v1/blocks?parent={block_id}", b""),
        ("POST", f"/v1/blocks/{block_id}/reject", None),
        ("POST", "/v1/prune", {"below_height": 2}),
        ("PUT", "/v1/head", {"head_id": block_id}),
        ("DELETE", f"/v1/peers/{block_id}", None),
    ]:
        assert "api.token" in node.send_request(*request, headers).get_error_message(403)
    options = "--api-url", f"http://{node.api_address}/", "--token-file", token_path
    assert "HTTP 403" in get_error_output("reject", *options, block_id)
    assert json.loads(get_program_output("status", "--json", *options)) == status


def test_commands_work_through_the_unix_socket_after_a_crash(start_node, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # A socket's path has at most 107 bytes.
    node = start_node(api_socket="api.sock")
    token_path = tmp_path / "token"
    token_path.write_bytes(b"\xef\xbb\xbf" + node.token.encode() + b"\r\n")
    options = "--api-url", "unix:api.sock", "--token-file", token_path
    block_id = get_program_output("publish", *options, "-")
    node.stop(signal.SIGKILL)
    node.start()
    assert block_id in get_program_output("status", *options)

    run_program("init", "--data-dir", "second")
    command = "run", "--data-dir", "second", "--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0"
    for occupied_path in "api.sock", "token":
        assert "api_socket" in get_error_output(*command, "--api-socket", occupied_path)
    assert block_id in get_program_output("get-block", *options, block_id)
    node.stop()
    assert not (tmp_path / "api.sock").exists()


def test_connection_options_are_validated(node):
    token_option = "--token-file", node.directory / "api.token"
    for url in f"https://{node.api_address}", f"http://{node.api_address}/v1", "unix:", "":
        assert "--api-url" in get_error_output("status", "--api-url", url, *token_option)
    url_option = "--api-url", f"http://{node.api_address}"
    result = run_program("status", "--data-dir", node.directory, *url_option, expected_status=2)
    assert b"--token-file" in result.stderr
    assert b"--data-dir" in run_program("status", expected_status=2).stderr

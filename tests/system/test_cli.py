"""The commands of blockrelay."""

import json
import re
import signal
import subprocess

import pytest

from block_format import CHAIN_ID, encode_list
from node_process import PROGRAM, get_program_output, run_program


def get_error_output(*arguments, expected_status=1):
    result = run_program(*arguments, expected_status=expected_status)
    assert result.stdout == b""
    return result.stderr.decode()


def test_version_and_usage():
    assert re.fullmatch(r"blockrelay \d+\.\d+\.\d+", get_program_output("--version"))
    assert "keygen" in get_error_output(expected_status=2)
    assert "statsu" in get_error_output("statsu", expected_status=2)
    assert "--output" in get_error_output("keygen", expected_status=2)


def test_init_keeps_existing_files(tmp_path):
    directory = tmp_path / "new" / "node"
    node_id = get_program_output("init", "--data-dir", directory)
    assert re.fullmatch("[0-9a-f]{64}", node_id)
    for name in "node.key", "stream.key", "api.token":
        assert (directory / name).stat().st_mode & 0o777 == 0o600
    (directory / "config.toml").write_text('chain = "edited"')
    files = {path: path.read_bytes() for path in directory.iterdir()}
    assert get_program_output("init", "--data-dir", directory) == node_id
    assert {path: path.read_bytes() for path in directory.iterdir()} == files


def test_data_dir_option_overrides_the_environment(node, tmp_path, monkeypatch):
    monkeypatch.setenv("BLOCKRELAY_DATA_DIR", str(node.directory))
    node_id = json.loads(get_program_output("status", "--json"))["node_id"]
    assert get_program_output("init") == node_id
    directory = tmp_path / "second"
    assert get_program_output("init", "--data-dir", directory) != node_id
    assert str(directory) in get_error_output("publish", "--data-dir", directory, "-")


def test_init_syncs_new_directories_and_needs_no_rename_flags(tmp_path):
    directory = tmp_path / "new" / "node"
    # LeakSanitizer cannot run under strace.
    options = ["-y", "-E", "ASAN_OPTIONS=detect_leaks=0", "--inject=renameat2:error=EINVAL"]
    command = ["strace", *options, PROGRAM, "init", "--data-dir", directory]
    trace = subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
    synced_paths = set(re.findall(r"fsync\(\d+<(.*)>\)", trace))
    assert synced_paths >= {str(tmp_path), str(directory.parent), str(directory)}


def test_keygen_refuses_to_overwrite(producer_key, tmp_path):
    assert re.fullmatch("[0-9a-f]{64}", producer_key.public_key)
    assert producer_key.path.stat().st_mode & 0o777 == 0o600
    contents = producer_key.path.read_bytes()
    assert "exists" in get_error_output("keygen", "--output", producer_key.path)
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [contents]


def test_run_explains_why_it_cannot_start(node, tmp_path):
    def get_run_error(directory, *options):
        addresses = "--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0"
        return get_error_output("run", "--data-dir", directory, *addresses, *options)

    directory = tmp_path / "second"
    assert "blockrelay init" in get_run_error(directory)
    run_program("init", "--data-dir", directory)
    assert node.options["listen"] in get_run_error(directory, "--listen", node.options["listen"])
    assert node.api_address in get_run_error(directory, "--api-listen", node.api_address)
    assert "--checkpoint" in get_run_error(directory, "--checkpoint", "12")
    error = get_run_error(directory, "--producer-key", directory / "node.key")
    assert "node.key" in error and "PRIVATE KEY" not in error
    (directory / "config.toml").write_text("\nlisen = 1")
    assert 'config.toml:2: unknown key "lisen"' in get_run_error(directory)
    assert str(node.directory) in get_run_error(node.directory)
    assert node.node_id in get_program_output("status", "--data-dir", node.directory)


def test_publish_and_get_block(node, tmp_path):
    directory = "--data-dir", node.directory
    path = tmp_path / "block.txs"
    path.write_bytes(encode_list([b"from a file"]))
    first_id = get_program_output("publish", *directory, path)
    second_id = get_program_output("publish", *directory, "-", stdin=encode_list([b"stdin"]))
    fork_id = get_program_output("publish", *directory, "--parent", CHAIN_ID, "-")
    for block_id, expected_parent_id in (second_id, first_id), (fork_id, CHAIN_ID):
        block = json.loads(get_program_output("get-block", *directory, "--json", block_id))
        assert block["parent_id"] == expected_parent_id
    assert (
        run_program("get-block", *directory, first_id, "--output", "-").stdout == path.read_bytes()
    )
    assert first_id in get_program_output("get-block", *directory, second_id, "--output", path)
    assert path.read_bytes() == encode_list([b"stdin"])
    assert "not held" in get_error_output("get-block", *directory, "12" * 32)
    assert "absent" in get_error_output("publish", *directory, tmp_path / "absent")
    path.write_bytes(b"plain text" * 2_000_000)
    assert "transaction" in get_error_output("publish", *directory, path)


def test_publish_on_the_tip_warns_while_the_node_is_catching_up(node, start_node):
    assert run_program("publish", "--data-dir", node.directory, "-").stderr == b""
    node.stop()
    directory = "--data-dir", start_node(node).directory
    result = run_program("publish", *directory, "-")
    assert b"not ready" in result.stderr and b"tip_height=0" in result.stderr
    assert re.fullmatch(b"[0-9a-f]{64}\n", result.stdout)
    assert run_program("publish", *directory, "--parent", CHAIN_ID, "-").stderr == b""


def test_status_and_peers(node, start_node):
    directory = "--data-dir", node.directory
    peer = start_node()
    assert "No peer is connected" in get_program_output("status", *directory)
    assert peer.address in get_program_output("peers", *directory, "--add", peer.address)
    node.wait_for_status(tip_id=peer.publish_block([b"a"]), ready=True)
    assert json.loads(get_program_output("status", *directory, "--json")) == node.get_status()
    assert "Pool misses 100.0%" in get_program_output("status", *directory)
    assert re.search(f"outbound .* {peer.address}", get_program_output("peers", *directory))
    output = get_program_output("peers", *directory, "--json", "--remove", peer.node_id)
    assert json.loads(output)["peers"] == []
    node.stop(signal.SIGINT)
    assert "no node is running" in get_error_output("status", *directory)


def test_events_are_printed_as_they_occur(node):
    parent_id = node.publish_block([])
    command = [PROGRAM, "events", "--data-dir", node.directory, "--json"]
    command += ["--last-event-id", node.read_events(1)[0]["id"]]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        try:
            events = [json.loads(follower.stdout.readline())]
            node.publish_block([], parent_id)
            events += [json.loads(follower.stdout.readline()) for _ in range(2)]
        finally:
            follower.terminate()
    assert events == node.read_events(4)[1:]


def test_client_commands_explain_a_failed_request(node):
    directory = "--data-dir", node.directory
    assert "line break" in get_error_output("events", *directory, "--last-event-id", "a\r\nb: c")
    assert "HTTP 410" in get_error_output("events", *directory, "--last-event-id", "unknown")
    node.stop(signal.SIGKILL)
    error = get_error_output("status", *directory)
    assert node.api_address in error and "refused" in error


@pytest.mark.parametrize(
    "command",
    [["init"], ["run", "--listen=127.0.0.1:0"], ["run", "--init", "--listen=127.0.0.1:0"]],
)
@pytest.mark.parametrize("lost_names", [["node.key"], ["node.key", "stream.key"]])
def test_lost_node_key_is_replaced_only_on_request(node, command, lost_names):
    node.stop()
    for name in lost_names:
        (node.directory / name).unlink()
    names = set(node.directory.iterdir())
    options = "--data-dir", node.directory
    assert "init --new-node-key" in get_error_output(*command, *options)
    assert set(node.directory.iterdir()) == names
    new_id = get_program_output("init", "--new-node-key", *options)
    assert new_id != node.node_id
    assert get_program_output("init", "--new-node-key", *options) == new_id


def test_init_completes_a_directory_with_a_supplied_stream_key(tmp_path):
    get_program_output("keygen", "--output", tmp_path / "stream.key")
    assert re.fullmatch("[0-9a-f]{64}", get_program_output("init", "--data-dir", tmp_path))

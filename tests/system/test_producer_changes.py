"""PATCH /v1/producers, and the pages of a large set."""

import signal

import pytest

import blockrelay_client as relay
from block_format import CHAIN_ID
from disk_faults import get_commit_log
from node_process import run_program

KEY, OTHER_KEY = "ab" * 32, "cd" * 32


def test_change_is_durable_and_safe_to_repeat(node, producer_key):
    client = relay.RelayClient(node.directory)
    configured = {"key": producer_key.public_key}
    ranges = [{"key": KEY, "last_height": 5}, {"key": KEY, "first_height": 9}]
    replacement = [{"key": KEY, "first_height": 1, "last_height": 2}]
    for change, expected in [
        ({"add": 2 * ranges}, [configured, *ranges]),
        ({"add": replacement, "remove": [KEY.upper(), OTHER_KEY]}, [configured, *replacement]),
        ({"remove": [producer_key.public_key]}, replacement),
    ]:
        for _ in range(2):
            assert client.change_producers(**change) == len(expected)
        node.stop(signal.SIGKILL)
        node.start()
        assert client.get_producers() == expected
    node.stop()
    run_program("wipe", "--data-dir", node.directory)
    node.start()
    with pytest.raises(relay.ApiError, match="not in the producer set"):
        client.publish_block(CHAIN_ID, [b"a"])


def test_invalid_change_is_named_and_changes_nothing(node, producer_key):
    removal = {"remove": [producer_key.public_key]}
    for body, expected_text in [
        (removal | {"add": [{"key": "ab"}]}, "add[0].key"),
        (removal | {"add": [KEY]}, "add[0]="),
        (removal | {"add": [{"key": KEY, "first_height": 3, "last_height": 2}]}, "first_height=3"),
        (removal | {"add": {}}, "add=(object) is not an array"),
        (removal | {"producers": []}, "unknown key"),
        (removal | {"": []}, "unknown key"),
        ({"add": [{"key": KEY}], "remove": [KEY, "zz"]}, "remove[1]"),
        ({"remove": [{"key": KEY}]}, "remove[0]=(object) is not a string"),
        ({"remove": [KEY] * 65_537}, "more than 65536"),
        (b"[]", "not an object"),
    ]:
        assert expected_text in node.send_request("PATCH", "/v1/producers", body).get_error_message(
            400
        )
    assert "after" in node.send_request("GET", "/v1/producers?after=1").get_error_message(400)
    assert node.get_status()["has_ledger_producers"] is False


def test_large_set_is_read_in_pages_that_a_change_does_not_shift(node):
    client = relay.RelayClient(node.directory)
    entries = [{"key": f"{index:064x}"} for index in range(65_540)]
    client.set_producers(entries[4:])
    assert "next_cursor" not in node.get_json("/v1/producers")
    client.change_producers(entries[:4])
    assert client.get_producers() == entries
    cursor = node.get_json("/v1/producers")["next_cursor"]
    client.change_producers(remove=[entries[0]["key"], entries[65_535]["key"]])
    assert node.get_json(f"/v1/producers?after={cursor}") == {"producers": entries[65_536:]}


def test_change_appends_only_itself_to_the_commit_log(node):
    client = relay.RelayClient(node.directory)
    client.set_producers([{"key": f"{index:064x}"} for index in range(5_000)])
    initial_bytes = len(get_commit_log(node).read_bytes().rstrip(b"\0"))
    client.change_producers([{"key": KEY}], remove=[f"{7:064x}"])
    assert 0 < len(get_commit_log(node).read_bytes().rstrip(b"\0")) - initial_bytes < 8_192

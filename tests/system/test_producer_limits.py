"""The ledger's producer set survives a wipe, a restored index and an upgrade."""

import signal

import pytest

from block_format import CHAIN_ID, encode_list
from disk_faults import (
    back_up_index,
    edit_index,
    get_commit_log,
    install_fixture,
    restore_index,
    wipe_storage,
)
from node_process import run_program
from system_call_faults import inject_errors

OTHER_KEY = "ab" * 32


def set_producers(node, *producers):
    node.send_request("PUT", "/v1/producers", {"producers": producers}).get_json()


def wipe_and_restart(node):
    node.stop(signal.SIGKILL)
    run_program("wipe", "--data-dir", node.directory)
    node.start()


def assert_publish_is_refused(node, parent_id):
    response = node.send_request("POST", f"/v1/blocks?parent={parent_id}", encode_list([b"block"]))
    assert b"not in the producer set" in response.body


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_revoked_key_stays_revoked_until_the_ledger_admits_it(node, producer_key, is_upgraded):
    if is_upgraded:  # Version 0.5.0 has left this file, and its node was wiped.
        node.stop()
        wipe_storage(node)
        limits = f"{producer_key.public_key}\n{OTHER_KEY} 0 5\n"
        (node.directory / "producer-limits").write_text(limits)
    else:
        set_producers(node, {"key": OTHER_KEY, "last_height": 5})
    node.options["producer"] = [producer_key.public_key, OTHER_KEY]
    node.stop()
    node.start()
    wipe_and_restart(node)
    assert_publish_is_refused(node, CHAIN_ID)
    assert [entry["key"] for entry in node.get_json("/v1/producers")["producers"]] == [OTHER_KEY]

    set_producers(node, {"key": producer_key.public_key})
    wipe_and_restart(node)
    node.publish_chain(1)


def test_retired_key_keeps_its_last_height(node, producer_key):
    set_producers(node, {"key": producer_key.public_key, "last_height": 2})
    wipe_and_restart(node)
    assert_publish_is_refused(node, node.publish_chain(2)[-1])


def test_no_warning_advises_removing_a_key_that_a_wiped_node_needs(node, producer_key):
    node.publish_chain(2)
    set_producers(node, {"key": producer_key.public_key, "last_height": 2})
    assert "unless the chain has its blocks" in node.get_status()["warnings"][0]["message"]


@pytest.mark.parametrize("last_height", [0, 2])
def test_restored_index_keeps_a_later_limit(node, producer_key, last_height):
    set_producers(node, {"key": producer_key.public_key}, {"key": OTHER_KEY})
    node.stop()
    backup = back_up_index(node)
    node.start()
    ranges = [{"key": producer_key.public_key, "last_height": last_height}] if last_height else []
    set_producers(node, *ranges, {"key": OTHER_KEY})
    expected_producers = node.get_json("/v1/producers")
    node.stop()
    restore_index(node, backup)
    for _ in range(2):
        node.stop()
        node.start()
        assert node.get_json("/v1/producers") == expected_producers
    wipe_and_restart(node)
    assert_publish_is_refused(node, [CHAIN_ID, *node.publish_chain(last_height)][-1])


@pytest.mark.parametrize("ranges", [[], [{"key": OTHER_KEY, "last_height": 2}]])
def test_restored_index_keeps_a_later_limit_of_an_unconfigured_key(node, producer_key, ranges):
    set_producers(node, {"key": producer_key.public_key}, {"key": OTHER_KEY})
    node.stop()
    backup = back_up_index(node)
    node.start()
    set_producers(node, {"key": producer_key.public_key}, *ranges)
    expected_producers = node.get_json("/v1/producers")
    node.stop()
    restore_index(node, backup)
    node.start()
    assert node.get_json("/v1/producers") == expected_producers


def test_revocation_that_follows_a_failed_write_survives_a_restore(node, producer_key):
    producers = [{"key": producer_key.public_key}, {"key": OTHER_KEY}]
    set_producers(node, *producers)
    node.stop()
    backup = back_up_index(node)
    node.start()
    with inject_errors(node, get_commit_log(node), "fdatasync"):
        assert node.send_request("PUT", "/v1/producers", {"producers": producers[:1]}).status == 503
    set_producers(node, producers[0])
    node.stop(signal.SIGKILL)
    restore_index(node, backup)
    node.start()
    assert OTHER_KEY not in str(node.get_json("/v1/producers"))


def check_restored_producers(node, producer_key, successive_ranges, is_configured=False):
    """Restores the index of each producer set in turn."""
    backups = []
    for ranges in successive_ranges:
        set_producers(node, {"key": producer_key.public_key}, *ranges)
        expected_producers = node.get_json("/v1/producers")
        node.stop()
        backups.append(back_up_index(node))
        if is_configured and ranges:
            node.options["producer"] = [producer_key.public_key, OTHER_KEY]
        node.start()
    for backup in backups:
        node.stop()
        restore_index(node, backup)
        for _ in range(2):
            node.stop()
            node.start()
            assert node.get_json("/v1/producers") == expected_producers


@pytest.mark.parametrize("is_configured", [False, True])
@pytest.mark.parametrize("limit", [{}, {"first_height": 5}])
def test_restore_of_an_index_from_before_an_admission_revokes_no_key(
    node, producer_key, limit, is_configured
):
    check_restored_producers(node, producer_key, ([], [{"key": OTHER_KEY} | limit]), is_configured)


def test_restore_of_an_index_from_before_an_extension_narrows_no_range(node, producer_key):
    ranges = ([{"key": OTHER_KEY, "last_height": 9}], [{"key": OTHER_KEY}])
    check_restored_producers(node, producer_key, ranges)


def test_invalid_set_on_a_restored_index_changes_no_limit(node):
    set_producers(node, {"key": OTHER_KEY, "last_height": 9})
    node.stop()
    backup = back_up_index(node)
    node.start()
    set_producers(node, {"key": OTHER_KEY})
    expected_producers = node.get_json("/v1/producers")
    node.stop()
    restore_index(node, backup)
    node.start()
    body = {"producers": [{"key": OTHER_KEY, "first_height": 2, "last_height": 1}]}
    node.send_request("PUT", "/v1/producers", body).get_error_message(400)
    node.stop()
    node.start()
    assert node.get_json("/v1/producers") == expected_producers


def test_restart_on_a_restored_index_adds_no_range(node):
    set_producers(node, {"key": OTHER_KEY, "last_height": 150})
    node.stop()
    backup = back_up_index(node)
    node.start()
    ranges = [{"last_height": 100}, {"first_height": 100, "last_height": 200}]
    set_producers(node, *({"key": OTHER_KEY} | limit for limit in ranges))
    node.stop()
    restore_index(node, backup)
    node.start()
    expected_producers = node.get_json("/v1/producers")
    node.stop()
    node.start()
    assert node.get_json("/v1/producers") == expected_producers


def upgrade_with_limit(node, last_height, has_digest):
    """The fixture's index limits its producer to height 1,000. Returns the resulting limit."""
    install_fixture(node, 4)
    limits_path = node.directory / "producer-limits"
    limits = limits_path.read_text()
    assert " 0 1000\n" in limits
    limits_path.write_text(limits.replace(" 0 1000\n", f" 0 {last_height}\n"))
    if not has_digest:
        with edit_index(node.directory) as index:
            index.execute("DELETE FROM records WHERE name = 'producer_limits_digest'")
    node.start()
    (producer,) = node.get_json("/v1/producers")["producers"]
    return producer["last_height"]


def test_upgrade_keeps_an_extension_that_the_limits_file_lacks(node):
    """Version 0.4.0 writes no digest."""
    assert upgrade_with_limit(node, 9, has_digest=False) == 1000


def test_upgrade_of_a_restored_index_keeps_a_later_limit(node):
    assert upgrade_with_limit(node, 9, has_digest=True) == 9


def test_admission_survives_a_restart_with_an_outdated_limits_file(node, producer_key):
    upgrade_with_limit(node, 1000, has_digest=True)
    set_producers(node, {"key": producer_key.public_key})
    node.stop(signal.SIGKILL)
    (node.directory / "producer-limits").write_text(f"{producer_key.public_key}\n")
    node.start()
    node.publish_chain(1, node.get_status()["tip_id"])


def test_malformed_limits_are_reported_at_start(node):
    node.stop()
    (node.directory / "producer-limits").write_text(f"{OTHER_KEY} 7\n")
    addresses = ["--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0"]
    options = ["--data-dir", node.directory, "--chain", node.options["chain"], *addresses]
    assert b"producer-limits: line=" in run_program("run", *options, expected_status=1).stderr

"""A node starts with the files that it has written."""

from disk_faults import delete_index, get_start_error
from test_block_directory import empty_directory, mount_block_directory
from test_full_disk import fill_disk


def test_wiped_mount_is_accepted_after_a_start_on_a_full_disk(node):
    node.stop()
    block_directory = node.directory / "blocks"
    with mount_block_directory(node, "-t", "tmpfs", "-o", "size=4m", "none"):
        node.stop()
        empty_directory(block_directory)
        delete_index(node)
        fill_disk(block_directory)
        assert "No space left" in get_start_error(node)
        (block_directory / "filler").unlink()
        node.start()
        node.publish_chain(1)


def test_producer_limits_may_exceed_16_mib(node, producer_key):
    node.stop()
    revoked_keys = "".join(f"{index:064x}\n" for index in range(260_000))
    (node.directory / "producer-limits").write_text(
        f"{revoked_keys}{producer_key.public_key} 0 7\n"
    )
    node.start()
    assert [entry["last_height"] for entry in node.get_json("/v1/producers")["producers"]] == [7]

"""The layout of the cipher library's keys differs among versions that share a soname."""


def test_installed_cipher_library_is_not_loaded(node, start_node, tmp_path, monkeypatch):
    library_directory = tmp_path / "libraries"
    library_directory.mkdir()
    (library_directory / "libIPSec_MB.so.1").write_bytes(b"another version")
    monkeypatch.setenv("LD_LIBRARY_PATH", str(library_directory))
    start_node(node).wait_for_status(tip_id=node.publish_block([b"transaction"]))

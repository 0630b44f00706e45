"""No file takes the place of a standard descriptor that the launcher has closed."""

import subprocess
from pathlib import Path

from node_process import PROGRAM, TIMEOUT_S


def make_launcher(redirections):
    return "sh", "-c", f'exec "$@" {redirections}', "sh", PROGRAM


def test_log_does_not_reach_the_index(start_node):
    node = start_node(launcher=make_launcher(">&- 2>&-"))
    for descriptor in (1, 2):
        assert Path(f"/proc/{node.process.pid}/fd/{descriptor}").readlink() == Path("/dev/null")
    block_id = node.publish_block([b"a"])
    node.stop()
    node.start()
    assert node.get_status()["tip_id"] == block_id


def test_closed_input_is_not_published_as_an_empty_block(node):
    command = [*make_launcher("<&-"), "publish", "--data-dir", node.directory, "-"]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, check=False)
    assert (result.returncode, b"cannot read standard input" in result.stderr) == (1, True)
    assert node.get_status()["tip_height"] == 0

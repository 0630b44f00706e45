"""The time from SIGTERM to the exit when every file operation is blocked."""

import fcntl
import os
import subprocess

import pytest

from node_process import PROGRAM, NodeProcess, run_program
from test_full_disk import mount_file_system


def test_blocked_disk_and_blocked_log_delay_the_exit_by_under_5_s(tmp_path):
    run_program("init", "--data-dir", tmp_path)
    token_path = tmp_path / "api.token"
    token_path.unlink()
    os.mkfifo(token_path, 0o600)
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"), open(write_descriptor, "wb", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        process = subprocess.Popen([PROGRAM, "run", "--data-dir", tmp_path], stderr=pipe)
        try:
            with token_path.open("wb"):  # Returns once the node reads the token.
                process.terminate()
                assert process.wait(5) == 0
        finally:
            process.kill()
            process.wait()


@pytest.mark.xfail(
    strict=True,
    raises=subprocess.TimeoutExpired,
    reason="Linux cannot end a thread that writes to a frozen file system",
)
def test_frozen_file_system_delays_the_exit_by_under_5_s(tmp_path):
    with mount_file_system(tmp_path, "ext4") as mount_path:
        node = NodeProcess(mount_path / "node", {"no_discovery": True})
        node.log_path = tmp_path / "node.log"
        node.start()
        subprocess.run(["fsfreeze", "--freeze", mount_path], check=True)
        try:
            node.process.terminate()
            node.process.wait(5)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", mount_path], check=True)
            node.stop()

"""Makes the system calls of a node fail for one path, with strace."""

import contextlib
import subprocess
from pathlib import Path

from node_process import TIMEOUT_S, wait_until


def make_strace_command(node, path, system_calls, injection):
    output = ["-o", node.directory.with_suffix(".trace")]
    expressions = ["-e", f"trace={system_calls}", "-e", f"inject={system_calls}:{injection}"]
    # LeakSanitizer cannot run under strace.
    environment = ["-E", "LSAN_OPTIONS=detect_leaks=0"]
    return ["strace", "-f", "-qq", *environment, *output, "-P", path, *expressions]


def count_injections(node):
    return node.directory.with_suffix(".trace").read_text().count("INJECTED")


@contextlib.contextmanager
def inject_errors(node, path, system_calls, injection="error=EIO"):
    def is_attached():
        paths = Path(f"/proc/{node.process.pid}/task").glob("*/status")
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return all("TracerPid:\t0\n" not in path.read_text() for path in paths)
        return False

    command = make_strace_command(node, path, system_calls, injection)
    tracer = subprocess.Popen([*command, "-p", str(node.process.pid)])
    try:
        wait_until(is_attached, "strace has attached to every thread")
        yield
    finally:
        tracer.terminate()
        tracer.wait(TIMEOUT_S)
    assert count_injections(node) > 0

"""A node at its limit of memory or threads either works or names the limit."""

import subprocess

from block_format import CHAIN, CHAIN_ID, encode_list
from node_process import PROGRAM, TIMEOUT_S, run_program, wait_until
from test_api_limits import get_response_status, limit_address_space, without_sanitizer

STACK_BYTES = 1 << 30


@without_sanitizer
def test_publish_needs_no_further_thread(start_node):
    node = start_node(launcher=("prlimit", f"--stack={STACK_BYTES}", PROGRAM))
    transactions = [bytes([index]) * (1 << 20) for index in range(16)]
    with node.open_connection() as connection:
        assert get_response_status(connection, node.token, "GET", "/v1/status") == 200
        limit_address_space(node, STACK_BYTES // 2)
        headers = {"Authorization": f"Bearer {node.token}"}
        target = f"/v1/blocks?parent={CHAIN_ID}"
        connection.request("POST", target, encode_list(transactions), headers)
        with connection.getresponse() as response:
            assert response.status == 201, response.read()


@without_sanitizer
def test_start_under_any_address_space_limit_works_or_names_it(tmp_path, producer_key):
    directory = tmp_path / "node"
    run_program("init", "--data-dir", directory)
    addresses_path = directory / "addresses.json"
    command = [PROGRAM, "run", "--data-dir", directory, "--chain", CHAIN, "--no-discovery"]
    command += ["--producer", producer_key.public_key]
    command += ["--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0"]
    errors = []
    # The libraries alone take about 32 MiB.
    for limit_bytes in range(64 << 20, 1 << 30, 2 << 20):
        limits = f"--as={limit_bytes}", f"--stack={8 << 20}"
        with subprocess.Popen(["prlimit", *limits, *command], stderr=subprocess.PIPE) as process:
            try:
                wait_until(lambda: process.poll() is not None or addresses_path.exists(), "start")
            finally:
                process.terminate()
            error = process.communicate(timeout=TIMEOUT_S)[1].decode()
        if process.returncode == 0:
            break
        assert (process.returncode, "out of memory" in error) == (1, True), (limit_bytes, error)
        errors.append(error)
    assert errors
    assert process.returncode == 0

"""Runs the examples of the documentation against a real node."""

import os
import re
import subprocess
import sys

from node_process import PROGRAM, REPOSITORY, TIMEOUT_S

# Makes every HTTP error fatal. Status 28 is the normal end of a stream with --max-time.
CURL_WRAPPER = """
curl() { command curl --fail --noproxy '*' "$@" || [[ $? == 28 && $* == *--max-time* ]]; }
"""


def extract_code_blocks(page_name, language):
    text = (REPOSITORY / "docs" / page_name).read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)


def run_example(node, *command):
    variables = {"DATA_DIR": node.directory, "PYTHONPATH": REPOSITORY / "clients/python"}
    return subprocess.check_output(
        command, cwd=node.directory.parent, env=os.environ | variables, text=True, timeout=TIMEOUT_S
    )


def run_curl_examples(node, page_name):
    script = "".join(block for block in extract_code_blocks(page_name, "sh") if "curl " in block)
    return run_example(node, "bash", "-euo", "pipefail", "-c", CURL_WRAPPER + script)


def test_readme_starts_a_node_and_publishes_a_block(tmp_path):
    (script,) = (block for block in extract_code_blocks("../README.md", "sh") if "publish" in block)
    # A loaded machine may need longer, and may use the default ports.
    script = script.replace("sleep 1", "until blockrelay status; do kill -0 $!; sleep 0.1; done")
    script = script.replace("$PWD/build/release/bin", str(PROGRAM.parent))
    addresses = dict.fromkeys(["BLOCKRELAY_LISTEN", "BLOCKRELAY_API_LISTEN"], "127.0.0.1:0")
    output = subprocess.check_output(
        ["bash", "-euo", "pipefail", "-c", f"trap 'jobs -p | xargs -r kill' ERR\n{script}wait $!"],
        env=os.environ | addresses | {"TMPDIR": tmp_path},
        text=True,
        timeout=TIMEOUT_S,
    )
    assert re.search(r"^Tip +height 1,", output, re.MULTILINE)


def test_api_page_publishes_a_block(node):
    assert '"added_count":1' in run_curl_examples(node, "api.md")
    assert node.get_status()["tip_height"] >= 1


def test_prune_recipe_ignores_a_long_branch_that_the_ledger_has_not_accepted(node):
    chain = node.publish_chain(15)
    node.publish_chain(20, chain[-1])
    node.send_request("PUT", "/v1/head", {"head_id": chain[-1], "finalized_id": chain[12]})
    (recipe,) = (block for block in extract_code_blocks("operations.md", "sh") if "prune" in block)
    recipe = re.sub(r"\d{4,}", "10", recipe)  # Retains 10 heights instead of thousands.
    run_example(node, "bash", "-euc", f'PATH="{PROGRAM.parent}:$PATH"{CURL_WRAPPER}{recipe}')
    assert node.get_status()["prune_height"] == 3


def test_clients_page_publishes_and_reads_a_block(node):
    script, handle_script = extract_code_blocks("clients.md", "python")
    assert run_example(node, sys.executable, "-c", script) == "1 [b'hello', b'world']\n"
    assert run_example(node, sys.executable, "-c", handle_script) == "[b'fourth', b'third']\n"

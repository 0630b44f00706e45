"""Renders report.html in headless Chromium. Each test leaves a screenshot in its tmp_path."""

import html
import json
import os
import random
import re
import subprocess

import pytest

from node_process import BIN_DIRECTORY

RUN_TIMEOUT_S = 300
SCENARIO = """
network = {node_count = 12, scale = 64}
workload = {block_count = 3, block_interval_s = 1.5}
fault = [{kind = "kill", node_percent = 25, block = 1, offset_ms = 50, duration_s = 1.0}]
"""
CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND",
    "--window-size=1160,2800",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]
# Runs after the page's own script. Selects the last published block and describes the result.
INSPECTION_SCRIPT = """<script type="module">
const selectAll = (selector) => [...document.querySelectorAll(selector)];
selectAll("#blocks input:enabled").at(-1).click();
const hasOverlap = (a, b) =>
  a.left < b.right && b.left < a.right && a.top + 3 < b.bottom && b.top + 3 < a.bottom;
const labels = selectAll("svg text");
const isUnreadable = (label) => {
  const box = label.getBoundingClientRect();
  const chart = label.ownerSVGElement.getBoundingClientRect();
  return box.left < chart.left || box.right > chart.right ||
    labels.some((other) => other !== label && hasOverlap(box, other.getBoundingClientRect()));
};
document.body.dataset.inspection = JSON.stringify({
  text: Object.fromEntries(selectAll("section").map((section) => [section.id, section.innerText])),
  curve_heights: selectAll(".curve").map((curve) => curve.getBBox().height),
  fault_count: selectAll(".bar.fault").length,
  injected_count: selectAll("#injected").length,
  element_count: selectAll("*").length,
  unreadable_labels: labels.filter(isUnreadable).map((label) => label.textContent),
  invalid_values: document.querySelector("main").innerHTML.match(/NaN|undefined|null|Infinity/g),
  request_count: performance.getEntriesByType("resource").length,
});
</script>"""

pytestmark = pytest.mark.xdist_group("html_report")


@pytest.fixture(scope="module")
def run_output(tmp_path_factory):
    """Returns the contents of report.html and report.json."""
    directory = tmp_path_factory.mktemp("run")
    (directory / "scenario.toml").write_text(SCENARIO)
    command = [BIN_DIRECTORY / "blockrelay-testnet", "simulate", directory / "scenario.toml"]
    subprocess.run([*command, "--output-dir", directory], check=True, timeout=RUN_TIMEOUT_S)
    return (directory / "report.html").read_text(), (directory / "report.json").read_text()


def inspect_page(page, directory):
    page_path = directory / "report.html"
    page_path.write_text(page.replace("</body>", INSPECTION_SCRIPT + "</body>"))
    command = ["chromium", *CHROMIUM_FLAGS, f"--user-data-dir={directory}/profile", "--dump-dom"]
    command += [f"--screenshot={directory}/report.png", page_path.as_uri()]
    document = subprocess.check_output(command, text=True, timeout=RUN_TIMEOUT_S)
    match = re.search(r'data-inspection="(.*?)"', document)
    assert match, "the page's script failed"
    inspection = json.loads(html.unescape(match[1]))
    assert inspection["unreadable_labels"] == []
    assert inspection["invalid_values"] is None
    assert inspection["request_count"] == 0
    return inspection


def make_large_block(template, index, node_count, never_held_count):
    generator = random.Random(index)
    held_count = node_count - never_held_count
    held_ms = sorted(generator.gauss(700 + 10 * index, 90) for _ in range(held_count))
    held_ms += [None] * never_held_count
    percentiles = {f"t{rank}_ms": held_ms[node_count * rank // 100 - 1] for rank in (50, 95, 100)}
    return {
        **template,
        **percentiles,
        "index": index,
        "published_at_ms": 3000 + 5000 * index,
        "held_ms": held_ms,
        "eligible": [True] * node_count,
        "eligible_count": node_count,
        "never_held_count": never_held_count,
    }


def test_page_shows_the_run(run_output, tmp_path):
    page, report_json = run_output
    report = json.loads(report_json)
    inspection = inspect_page(page, tmp_path)
    text = inspection["text"]
    assert "12 nodes" in text["summary"] and "Passed" in text["summary"]
    for block in report["blocks"]:
        assert f"{int(block['t95_ms'] + 0.5):,} ms" in text["blocks"]
    assert "Block 2" in text["stages"] and "first_symbol" in text["stages"]
    last_node = report["blocks"][2]["last_nodes"]["slowest"][0]
    assert "Block 2" in text["time"] and last_node["cause"].replace("_", " ") in text["time"]
    assert f"{int(report['blocks'][2]['phases'][1]['p90_ms'] + 0.5):,} ms" in text["time"]
    assert "kill × 3" in text["timeline"] and inspection["fault_count"] == 1
    assert f"{report['traffic']['sent_packet_count']:,}" in text["traffic"]
    assert len(inspection["curve_heights"]) == 3


def test_large_failed_run_is_readable_and_messages_stay_text(run_output, tmp_path):
    page, report_json = run_output
    report = json.loads(report_json)
    template = report["blocks"][0]
    blocks = [make_large_block(template, index, 8000, 0) for index in range(19)]
    blocks.append(make_large_block(template, 19, 8000, never_held_count=4000))
    blocks.append(template | {"index": 20, "published": False, "published_at_ms": None})
    markup = '</script><b id="injected">&amp;</b>'
    violation = {"promise": 3, "node": 1, "block_id": template["block_id"], "message": markup}
    report |= {"node_count": 8000, "exit_code": 1, "blocks": blocks, "failures": [markup]}
    report["violations"] = [violation] * 4000
    open_fault = {"kind": "corrupt_symbols", "nodes": list(range(2400)), "started_at_ms": 40_000}
    report["faults"].append(open_fault | {"ended_at_ms": None, "recovery_ms": None})

    embedded_json = json.dumps(report).replace("<", "\\u003c")
    inspection = inspect_page(page.replace(report_json, embedded_json), tmp_path)
    text = inspection["text"]
    assert markup in text["summary"] and inspection["injected_count"] == 0
    assert "3,980 more" in text["summary"]
    assert "t95 never" in text["timeline"] and "until the end of the run" in text["timeline"]
    assert "Block 20 (not published)" in text["blocks"]
    *complete_heights, partial_height = inspection["curve_heights"]
    assert complete_heights == pytest.approx([2 * partial_height] * 19)
    assert inspection["element_count"] < 1000

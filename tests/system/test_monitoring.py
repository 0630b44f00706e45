"""Checks packaging/monitoring with promtool and a Prometheus server that scrapes real nodes."""

import contextlib
import http.client
import json
import math
import re
import subprocess
from urllib.parse import urlencode

import pytest

from block_format import make_transactions
from node_process import REPOSITORY, TIMEOUT_S, wait_until

MONITORING_DIRECTORY = REPOSITORY / "packaging/monitoring"
RULES_PATH = MONITORING_DIRECTORY / "alerts.yml"
DASHBOARD_PATH = MONITORING_DIRECTORY / "dashboard.json"
DASHBOARD_VARIABLES = {"$instance": ".*", "$window": "15m", "$__rate_interval": "5m"}


def find_metric_names(text):
    return set(re.findall(r"\bblockrelay_\w+", text))


def relay_block(nodes):
    status = nodes[0].get_status()
    block_id = nodes[0].publish_block(
        make_transactions(200, status["tip_height"]), status["tip_id"]
    )
    for node in nodes:
        node.wait_for_status(tip_id=block_id)


class PrometheusApi:
    def __init__(self, address):
        self.address = address

    def send_request(self, target):
        connection = http.client.HTTPConnection(self.address, timeout=TIMEOUT_S)
        with contextlib.closing(connection):
            connection.request("GET", target)
            response = connection.getresponse()
            return response.status, response.read()

    def get_data(self, path, **parameters):
        status, body = self.send_request(f"/api/v1/{path}?{urlencode(parameters)}")
        assert status == 200, (parameters, body)
        return json.loads(body)["data"]

    def query_values(self, query):
        results = self.get_data("query", query=query)["result"]
        return [float(result["value"][1]) for result in results]

    def wait_for_samples(self, query):
        wait_until(lambda: any(map(math.isfinite, self.query_values(query))), query)


@pytest.fixture
def nodes(start_node):
    """A private producer and its two sentries."""
    sentries = [start_node(), start_node()]
    nodes = [start_node(*sentries, private=True), *sentries]
    nodes[0].wait_for_status(peer_count=2)
    relay_block(nodes)
    return nodes


@pytest.fixture
def prometheus(nodes, tmp_path):
    targets = [node.api_address for node in nodes]
    config = {
        "global": {"scrape_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "blockrelay", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
    command += ["--web.listen-address=127.0.0.1:0"]
    log_path = tmp_path / "prometheus.log"
    with log_path.open("w") as log, subprocess.Popen(command, cwd=tmp_path, stderr=log) as process:
        try:
            pattern = re.compile(r'"Listening on" address=(\S+)\s')
            match = wait_until(lambda: pattern.search(log_path.read_text()), "Prometheus's port")
            api = PrometheusApi(match[1])
            wait_until(lambda: api.send_request("/-/ready")[0] == 200, "Prometheus's start")
            yield api
        finally:
            process.kill()


def test_rules_pass_promtool():
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", RULES_PATH], check=True)
    subprocess.run(
        ["promtool", "test", "rules", MONITORING_DIRECTORY / "alerts_test.yml"], check=True
    )


def test_metrics_are_well_formed_and_documented(nodes):
    metrics = nodes[1].send_request("GET", "/metrics").body
    subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)
    page = (REPOSITORY / "docs/monitoring.md").read_text()
    names = re.findall(r"# TYPE blockrelay_(\w+)", metrics.decode())
    names += re.findall(r"alert: (\w+)", RULES_PATH.read_text())
    assert [name for name in names if f"`{name}`" not in page] == []


def test_every_query_works_on_a_running_network(nodes, prometheus):
    prometheus.wait_for_samples("sum(up) == 3")
    relay_block(nodes)
    scraped_names = set(prometheus.get_data("label/__name__/values"))
    assert find_metric_names(RULES_PATH.read_text() + DASHBOARD_PATH.read_text()) <= scraped_names

    for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]:
        for target in panel["targets"]:
            query = re.sub(r"\$\w+", lambda match: DASHBOARD_VARIABLES[match[0]], target["expr"])
            prometheus.wait_for_samples(query)

    (group,) = prometheus.get_data("rules")["groups"]
    queries = {rule["name"]: rule["query"] for rule in group["rules"]}
    for query in queries.values():
        prometheus.query_values(query)
        for selector in re.findall(r"\w+\{.*?\}", query):
            prometheus.wait_for_samples(selector)

    assert not prometheus.query_values(queries["BlockrelayNoPeers"])
    nodes[0].stop()
    prometheus.wait_for_samples(queries["BlockrelayDown"])
    prometheus.wait_for_samples(queries["BlockrelayNoPeers"])


def test_private_producer_has_too_few_peers_only_without_a_sentry(nodes, prometheus):
    (group,) = prometheus.get_data("rules")["groups"]
    (rule,) = (rule for rule in group["rules"] if rule["name"] == "BlockrelayFewPeers")
    peer_count = f'blockrelay_peers{{instance="{nodes[0].api_address}"}}'
    query = f"({rule['query']}) and {peer_count}"
    prometheus.wait_for_samples(f"{peer_count} == 2")
    assert not prometheus.query_values(query)
    nodes[1].stop()
    prometheus.wait_for_samples(query)


def test_evictions_set_a_metric_and_a_warning(start_node):
    node = start_node(max_pool_bytes=1_000)
    node.add_transactions([b"a" * 400, b"b" * 400])
    assert node.get_status()["warnings"] == []
    for transaction in (b"c" * 400, b"d" * 400):
        assert node.add_transactions([transaction])["evicted_count"] == 1
    (warning,) = node.get_status()["warnings"]
    assert warning["kind"] == "pool_eviction"
    assert "evicted 2 transactions to stay within max_pool_bytes=1000" in warning["message"]
    metrics = node.send_request("GET", "/metrics").body.decode().splitlines()
    assert "blockrelay_pool_evictions_total 2" in metrics
    assert 'blockrelay_warning{kind="pool_eviction"} 1' in metrics
    node.stop()
    assert node.read_log().count("kind=pool_eviction") == 1

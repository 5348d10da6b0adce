import json
import math
import subprocess
import urllib.parse

import pytest
import xalog
import yaml
from conftest import DEPLOY_DIRECTORY, POD_ADDRESSES, fetch_url, wait_until


@pytest.fixture
def query_prometheus(group, tmp_path):
    group.start_pods()
    targets = [f"{pod.address}:{pod.get_port('metrics')}" for pod in group.pods]
    job = {"job_name": "xalog", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    (tmp_path / "prometheus.yml").write_text(yaml.dump({"scrape_configs": [job]}))
    address = f"{next(POD_ADDRESSES)}:9090"
    options = [
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=series",
        f"--web.listen-address={address}",
    ]

    def run_query(expression):
        expression = expression.replace("$instance", ".*").replace("$__rate_interval", "1m")
        response = fetch_url(f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}")
        return (
            [float(series["value"][1]) for series in json.loads(response)["data"]["result"]]
            if response
            else []
        )

    with subprocess.Popen(["prometheus", *options], cwd=tmp_path) as process:
        yield run_query
        process.kill()


def test_every_query_has_a_value(group, query_prometheus):
    dashboard = json.loads((DEPLOY_DIRECTORY / "dashboard.json").read_text())
    expressions = [target["expr"] for panel in dashboard["panels"] for target in panel.get("targets", [])]
    assert expressions

    def run_remaining_queries():
        with client.begin_transaction() as transaction:
            transaction.put(b"key", b"value")
        with pytest.raises(xalog.XalogError), client.begin_transaction() as transaction:
            transaction.increment(b"counter", -1, minimum=0)
        expressions[:] = [text for text in expressions if not any(map(math.isfinite, query_prometheus(text)))]
        return not expressions

    with group.create_client() as client:
        wait_until(["these queries have values:", expressions], run_remaining_queries)

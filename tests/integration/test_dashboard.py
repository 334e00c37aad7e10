"""The queries of the Grafana dashboard, on a Prometheus that scrapes a cluster."""

import json
import math
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

from harness.ports import format_address
from harness.process import Process
from harness.requirements import require_program
from harness.router import start_router
from harness.waiting import TIMEOUT_S, wait_until

DASHBOARD_PATH = Path(__file__).parents[2] / "docs/dashboard.json"


def test_each_query_returns_data(cluster):
    require_program("prometheus")
    *targets, address = (format_address(cluster.reserve_ports()) for _ in range(4))
    cluster.start_primary(metrics_listen=targets[0])
    cluster.start_follower(metrics_listen=targets[1])
    router = start_router(cluster, metrics_listen=targets[2])
    job = {"job_name": "shop", "scrape_interval": "500ms", "static_configs": [{"targets": targets}]}
    configuration_path = cluster.directory / "prometheus.json"
    configuration_path.write_text(json.dumps({"scrape_configs": [job]}))
    command = ["prometheus", f"--config.file={configuration_path}", f"--web.listen-address={address}"]
    command.append(f"--storage.tsdb.path={cluster.directory / 'prometheus'}")
    prometheus = cluster.own_process(Process(command, cluster.directory / "prometheus.log"))
    dashboard = json.loads(DASHBOARD_PATH.read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel.get("targets", [])]
    assert len(queries) >= len(dashboard["panels"]) // 2

    def has_data(query):
        prometheus.assert_running()
        client.write("ROW.PUT", "orders", "1", "paid")
        for _ in range(20):
            client.read("ROW.GET", "orders", "1")
        parameters = urlencode({"query": query.replace("$job", "shop").replace("$__rate_interval", "1m")})
        with urlopen(f"http://{address}/api/v1/query?{parameters}", timeout=TIMEOUT_S) as response:
            return any(math.isfinite(float(series["value"][1])) for series in json.load(response)["data"]["result"])

    with router.connect() as client:
        client.write("TABLE.CREATE", "orders")
        for query in queries:
            wait_until(lambda query=query: has_data(query), f"{query} returns a number")

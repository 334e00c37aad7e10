"""`fstore copy --follow`."""

import json
import math
from urllib.error import URLError
from urllib.request import urlopen

from harness.cluster import Cluster
from harness.ports import format_address
from harness.store import format_store_url
from harness.transfer import run_successfully, start_command
from harness.waiting import TIMEOUT_S, wait_until


class Copier:
    def __init__(self, source: Cluster, standby: Cluster, **options: object) -> None:
        self.metrics_address = format_address(source.reserve_ports())
        options = {"to": format_store_url(standby.store_port), "metrics_listen": self.metrics_address} | options
        self.process = start_command(source, "copy", follow=True, **options)

    def get_metric(self, name: str) -> float:
        """Returns NaN until the process listens."""
        self.process.assert_running()
        try:
            with urlopen(f"http://{self.metrics_address}/metrics", timeout=TIMEOUT_S) as response:
                lines = response.read().decode().splitlines()
        except URLError:
            return math.nan
        return next(float(line.split()[1]) for line in lines if line.startswith(f"fstore_standby_{name} "))

    def wait_for_position(self, position: int, name: str = "position") -> None:
        wait_until(lambda: self.get_metric(name) >= position, f"the standby's {name} reaches {position}")


def get_log_end(cluster: Cluster) -> int:
    return int(json.loads(run_successfully(cluster, "inspect", json=True))["log_end_position"])

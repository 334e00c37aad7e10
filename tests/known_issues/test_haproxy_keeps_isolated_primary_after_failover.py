"""A primary that has lost the store and the other nodes passes /readyz?role=primary for 7.5 s.
HAProxy's write port keeps
its connections to it, and opens new ones, for several seconds after a successor has taken over."""

import re
import time
from contextlib import suppress

import pytest

from harness.client import Client
from harness.ports import format_address
from harness.process import Process
from harness.requirements import require_program

# Not strict: it measures a delay.
pytestmark = pytest.mark.known_issue("an isolated primary stays ready until its proof is 7.5 s old")


def test_write_port_leaves_former_primary_within_3_s(cluster, pytestconfig, has_trigger):
    """In the control, the primary loses only the store."""
    require_program("haproxy")
    cluster.uses_log_nodes = False
    ports = {port: cluster.reserve_ports() for port in [6379, 6380, 7403, 9401, 9402, 9403]}
    first = cluster.start_primary(use_proxies=True, metrics_listen=format_address(ports[9401]))
    second = cluster.start_follower(promotable=True, metrics_listen=format_address(ports[9402]))
    ports |= {7401: first.port, 7402: second.port}
    text = (pytestconfig.rootpath / "examples/haproxy/haproxy.cfg").read_text()
    path = cluster.directory / "haproxy.cfg"
    path.write_text(re.sub(r"\b\d{4}\b", lambda match: str(ports.get(int(match[0]), match[0])), text))
    cluster.own_process(Process(["haproxy", "-db", "-f", path], cluster.directory / "haproxy.log"))
    time.sleep(3)

    with Client(ports[6379]) as client:
        assert client.call("SET", "key", "value") == "OK"
        first.store_proxy.block()
        if has_trigger:
            first.peer_proxy.block()
        second.wait_until_primary()
        takeover_time = time.monotonic()
        with suppress(ConnectionResetError):
            assert client.stream.read(1) == b""
        delay_s = time.monotonic() - takeover_time
    assert delay_s < 3, f"expected the connection to close about 1 s after the takeover, but it took {delay_s:.1f} s"

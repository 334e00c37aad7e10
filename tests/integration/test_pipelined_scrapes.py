"""Probes beside a flood of requests for the metrics."""

import socket
import time
from urllib.request import ProxyHandler, build_opener

import pytest

from harness.ports import LOOPBACK, format_address


@pytest.mark.heavy
def test_probe_is_answered_beside_pipelined_scrapes(cluster):
    port = cluster.reserve_ports()
    primary = cluster.start_primary(metrics_listen=format_address(port))
    try:
        for connection in [socket.create_connection((LOOPBACK, port)) for _ in range(600)]:
            cluster.add_cleanup(connection.close)
            connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n" * 300)
        start_time = time.monotonic()
        build_opener(ProxyHandler({})).open(f"http://{format_address(port)}/healthz", timeout=20).close()
        assert time.monotonic() - start_time < 1
    finally:
        primary.kill()

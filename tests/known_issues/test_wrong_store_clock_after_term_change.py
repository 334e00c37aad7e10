"""A follower that has seen a new term, but has never reached its primary, cannot tell which clock is right."""

import time

import pytest

from harness.clock import preload_clock_library


@pytest.mark.page_store
@pytest.mark.known_issue("a reading of the primary's clock ends with its term", is_long=True)
def test_live_row_is_served_although_the_store_clock_is_ahead(cluster, tmp_path, monkeypatch, has_trigger):
    cluster.uses_log_nodes = False
    set_clock_offset = preload_clock_library(cluster, tmp_path)
    with monkeypatch.context() as patch:
        for name, value in cluster.node_environment.items():
            patch.setenv(name, value)
        cluster.start_store()
    cluster.node_environment = {}
    primary = cluster.start_primary()
    successor = cluster.start_follower(promotable=True, use_proxies=True, failover_timeout="1h")
    client = cluster.start_follower().connect()
    assert primary.connect().call("SET", "session", "anna", "EX", 1800) == "OK"
    assert client.read_latest("ROW.GET", "redis:0", "session") == b"anna"
    set_clock_offset(3600)
    successor.peer_proxy.block()
    if has_trigger:
        assert successor.connect().call("PROMOTE") == "OK"
    primary.kill()
    time.sleep(3)
    assert client.call("GET", "session") == b"anna"

"""The router under a checked workload, while nodes fail."""

import time

import pytest

from harness.client import get_error_code
from harness.ports import format_address
from harness.router import spawn_router, start_router
from harness.waiting import wait_until
from harness.workload import Workload

# On a loaded machine, a proof of freshness can take longer than a read waits.
WORKLOAD_OPTIONS = {"route_writes": True, "read_timeout": "60s", "write_timeout": "60s", "maxstale_ms": 30_000}
ANSWERS = {"ok", "NOTABLE", "STALE"}


@pytest.mark.log_nodes
@pytest.mark.sanitizer
def test_no_read_fails_while_one_follower_does(cluster, pytestconfig):
    cluster.start_primary()
    follower = cluster.start_follower(use_proxies=True)
    cluster.start_follower()
    router = start_router(cluster, threads=2)
    is_long = pytestconfig.getoption("--long")
    workload = Workload(cluster, cluster.nodes, is_long, routers=router.address, **WORKLOAD_OPTIONS)
    workload.wait_for_progress()
    for start_fault, end_fault in [
        (follower.pause, follower.resume),
        (follower.peer_proxy.block, follower.peer_proxy.heal),
        (follower.kill, follower.restart),
        (follower.stop, follower.restart),
    ]:
        start_fault()
        router.wait_for_info(healthy_nodes=2)
        read_count = router.get_info()["reads_total"]
        wait_until(lambda count=read_count: router.get_info()["reads_total"] > count + 200, "reads continue")
        end_fault()
        router.wait_for_info(healthy_nodes=3)
    assert set(workload.finish()["reads"]["outcomes"]) <= ANSWERS
    assert router.get_info()["ejections_total"] > 0
    assert router.stop() == 0


@pytest.mark.log_nodes
def test_waiting_read_leaves_a_follower_that_is_partitioned(cluster):
    """The follower still answers the router, but reaches neither the primary nor the store."""
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(use_proxies=True)
    router = spawn_router(cluster, [primary.address, follower.address])
    router.wait_for_info(has_primary=1, healthy_nodes=2)
    writer, client = primary.connect(), router.connect()
    position = writer.write("TABLE.CREATE", "table")
    client.send("ROW.GET", "table", "key", "AFTER", position + 1, "WAIT", 3_600_000)
    router.wait_for_info(read_attempts_total=1)
    primary.peer_proxy.block()
    follower.store_proxy.block()
    writer.write("ROW.PUT", "table", "key", "value")
    router.wait_for_info(read_attempts_total=2)
    assert client.receive()[2] == b"value"
    assert router.get_info()["reads_repeated_refusal_total"] == 0


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.log_nodes
def test_writes_follow_a_failover(cluster, pytestconfig, fault):
    primary = cluster.start_primary()
    cluster.start_follower(promotable=True)
    cluster.start_follower()
    router = start_router(cluster)
    client = router.connect()
    position = client.write("TABLE.CREATE", "table")
    is_long = pytestconfig.getoption("--long")
    workload = Workload(cluster, cluster.nodes, is_long, routers=router.address, **WORKLOAD_OPTIONS)
    workload.wait_for_progress()
    getattr(primary, fault)()

    def is_committed():
        reply = client.call("ROW.PUT", "table", "key", "value")
        assert get_error_code(reply) in (None, "INDETERMINATE", "UNAVAILABLE")
        return isinstance(reply, int) and reply > position and router.get_info()["term"] > 1

    wait_until(is_committed, "the same connection commits in the next term")
    assert client.read("ROW.GET", "table", "key", "AFTER", 0).result == b"value"
    primary.resume()
    report = workload.finish()
    assert set(report["reads"]["outcomes"]) <= ANSWERS
    assert not {"READONLY", "timeout", "disconnected"} & set(report["writes"]["outcomes"])


@pytest.mark.log_nodes
@pytest.mark.sanitizer
def test_delayed_write_does_not_follow_a_later_one_when_its_node_is_the_primary_again(cluster):
    primary, candidate = cluster.start_primary(), cluster.start_follower(promotable=True)
    link = cluster.start_proxy(primary.port)
    router = spawn_router(cluster, [format_address(link.port), candidate.address])
    router.wait_for_info(has_primary=1, healthy_nodes=2)
    client = router.connect()
    client.write("TABLE.CREATE", "orders")
    link.block()
    client.expect_error("INDETERMINATE", "ROW.PUT", "orders", "key", "first")
    assert candidate.connect().call("PROMOTE") == "OK"
    client.write("ROW.PUT", "orders", "key", "second")
    primary.wait_for_info(role="follower")
    assert primary.connect().call("PROMOTE") == "OK"
    write_count = primary.get_info()["writes_total"]
    link.heal()
    primary.wait_for_info(writes_total=write_count + 1)
    client.write("ROW.PUT", "orders", "other", "")
    assert client.read_latest("ROW.GET", "orders", "key") == b"second"
    client.expect_error("ERR", "CLIENT", "TERM", 1)


@pytest.mark.page_store
def test_large_write_is_answered_within_four_seconds_of_the_failure_of_the_primary(cluster):
    primary = cluster.start_primary()
    successor = cluster.start_follower(promotable=True, failover_timeout="1h")
    router = start_router(cluster)
    client = router.connect()
    client.write("TABLE.CREATE", "t")
    # The takeover and the write each wait for one such PUT.
    cluster.page_store.set_faults(
        {"fault": "stall", "methods": ["PUT"], "key_contains": "/log/0000000002/", "delay_ms": 2500}
    )
    primary.kill()
    failure_time = time.monotonic()
    router.wait_for_info(has_primary=0)
    client.send("ROW.PUT", "t", "key", bytes(32 << 10))
    successor.connect().send("PROMOTE")
    reply = client.receive()
    assert time.monotonic() - failure_time < 4, reply


@pytest.mark.log_nodes
def test_write_on_a_slow_link_is_refused_at_the_deadline_of_a_failover(cluster):
    primary = cluster.start_primary()
    successor = cluster.start_follower(promotable=True, use_proxies=True, memory_cache="1GiB")
    router = start_router(cluster)
    client = router.connect()
    client.write("TABLE.CREATE", "t")
    successor.peer_proxy.limit_requests(12 << 20)
    successor.pause()
    primary.kill()
    client.send("ROW.PUT", "t", *(field for key in range(4) for field in (key, bytes(14 << 20))))
    router.wait_for_info(writes_total=2)
    successor.resume()
    assert get_error_code(client.receive()) == "UNAVAILABLE"
    router.wait_for_info(has_primary=1)
    assert client.read_latest("ROW.GET", "t", 0) is None


def test_reads_resume_after_the_loss_of_a_delivered_position_was_accepted(cluster):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower()
    router = start_router(cluster)
    primary.connect().write_to_store("TABLE.CREATE", "shop:t")
    primary.store_proxy.reject_requests("PUT")
    lost_position = primary.connect().write("ROW.PUT", "shop:t", "key", "lost")
    router.connect().read("ROW.GET", "shop:t", "key", "AFTER", lost_position)
    follower.pause()  # It links the next primary to the router's database.
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    successor = cluster.start_primary()
    for name in ("other:a", "other:b"):
        successor.wait_for_checkpoint(position := successor.connect().write("TABLE.CREATE", name))
    follower.resume()
    follower.wait_for_info(applied_position=position)
    assert router.connect().read("ROW.GET", "shop:t", "key", "WAIT", 3000).result is None

"""A fault does not make the router wait for a write for longer than its bounds."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import get_error_code
from harness.router import start_router


@pytest.mark.page_store
@pytest.mark.heavy
def test_pipeline_fails_after_one_timeout_while_the_overlay_is_full(cluster):
    primary = cluster.start_primary(memory_cache="256MiB", write_timeout="2s")
    client = start_router(cluster).connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders"))
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "/packs/"})
    keys = iter(range(2000))
    for value_bytes in [1 << 20, 8 << 10]:
        while not get_error_code(client.call("ROW.PUT", "orders", next(keys), bytes(value_bytes))):
            pass
    replies = client.call_pipelined([["ROW.PUT", "orders", "key", bytes(10 << 10)], ["ROW.GET", "orders", "key"]] * 5)
    assert {get_error_code(reply) for reply in replies[::2]} == {"UNAVAILABLE"}
    assert "an earlier write of this pipeline has timed out" in replies[-2].text


@pytest.mark.log_nodes
def test_new_write_avoids_links_that_have_timed_out(cluster):
    primary = cluster.start_primary(use_proxies=True)
    router = start_router(cluster)
    router.connect().write("TABLE.CREATE", "orders")
    # These keep both links in use, so the router does not close them when its probe times out.
    clients = [router.connect() for _ in range(60)]

    def write_until_failure(client):
        while not get_error_code(client.call("ROW.PUT", "orders", "busy", "value")):
            pass

    with ThreadPoolExecutor(len(clients)) as executor:
        for client in clients:
            executor.submit(write_until_failure, client)
        time.sleep(1)
        primary.peer_proxy.drop_connections()  # As when a NAT loses its state. New connections work.
    router.wait_for_info(has_primary=1)
    time.sleep(0.5)  # The links were silent from about the same time as the probe.
    router.connect().write("ROW.PUT", "orders", "key", "value")


@pytest.mark.page_store
def test_brief_silence_of_the_successor_does_not_extend_the_deadline_of_a_failover(cluster):
    primary = cluster.start_primary()
    successor = cluster.start_follower(promotable=True, failover_timeout="1h", write_timeout="1h")
    router = start_router(cluster)
    client = router.connect()
    client.write("TABLE.CREATE", "orders")
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/log/0000000002/"})
    primary.kill()
    router.wait_for_info(has_primary=0)
    client.send("ROW.PUT", "orders", "1001", "paid")
    assert successor.connect().call("PROMOTE") == "OK"
    router.wait_for_info(has_primary=1)
    successor.pause()
    router.wait_for_info(has_primary=0)
    successor.resume()
    # The write is refused if the takeover has taken over 3.5 s.
    assert get_error_code(client.receive()) in ("INDETERMINATE", "UNAVAILABLE")
    successor.kill()

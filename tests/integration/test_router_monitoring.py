"""`fstore status` and SLOWLOG show the latency that a router's clients see."""

import json
import re

from harness.client import WAIT, get_error_code
from harness.router import spawn_router, start_router
from harness.security import SecureCluster
from harness.transfer import run_command
from harness.waiting import wait_until


def test_status_lists_a_router_while_it_runs(cluster):
    cluster.start_primary().connect().write("TABLE.CREATE", "table")
    cluster.start_follower()
    router = start_router(cluster)
    client = router.connect()

    def list_routers():
        return json.loads(run_command(cluster, "status", json=True, interval="10ms").stdout)["routers"]

    def find_refusal():
        client.expect_error("BEHIND", "ROW.GET", "table", "key", "AFTER", 99, "WAIT", 30)
        return [row for row in list_routers() if row["refusals_per_second"] > 0 and row["read_p99_us"]]

    [row] = wait_until(find_refusal, "the router reports a refusal")
    assert (row["listen_address"], row["host"]) == (router.address, "127.0.0.1")
    assert row["read_p99_us"] >= 30_000
    assert router.address in run_command(cluster, "status", interval="10ms").stdout
    router.kill()
    wait_until(lambda: list_routers() == [], "the router is gone")


def test_slow_log_has_the_time_behind_earlier_requests_of_the_same_user_only(cluster):
    secure = SecureCluster(cluster)
    options = secure.get_node_options() | {"users_file": False, "slowlog_threshold": "90ms"}
    router = spawn_router(cluster, [secure.start_primary().address], **options)
    client = wait_until(lambda: secure.connect(router.port, "shop1"), "the router accepts a login")
    client.write("TABLE.CREATE", "shop1:t")
    client.read("TABLE.LIST", *WAIT)
    assert client.call("SLOWLOG", "RESET") == "OK"
    waiting_read = ["ROW.SCAN", "shop1:t", "AFTER", 99, "WAIT", 100]
    replies = client.call_pipelined([waiting_read, ["ROW.MGET", 1, "shop1:t", "key"]])
    assert [get_error_code(reply) for reply in replies] == ["BEHIND", None]

    get_words, scan_words = (entry[3] for entry in client.call("SLOWLOG", "GET"))
    assert (scan_words[:-1], get_words[:-1]) == ([b"ROW.SCAN", b"shop1:t"], [b"ROW.MGET", b"shop1:t"])
    assert int(re.search(rb"node=(\d+)us", scan_words[-1])[1]) >= 90_000
    assert b"earlier-requests=" in get_words[-1]
    assert secure.connect(router.port, "shop2").call("SLOWLOG", "LEN") == 0


def test_log_wait_is_forwarded(cluster):
    cluster.start_primary()
    cluster.start_follower()
    client = start_router(cluster).connect()
    position = client.write("TABLE.CREATE", "table")
    assert client.call("LOG.WAIT", position, *WAIT) >= position
    client.expect_error("BEHIND", "LOG.WAIT", position + 99, "WAIT", 0)

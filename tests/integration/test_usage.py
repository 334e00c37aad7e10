"""The tenants' cumulative counters, and `fstore usage`."""

import json

import pytest

from harness.client import LATEST
from harness.router import start_router
from harness.transfer import run_command
from harness.waiting import wait_until


def get_usage(cluster, **options):
    result = run_command(cluster, "usage", json=True, **options)
    report = json.loads(result.stdout)
    assert result.returncode == (3 if report["problems"] else 0), result.stderr
    return {tenant.pop("name"): tenant for tenant in report["tenants"]}, report["problems"]


def wait_for_counts(cluster, name, expected_counts, **options):
    """Returns the counters of all tenants."""

    def find_tenants():
        tenants, problems = get_usage(cluster, **options)
        return not problems and {key: counts[name] for key, counts in tenants.items()} == expected_counts and tenants

    return wait_until(find_tenants, f"{name} are {expected_counts}")


def test_every_tenant_is_counted_exactly(cluster):
    primary, follower = cluster.start_primary(), cluster.start_follower()
    writer = primary.connect()
    names = [f"shop{index}" for index in range(200)]
    writer.write("TABLE.CREATE", *(f"{name}:orders" for name in names))
    writer.call_pipelined(["ROW.PUT", f"{name}:orders", "k1", "v" * 100, "k2", "v"] for name in names)
    writer.expect_error("CONFLICT", "ROW.CAS", "shop0:orders", "k1", "ABSENT", "PUT", "refused")
    writer.call_pipelined([["MULTI"], ["ROW.PUT", "shop0:orders", "k3", "discarded"], ["DISCARD"]])
    follower.connect().expect_error("READONLY", "ROW.PUT", "shop0:orders", "k3", "refused")
    for node in (primary, follower):
        reader = node.connect()
        reader.read("TABLE.LIST", *LATEST)
        reader.expect_error("BEHIND", "ROW.GET", "shop0:orders", "k1", "AFTER", 1 << 50, "WAIT", 0)
        for index, name in enumerate(names):
            reader.call_pipelined([["ROW.GET", f"{name}:orders", "k1"]] * (index % 20 + 1))

    tenants = wait_for_counts(cluster, "reads", {name: 2 * (index % 20 + 1) for index, name in enumerate(names)})
    for counts in tenants.values():
        assert (counts["writes"], counts["write_bytes"]) == (2, 105)
        assert 100 < counts["read_bytes"] / counts["reads"] < 140
    assert "shop199" in run_command(cluster, "usage").stdout
    assert not any(name.startswith("usage_") for name in primary.get_info())


def test_state_file_outlasts_restarts(cluster):
    primary, follower = cluster.start_primary(), cluster.start_follower()
    primary.connect().write("TABLE.CREATE", "shop:orders")
    state_path = cluster.directory / "usage.json"
    for count in (1, 2):
        follower.connect().read_latest("ROW.GET", "shop:orders", "key")
        wait_for_counts(cluster, "reads", {"shop": count}, state=state_path)
        follower.kill()
        tenants, problems = get_usage(cluster, state=state_path, node=follower.address)
        assert (tenants["shop"]["reads"], len(problems)) == (count, 1)
        follower.restart()
        follower.wait_until_serving()

    state_path.write_text("{}")
    result = run_command(cluster, "usage", state=state_path)
    assert (result.returncode, "not a state file" in result.stderr, state_path.read_text()) == (1, True, "{}")


def test_only_permitted_reads_count_and_only_monitors_see_them(secure):
    port = secure.start_primary().port
    admin, shop = secure.connect(port, "admin"), secure.connect(port, "shop1")
    cursor = admin.write("TABLE.CREATE", "shop1:orders", "shop2:orders")
    shop.expect_error("NOPERM", "ROW.GET", "shop2:orders", "key")
    shop.expect_error("NOPERM", "ROW.MGET", 2, "shop1:orders", "key", "shop2:orders", "key")
    shop.read("ROW.GET", "shop1:orders", "key")
    assert shop.call("LOG.READ", cursor, "PREFIX", "shop1:", "WAIT", 0) == [cursor, []]
    wait_for_counts(secure.cluster, "reads", {"shop1": 2}, **secure.get_client_options("admin"))
    assert shop.call("INFO", "usage") == b""


def test_counters_have_the_rows_and_replies_of_each_command(cluster):
    """A case has commands, and the reads, read_bytes, writes and write_bytes that they add."""
    large_value, large_reply_bytes = "v" * 1000, len("$1000\r\n\r\n") + 1000
    primary = cluster.start_primary()
    client, routed_client = primary.connect(), start_router(cluster).connect()
    assert client.call("MSET", "large", large_value, "small", "v") == "OK"
    cases = [
        ([["SETNX", "small", large_value]], (0, 0, 0, 0)),
        ([["INCR", "small"]], (0, 0, 0, 0)),
        ([["DEL", "missing"]], (0, 0, 0, 0)),
        ([["ROW.EXPIRE", "redis:0", "missing", 60_000]], (0, 0, 0, 0)),
        ([["ROW.GET", "redis:missing", "key"]], (0, 0, 0, 0)),
        ([["ROW.INCRBY", "redis:0", "n", 10], ["INCR", "n"]], (0, 0, 2, 6)),
        ([["EXPIRE", "large", 3600]], (0, 0, 1, 1005)),
        ([["GETEX", "large", "EX", 3600]], (1, large_reply_bytes, 1, 1005)),
        ([["MULTI"], ["GET", "large"], ["EXISTS", "small"], ["EXEC"]], (2, large_reply_bytes + len(":1\r\n"), 0, 0)),
        ([["GET", "small"]], (1, len("$1\r\nv\r\n"), 0, 0)),
    ]
    totals = [0, 0, 1 + 1, 1005 + 6]
    for commands, counts in cases:
        for sender in (client, routed_client):
            sender.call_pipelined(commands)
            totals = [total + count for total, count in zip(totals, counts, strict=True)]
    expected = dict(zip(["reads", "read_bytes", "writes", "write_bytes"], totals, strict=True))
    wait_until(lambda: get_usage(cluster)[0].get("redis") == expected, f"the counters are {expected}")


@pytest.mark.xfail(reason="a node's counters end with its process", strict=True)
def test_counters_survive_a_planned_restart(cluster):
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "shop:orders")
    state_path = cluster.directory / "usage.json"
    get_usage(cluster, state=state_path)
    client.write("ROW.PUT", "shop:orders", "1001", "paid")
    assert primary.stop() == 0
    primary.restart()
    primary.wait_until_primary()
    assert get_usage(cluster, state=state_path)[0].get("shop", {}).get("writes") == 1

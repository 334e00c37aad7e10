"""Bursts of writes delay only their senders, and tenants' limits on writes are enforced."""

import random
import time

import pytest

from harness.client import get_error_code
from harness.waiting import wait_until

MIB = 1 << 20


def make_put(keys, value):
    return ["ROW.PUT", "shop:orders", *(field for key in keys for field in (f"{key:06}", value))]


def get_refusals(client, commands):
    return {reply.text for reply in client.call_pipelined(commands) if get_error_code(reply)}


@pytest.mark.page_store
def test_small_writes_commit_while_a_burst_waits_for_the_merges_of_their_table(cluster):
    primary = cluster.start_primary(memory_cache="1MiB", write_timeout="5s")
    writer = primary.connect()
    writer.write("TABLE.CREATE", "shop:orders")
    value = random.Random(1).randbytes(1024)
    primary.wait_for_checkpoint(writer.write(*make_put(range(40_000), value)))
    stalls = [
        {"fault": "stall", "methods": ["GET"], "key_contains": key} for key in cluster.store.list_objects("packs/")
    ]
    cluster.page_store.set_faults(*stalls)
    primary.wait_for_checkpoint(writer.write(*make_put(range(40_000), value)))

    writer.send(*make_put(range(1, 2000, 2), value))
    for key in range(20):
        primary.connect().write(*make_put([key], "small"))
    assert "faster than they can be merged" in writer.receive().text


@pytest.mark.page_store
def test_small_writes_commit_while_a_burst_larger_than_the_overlay_is_not_checkpointed(cluster):
    primary = cluster.start_primary()
    writer = primary.connect()
    primary.wait_for_checkpoint(writer.write("TABLE.CREATE", "shop:orders", "other:orders"))
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "packs/"})
    writer.write(*make_put(range(116_000), bytes(520)))
    for table in ("shop:orders", "other:orders"):
        for client in (writer, primary.connect()):
            client.write("ROW.PUT", table, "key", "small")


@pytest.mark.parametrize(
    ("limit", "command", "amount"),
    [
        ("writes", ["ROW.DEL", "trial:orders", "a", "b"], 2),
        ("write-bytes", ["ROW.PUT", "trial:orders", "a", "1234"], 5),
        ("schema-changes", ["TABLE.TRUNCATE", "trial:orders"], 1),
    ],
)
def test_rate_limit_refuses_only_its_tenant_and_is_named(cluster, tmp_path, limit, command, amount):
    (tmp_path / "tenants").write_text(f"trial {limit}=10")
    client = cluster.start_primary(tenants_file=tmp_path / "tenants").connect()
    client.write("TABLE.CREATE", "trial:orders", "paid:orders")
    start_time = time.monotonic()
    replies = client.call_pipelined([command] * 200)
    refusals = [reply.text for reply in replies if get_error_code(reply)]
    assert 9 <= (len(replies) - len(refusals)) * amount <= 10 + amount + 10 * (time.monotonic() - start_time)
    assert set(refusals) == {f'UNAVAILABLE tenant "trial" has reached its limit {limit}=10 per second'}
    assert not get_refusals(client, [[command[0], "paid:orders", *command[2:]]] * 200)


def test_limit_on_stored_bytes_survives_a_restart_and_ends_with_deletions(cluster, tmp_path):
    (tmp_path / "tenants").write_text("shop stored-bytes=1MiB")
    primary = cluster.start_primary(tenants_file=tmp_path / "tenants")
    primary.connect().write("TABLE.CREATE", "shop:orders", "shop:empty", "other:orders")
    primary.wait_for_checkpoint(primary.connect().write(*make_put(range(2000), bytes(1000))))
    put = ["ROW.PUT", "shop:empty", "key", ""]
    refusal = f'UNAVAILABLE tenant "shop" has reached its limit stored-bytes={MIB}'
    assert get_refusals(primary.connect(), [put]) == {refusal}

    primary.restart()
    primary.wait_until_primary()
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("ROW.PUT", "other:orders", "key", ""))
    assert client.call_transaction(["ROW.DEL", "other:orders", "key"], put).text == refusal
    assert client.call("TABLE.RENAME", "other:orders", "shop:more").text == refusal
    assert client.call("ROW.INCRBY", "shop:empty", "key", 1).text == refusal
    client.write("ROW.DEL", "shop:orders", *(f"{key:06}" for key in range(1500)))
    wait_until(lambda: not get_refusals(client, [put]), "the deleted rows no longer count")

"""LOG.READ on nodes that do not fail. tests/faults/test_change_feed_faults.py has the others."""

from contextlib import closing

import pytest

from harness.client import WAIT, Client
from harness.cluster import Cluster
from harness.feed import list_changes, read_feed, replay_records
from harness.router import start_router
from harness.transfer import SHORT_RETENTION, read_tables, run_successfully, write_shuffled_file
from harness.waiting import wait_until


@pytest.fixture(scope="module")
def shared_cluster(binary, tmp_path_factory, pytestconfig):
    """It has a history, without which any checkpoint can make a cursor expire."""
    with closing(Cluster(binary, tmp_path_factory.mktemp("feed"), pytestconfig.getoption("--store"))) as cluster:
        cluster.start_primary(write_timeout="60s", create_history="24h")
        cluster.start_follower()
        yield cluster


def get_position(client):
    return client.read("TABLE.LIST", "LIMIT", 1, "LATEST", *WAIT).position


def write_every_kind(writer, prefix):
    """Returns the expected records."""
    first, second = f"{prefix}a".encode(), f"{prefix}b".encode()
    transaction = [["ROW.PUT", first, "1", "x", "2", ""], ["ROW.DEL", first, "1"], ["ROW.INCRBY", first, "n", 5]]
    return [
        [writer.write("TABLE.CREATE", first), [[b"create", first, None, None]]],
        [
            writer.call_transaction(*transaction)[0],
            [
                [b"put", first, b"1", b"x"],
                [b"put", first, b"2", b""],
                [b"del", first, b"1", None],
                [b"put", first, b"n", b"5"],
            ],
        ],
        [writer.write("TABLE.RENAME", first, second), [[b"rename", first, None, second]]],
        [writer.write("ROW.PUT", second, "3", "y"), [[b"put", second, b"3", b"y"]]],
        [writer.write("TABLE.TRUNCATE", second), [[b"drop", second, None, None], [b"create", second, None, None]]],
        [writer.write("TABLE.DROP", second), [[b"drop", second, None, None]]],
    ]


@pytest.mark.sanitizer
@pytest.mark.parametrize("protocol", [2, 3])
def test_changes_have_the_names_of_their_position(writer, reader, name, protocol):
    reader.call("HELLO", protocol)
    cursor = get_position(reader)
    assert reader.call("LOG.READ", cursor, "WAIT", 0) == [cursor, []]
    expected = write_every_kind(writer, name)
    assert read_feed(reader, cursor, expected[-1][0], "PREFIX", name) == expected
    for index, (position, _) in enumerate(expected[:-1]):
        assert reader.call("log.read", position, "limit", 1, "prefix", name)[1] == [expected[index + 1]]


@pytest.mark.sanitizer
def test_every_position_of_the_history_is_a_cursor(cluster):
    primary = cluster.start_primary(create_history="24h")
    writer, expected = primary.connect(), []
    for index in range(3):
        expected += write_every_kind(writer, f"round{index}:")
        primary.wait_for_checkpoint(expected[-1][0])
    # The primary starts at the checkpoints that it has adopted, and a new follower at the kept ones.
    for node in (primary, cluster.start_follower()):
        client = node.connect()
        for index, cursor in reversed(list(enumerate([0, *(position for position, _ in expected[:-1])]))):
            assert read_feed(client, cursor, expected[-1][0], "LIMIT", 4) == expected[index:]


def test_cursor_passes_other_prefixes(writer, reader, table):
    cursor = get_position(reader)
    position = writer.write("ROW.PUT", table, "key", "value")
    assert read_feed(reader, cursor, position, "PREFIX", table + "x", "WAIT", 0) == []


def test_waiting_consumer_gets_only_its_own_change(writer, reader, name):
    cursor = writer.write("TABLE.CREATE", f"{name}:quiet", f"{name}:busy")
    reader.send("LOG.READ", cursor, "PREFIX", f"{name}:q", *WAIT)
    for index in range(5):
        writer.write("ROW.PUT", f"{name}:busy", index, "value")
    position = writer.write("ROW.PUT", f"{name}:quiet", "key", "value")
    assert reader.receive() == [position, [[position, [[b"put", f"{name}:quiet".encode(), b"key", b"value"]]]]]


def test_rename_across_the_prefix_is_a_drop_and_an_import(writer, reader, name):
    old_name, new_name = f"{name}:old".encode(), f"{name}:new".encode()
    cursor = writer.write("TABLE.CREATE", old_name)
    reader.send("LOG.READ", cursor, "PREFIX", new_name, *WAIT)
    position = writer.write("TABLE.RENAME", old_name, new_name)
    assert reader.receive()[1] == [[position, [[b"import", new_name, None, None]]]]
    assert reader.call("LOG.READ", cursor, "PREFIX", old_name)[1] == [[position, [[b"drop", old_name, None, None]]]]


def test_large_transaction_is_one_record(writer, reader, name):
    """Its operations are sorted in the log, with the schema changes first."""
    cursor = get_position(reader)
    rows = [field for index in range(20_000) for field in (index, "v" * 100)]
    position = writer.call_transaction(
        ["TABLE.CREATE", f"{name}a", f"{name}b"],
        ["ROW.PUT", f"{name}a", *rows],
        ["ROW.PUT", f"{name}b", "dropped", "value"],
        ["TABLE.TRUNCATE", f"{name}b"],
        ["TABLE.RENAME", f"{name}a", f"{name}c"],
        ["ROW.PUT", f"{name}b", "kept", "v" * (4 << 20)],
    )[0]
    records = read_feed(reader, cursor, position, "PREFIX", name, "LIMIT", 1)
    assert len(records) == 1
    assert replay_records(records, {}) == read_tables(reader, name)


def test_reply_ends_after_about_one_mebibyte(writer, reader, table):
    cursor = get_position(reader)
    position = writer.call_pipelined(["ROW.PUT", table, index, "v" * 100_000] for index in range(30))[-1]
    reader.read("ROW.GET", table, 0, "AFTER", position, *WAIT)
    assert 1 <= len(reader.call("LOG.READ", cursor, "PREFIX", table, "LIMIT", 100_000)[1]) <= 11
    assert len(read_feed(reader, cursor, position, "PREFIX", table)) == 30


@pytest.mark.parametrize(
    "arguments",
    [
        [],
        ["x"],
        [-1],
        [1 << 64],
        [0, "LIMIT"],
        [0, "LIMIT", 0],
        [0, "LIMIT", 100_001],
        [0, "WAIT", "x"],
        [0, "AFTER", 1],
        [0, "PREFIX", "p" * 256],
    ],
)
def test_invalid_arguments_are_refused(writer, arguments):
    writer.expect_error("ERR", "LOG.READ", *arguments)
    assert writer.call("PING") == "PONG"


def test_future_cursor_is_behind(reader):
    reader.expect_error("BEHIND", "LOG.READ", 1 << 52, "WAIT", 10)


def test_wait_ends_with_the_input(reader, name):
    reader.send("LOG.READ", get_position(reader), "PREFIX", name, "WAIT", 3_600_000)
    reader.socket.shutdown(1)
    assert reader.receive()[1] == []


def test_imports_and_restores_are_visible(cluster, tmp_path):
    primary = cluster.start_primary(create_history="24h")
    client = primary.connect()
    client.call("LOG.READ", 0, "WAIT", 0)
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", {b"shop:a": {b"1": b"old"}}))
    imported_position = get_position(client)
    client.write("ROW.PUT", "shop:a", "1", "new")
    client.write("TABLE.CREATE", "shop:b")
    run_successfully(cluster, "restore", prefix="shop:", position=imported_position, replace=True)
    for reader in (client, cluster.start_follower().connect()):
        records = read_feed(reader, 0, get_position(client))
        assert [[change[:2] for change in changes] for _, changes in records] == [
            [[b"import", b"shop:a"]],
            [[b"put", b"shop:a"]],
            [[b"create", b"shop:b"]],
            [[b"drop", b"shop:a"], [b"import", b"shop:a"], [b"drop", b"shop:b"]],
        ]


def test_cursor_before_the_history_is_expired(cluster):
    primary = cluster.start_primary(create_history="0s", retention="1s", snapshot_timeout="500ms")
    client = primary.connect()
    client.call("LOG.READ", 0, "WAIT", 0)
    position = client.write("TABLE.CREATE", "orders")
    wait_until(lambda: not isinstance(client.call("LOG.READ", 0), list), "the record has left the memory")
    assert f"starts at position {position}" in client.expect_error("EXPIRED", "LOG.READ", 0).text
    assert client.call("LOG.READ", position, "WAIT", 0) == [position, []]


def test_purged_rows_are_not_returned(cluster):
    primary = cluster.start_primary(create_history="24h", **SHORT_RETENTION)
    client = primary.connect()
    client.call("LOG.READ", 0, "WAIT", 0)
    client.write("TABLE.CREATE", "erased:a", "dropped:a", "other:a")
    client.call_transaction(*(["ROW.PUT", table, "key", "secret"] for table in ("erased:a", "dropped:a", "other:a")))
    position = client.call_transaction(["ROW.DEL", "erased:a", "key"], ["TABLE.DROP", "dropped:a"])[0]
    assert len(read_feed(client, 0, position)) == 3
    run_successfully(cluster, "purge", prefix="erased:")
    later_position = client.write("ROW.PUT", "erased:a", "key", "new")

    wait_until(lambda: not isinstance(client.call("LOG.READ", 0), list), "the node has read the purge")
    for reader in (client, cluster.start_follower().connect()):
        assert len(read_feed(reader, 0, position, "PREFIX", "other:")) == 2
        assert len(read_feed(reader, position, later_position)) == 1
        for prefix in ("", "erased:", "dropped:"):
            assert "purge" in reader.expect_error("EXPIRED", "LOG.READ", 0, "PREFIX", prefix).text


def test_purged_rows_are_not_returned_after_their_table_gets_its_former_name(cluster):
    client = cluster.start_primary(create_history="24h", **SHORT_RETENTION).connect()
    cursor = client.write("TABLE.CREATE", "shop:a")
    client.write("ROW.PUT", "shop:a", "key", "secret")
    client.call_transaction(["ROW.DEL", "shop:a", "key"], ["TABLE.RENAME", "shop:a", "erased:a"])
    run_successfully(cluster, "purge", prefix="erased:")
    position = client.write("TABLE.RENAME", "erased:a", "shop:a")
    reader = cluster.start_follower().connect()
    reader.read("ROW.COUNT", "shop:a", "AFTER", position, *WAIT)
    reader.expect_error("EXPIRED", "LOG.READ", cursor)


def test_router_forwards_the_feed(cluster):
    cluster.start_primary(create_history="24h")
    followers = [cluster.start_follower() for _ in range(2)]
    router = start_router(cluster)
    client, waiting_client = router.connect(), router.connect()
    expected = write_every_kind(client, "shop:")
    assert read_feed(client, 0, expected[-1][0], "LIMIT", 2) == expected
    client.expect_error("ERR", "LOG.READ", 0, "LIMIT", 0)
    client.expect_error("BEHIND", "LOG.READ", 1 << 52, "WAIT", 0)

    waiting_client.send("LOG.READ", expected[-1][0], "PREFIX", "new", *WAIT)
    for follower in followers:
        follower.kill()
    position = client.write("TABLE.CREATE", "new")
    assert waiting_client.receive() == [position, [[position, [[b"create", b"new", None, None]]]]]


def test_copy_continues_only_the_copied_position(cluster):
    client = cluster.start_primary(create_history="24h").connect()
    client.write("TABLE.CREATE", "orders")
    copy_url = f"http://127.0.0.1:{cluster.store_port}/copy"
    copied_position = client.write("ROW.PUT", "orders", "1", "copied")
    run_successfully(cluster, "copy", to=copy_url, position=copied_position)
    later_position = client.write("ROW.PUT", "orders", "2", "not copied")

    node = cluster.spawn_node("primary", store=copy_url)
    node.wait_until_primary()
    copy = node.connect()
    position = copy.write("ROW.PUT", "orders", "3", "new")
    assert list_changes(read_feed(copy, copied_position, position)) == [[b"put", b"orders", b"3", b"new"]]
    copy.expect_error("DIVERGED", "LOG.READ", later_position)
    copy.expect_error("EXPIRED", "LOG.READ", copied_position - 1)


def test_user_sees_only_readable_tables(secure):
    port = secure.start_primary(create_history="24h").port
    admin, shop = secure.connect(port, "admin"), secure.connect(port, "shop1")
    admin.write("TABLE.CREATE", "catalog:items", "shop1:orders", "shop2:orders")
    admin.call_transaction(["ROW.PUT", "shop2:orders", "1", "secret"], ["ROW.PUT", "shop1:orders", "1", "own"])
    position = admin.write("TABLE.RENAME", "shop1:orders", "shop2:secret")
    assert list_changes(read_feed(shop, 0, position)) == [
        [b"create", b"catalog:items", None, None],
        [b"create", b"shop1:orders", None, None],
        [b"put", b"shop1:orders", b"1", b"own"],
        [b"drop", b"shop1:orders", None, None],
    ]
    assert len(list_changes(read_feed(shop, 0, position, "PREFIX", "shop"))) == 3
    shop.expect_error("NOPERM", "LOG.READ", 0, "PREFIX", "shop2:")

    shop.send("LOG.READ", position, "PREFIX", "shop1:", "WAIT", 3_600_000)
    secure.set_rights("shop1", "read=catalog:*")
    assert shop.receive().code == "NOPERM"


@pytest.mark.parametrize("limit", ["reads=1", "read-bytes=1KiB"])
def test_limits_of_the_tenant_apply(cluster, limit):
    tenants_path = cluster.directory / "tenants"
    tenants_path.write_text(f"limited {limit}\n")
    primary = cluster.start_primary(create_history="24h", tenants_file=tenants_path)
    client = primary.connect()
    cursor = client.write("TABLE.CREATE", "limited:a", "other:a")
    client.call("LOG.READ", cursor, "WAIT", 0)
    client.call_transaction(*(["ROW.PUT", table, "key", "v" * 100_000] for table in ("limited:a", "other:a")))

    def find_refusal():
        replies = client.call_pipelined([["LOG.READ", cursor, "PREFIX", "limited:"]] * 10)
        return next((reply for reply in replies if not isinstance(reply, list)), None)

    assert wait_until(find_refusal, "the limit is reached").text.startswith("UNAVAILABLE tenant ")
    for options in (["PREFIX", "other:"], []):
        with Client(primary.port) as other:
            assert len(other.call("LOG.READ", cursor, *options)[1]) == 1

"""What the string commands do beyond Redis's replies, which tests/clients/test_valkey_differential.py compares."""

import itertools
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import encode_command, get_error_code
from harness.process import run_program
from harness.router import spawn_router, start_router
from harness.security import format_user_line, wait_for_log
from harness.waiting import wait_until

MIB = 1 << 20


@pytest.fixture(params=["primary", "router"])
def server(request, cluster):
    primary = cluster.start_primary(write_timeout="60s")
    if request.param == "primary":
        return primary
    cluster.start_follower()
    cluster.start_follower()
    return start_router(cluster)


def set_keys(client, keys, value="value"):
    assert client.call("MSET", *(argument for key in keys for argument in (key, value))) == "OK"


def iterate_batches(clients, *options):
    """Sends each SCAN of an iteration to the next of `clients`."""
    cursor = 0
    for client in itertools.cycle(clients):
        cursor, keys = client.call("SCAN", cursor, *options)
        assert 0 <= int(cursor) < 2**53
        yield keys
        if cursor == b"0":
            return


@pytest.mark.sanitizer
def test_keys_are_the_rows_of_a_table_that_the_first_write_creates(server):
    client = server.connect()
    commands = [["GET", "k"], ["DEL", "k"], ["SET", "k", "v", "XX"], ["FLUSHDB"], ["DBSIZE"], ["SCAN", 0]]
    assert client.call_pipelined(commands) == [None, 0, None, "OK", 0, [b"0", []]]
    assert client.read_latest("TABLE.LIST") == []
    assert client.call_pipelined([["SET", "k", "zero"], ["SELECT", 3], ["INCR", "k"]]) == ["OK", "OK", 1]
    assert client.read("ROW.MGET", 2, "redis:0", "k", "redis:3", "k").result == [b"zero", b"1"]
    position, value, _, new_value = client.call_transaction(
        ["ROW.PUT", "redis:3", "k", 41], ["GET", "k"], ["TABLE.DROP", "redis:3"], ["INCR", "k"]
    )
    assert (value, new_value) == (b"41", 1)
    assert client.read("ROW.GET", "redis:3", "k").position == position
    conflict = client.call_transaction(["SET", "k", "lost"], ["ROW.CAS", "redis:0", "k", "ABSENT", "DEL"])
    assert re.fullmatch(r"CONFLICT position=\d+ .* row 'k' of table 'redis:0' .*", conflict.text)
    assert client.call("GET", "k") == b"1"


def test_times_to_live_count_down_on_every_node_without_writes(cluster):
    writer = cluster.start_primary().connect()
    clients = [writer, cluster.start_follower().connect(), start_router(cluster).connect()]
    assert writer.call("SET", "lasting", 1, "EX", 1000) == "OK"
    for client in clients:
        wait_until(lambda client=client: 0 < client.call("PTTL", "lasting") < 999_500, "PTTL counts down")
        assert 800 < client.call("TTL", "lasting") <= 999
    assert writer.call_transaction(["SET", "brief", 1], ["PEXPIRE", "brief", 50], ["INCR", "brief"]) == ["OK", 1, 2]
    wait_until(lambda: clients[1].call("GET", "brief") is None, "the key expires")
    for client in clients:
        commands = [["TTL", "brief"], ["DBSIZE"], ["SCAN", 0], ["EXISTS", "brief"]]
        assert client.call_pipelined(commands) == [-2, 1, [b"0", [b"lasting"]], 0]
    assert writer.call_pipelined([["INCR", "brief"], ["TTL", "brief"]]) == [1, -1]


def test_unsupported_commands_fail_and_abort_their_transaction(server):
    client = server.connect()
    for command in (["EVAL", "return 1", 0], ["HSET", "k", "f", "v"], ["WATCH", "k"], ["SET", bytes(5000), "v"]):
        client.expect_error("ERR", *command)
    for command in (["SCAN", 0], ["DBSIZE"], ["LPUSH", "k", "v"], ["GET", bytes(5000)]):
        replies = client.call_pipelined([["MULTI"], ["SET", "k", "v"], command, ["EXEC"]])
        assert list(map(get_error_code, replies)) == [None, None, "ERR", "EXECABORT"]
    client.read("SNAPSHOT.BEGIN")
    assert "snapshot" in client.expect_error("ERR", "GET", "k").text
    assert client.call_pipelined([["SNAPSHOT.END"], ["DBSIZE"]]) == ["OK", 0]


def test_large_values_and_many_keys(server):
    client, value = server.connect(), bytes(range(256)) * (MIB // 16)
    keys = [b"%06d" % index for index in range(20_000)]
    set_keys(client, keys, 1)
    assert client.call_pipelined([["SELECT", 1], ["SET", "k", value], ["STRLEN", "k"]]) == ["OK", "OK", 16 * MIB]
    assert "exceed" in client.call_transaction(["SET", "other", 1], *[["GET", "k"]] * 5).text
    assert client.call_pipelined([["GET", "k"], ["GETDEL", "k"], ["DBSIZE"]]) == [value, value, 0]
    assert client.call_pipelined([["SELECT", 0], ["MGET", *keys], ["KEYS", "*"]])[1:] == [[b"1"] * len(keys), keys]
    assert client.call_pipelined([["EXISTS", *keys], ["DEL", *keys, *keys], ["DBSIZE"]]) == [len(keys), len(keys), 0]


def test_concurrent_first_writes_create_one_table(cluster):
    primary = cluster.start_primary(write_timeout="60s")

    def fill_databases(index):
        client = primary.connect()
        for database in range(8):
            client.call("SELECT", database)
            set_keys(client, [f"{index}:{key}" for key in range(20_000 if index < 2 else 1)])

    with ThreadPoolExecutor() as pool:
        list(pool.map(fill_databases, range(4)))
    client = primary.connect()
    assert [client.read_latest("ROW.COUNT", f"redis:{database}") for database in range(8)] == [40_002] * 8


@pytest.mark.page_store
def test_plain_writes_read_no_old_row_and_increments_share_commits(cluster):
    primary = cluster.start_primary()
    keys = [f"{index:05}" for index in range(5000)]
    set_keys(client := primary.connect(), keys, bytes(500))
    primary.wait_for_checkpoint(client.read("TABLE.LIST").position)
    primary.kill()
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": "packs/"})
    client = cluster.start_primary().connect()
    assert client.call_pipelined([["SET", "02000", 0], ["MSET", "01000", 0, "04000", 0]]) == ["OK", "OK"]
    cluster.page_store.set_faults()

    request_count = client.get_info()["store_requests_total"]
    assert client.call_pipelined([["INCR", "counter"]] * 5000) == list(range(1, 5001))
    assert client.get_info()["store_requests_total"] - request_count < 1000


@pytest.mark.sanitizer
def test_scan_returns_every_lasting_key_on_any_node(cluster):
    writer = cluster.start_primary().connect()
    clients = [writer, cluster.start_follower().connect(), cluster.start_follower().connect()]
    keys = [b"a-long-common-prefix:session:%05d" % index for index in range(600)]
    set_keys(writer, keys)
    assert list(itertools.chain(*iterate_batches(clients, "COUNT", 7))) == keys
    batches = iterate_batches(clients, "MATCH", "a-long*:00[1-3]?5", "TYPE", "string")
    assert list(itertools.chain(*batches)) == keys[105:400:10]

    # Each step deletes what it has returned, and every tenth also the key that its cursor stands for.
    returned_keys, deleted_keys = set(), set()
    for step, batch in enumerate(iterate_batches(clients, "COUNT", 9)):
        returned_keys |= set(batch)
        successor = keys[keys.index(batch[-1]) + 1 :][:1] if step % 10 == 0 and batch[-1] in keys else []
        deleted_keys |= set(successor)
        writer.call_transaction(["DEL", *batch[step % 2 :], *successor, "missing"], ["SET", f"0:{step}", 1])
    assert deleted_keys
    assert returned_keys >= set(keys) - deleted_keys


def test_scan_continues_on_another_node_after_its_next_key_is_deleted(cluster):
    writer = cluster.start_primary(checkpoint_interval="1h").connect()
    keys = [b"key%02d" % index for index in range(30)]
    set_keys(writer, keys)
    batches = iterate_batches([writer, cluster.start_follower().connect()], "COUNT", 2)
    for index in range(0, len(keys), 3):
        assert next(batches) == keys[index : index + 2]
        assert writer.call("DEL", keys[index + 2]) == 1


def test_each_connection_of_a_router_keeps_its_database_when_a_follower_fails(cluster):
    cluster.start_primary()
    followers = [cluster.start_follower(), cluster.start_follower()]
    router = start_router(cluster)
    clients = [router.connect() for _ in range(16)]
    for database, client in enumerate(clients):
        assert client.call_pipelined([["SELECT", database], ["SET", "k", database]]) == ["OK", "OK"]
    for follower in followers:
        follower.pause()
        for client in clients:
            client.send("GET", "k")
        follower.kill()
        assert [int(client.receive()) for client in clients] == list(range(16))
    clients[0].expect_error("ERR", "STRING.CALL", 1, 0, "GET", "k")


def test_users_have_their_own_keys_and_rights(secure):
    secure.set_rights("shop1", "write=shop1:* strings=shop1:cache")
    secure.set_rights("shop2", "write=shop2:* strings=shop2:cache")
    secure.user_lines["viewer"] = format_user_line("viewer", "read=shop1:* strings=shop1:cache")
    secure.write_users_file()
    primary = secure.start_primary()
    router = spawn_router(secure.cluster, [primary.address], **secure.get_node_options() | {"users_file": False})
    wait_until(lambda: secure.connect(router.port, "admin"), "the router accepts a login")
    for port in (primary.port, router.port):
        first, second, viewer = (secure.connect(port, user) for user in ("shop1", "shop2", "viewer"))
        assert [first.call("SET", "k", port), second.call("FLUSHDB"), second.call("GET", "k")] == ["OK", "OK", None]
        assert int(viewer.call("GET", "k")) == int(first.read("ROW.GET", "shop1:cache:0", "k").result) == port
        assert viewer.call_transaction(["EXISTS", "k"]) == [1]
        viewer.expect_error("NOPERM", "GETDEL", "k")
        assert first.call_pipelined([["MULTI"], ["DEL", "k"]]) == ["OK", "QUEUED"]
        rights = secure.user_lines["shop1"]
        reload_count = primary.read_log().count("reloaded the users")
        secure.set_rights("shop1", "read=shop1:* strings=shop1:cache")
        wait_for_log(primary, "reloaded the users", reload_count + 1)
        first.expect_error("EXECABORT", "EXEC")
        secure.user_lines["shop1"] = rights
        secure.write_users_file()
        wait_for_log(primary, "reloaded the users", reload_count + 2)


def test_tenant_limits_apply(cluster):
    path = cluster.directory / "tenants"
    path.write_text("redis read-bytes=1 stored-bytes=1KiB\n")
    primary = cluster.start_primary(tenants_file=path)
    client = primary.connect()
    assert client.call("SET", "k", bytes(range(256)) * 40) == "OK"
    assert list(map(get_error_code, client.call_pipelined([["GET", "k"]] * 3))) == [None, "UNAVAILABLE", "UNAVAILABLE"]
    wait_until(lambda: "stored-bytes" in str(client.call("INCR", "counter")), "the tenant is at its limit")
    client.expect_error("UNAVAILABLE", "SETNX", "other", 1)
    assert client.call("DEL", "k") == 1


def test_redis_tools(server):
    result = run_program("redis-benchmark", "-p", server.port, "-t", "set,get,incr,mset", "-n", 500, "-q")
    assert (result.returncode, result.stderr) == (0, "")
    assert result.stdout.count("requests per second") == 4
    client = server.connect()
    assert client.call("GET", "counter:__rand_int__") == b"500"
    set_keys(client, keys := [f"user:{index:03}" for index in range(250)])
    assert run_program("redis-cli", "-p", server.port, "--scan", "--pattern", "user:*").stdout.split() == keys

    arguments = ["stdbuf", "-oL", "redis-cli", "-p", str(server.port), "--stat"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        lines = [process.stdout.readline() for _ in range(3)]
        process.kill()
    match = re.fullmatch(r"\d+ +[\d.]+[BKMG] +[1-9]\d* +0 +(\d+) \(\+0\) +[1-9]\d* *\n", lines[2])
    assert match, lines
    assert int(match[1]) >= 2000


def test_next_command_uses_the_new_string_table(secure):
    secure.set_rights("shop1", "write=shop1:* strings=shop1:old")
    primary = secure.start_primary()
    writer, reader, waiting_reader = (secure.connect(primary.port, "shop1") for _ in range(3))
    assert writer.call("SET", "session", "ended") == "OK"
    position = writer.write("TABLE.CREATE", "shop1:orders")
    waiting_read = ["ROW.GET", "shop1:orders", "key", "AFTER", position + 1, "WAIT", 60_000]
    waiting_reader.socket.sendall(encode_command(waiting_read) + encode_command(["GET", "session"]))

    secure.set_rights("shop1", "write=shop1:* strings=shop1:new")
    wait_for_log(primary, "reloaded the users")
    assert reader.call("GET", "session") is None
    assert writer.call("SET", "cart", "kettle") == "OK"
    assert writer.call("GET", "cart") == b"kettle"
    waiting_reader.receive()
    assert waiting_reader.receive() is None

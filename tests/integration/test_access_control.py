import signal
from contextlib import closing

import pytest
import redis

from harness.client import LATEST, WAIT, Client, get_error_code
from harness.cluster import Cluster, format_options
from harness.ports import LOOPBACK
from harness.process import SECRET_KEY, run_program
from harness.security import DEFAULT_USERS, SecureCluster, format_user_line, get_password, wait_for_log
from harness.store import BUCKET
from harness.waiting import wait_until

pytestmark = pytest.mark.sanitizer

# Every way to name a table. OWN is writable for shop1, and TABLE is the one under test.
OWN, TABLE = "shop1:orders", "<table>"
READS = [
    ["ROW.GET", TABLE, "key"],
    ["row.get", TABLE, "key", "AFTER", 0],
    ["ROW.SCAN", TABLE],
    ["ROW.COUNT", TABLE],
    ["ROW.TTL", TABLE, "key"],
    ["ROW.SCAN", TABLE, "LIMIT", 0],
    ["ROW.MGET", 1, TABLE, "key"],
    ["ROW.MGET", 2, OWN, "key", TABLE, "key"],
    ["ROW.MGET", "02", TABLE, "key", OWN, "key", "LATEST"],
    ["ROW.MGET", 41, *[OWN, "key"] * 40, TABLE, "key"],
]
WRITES = [
    ["ROW.PUT", TABLE, "key", "changed"],
    ["ROW.DEL", TABLE, "key"],
    ["ROW.INCRBY", TABLE, "count", 1],
    ["ROW.PUTEX", TABLE, 1, "key", "changed"],
    ["ROW.EXPIRE", TABLE, "key", 0],
    ["ROW.CAS", TABLE, "key", "EXPECT", "value", "PUT", "changed"],
    ["ROW.CAS", TABLE, "key", "ABSENT", "DEL"],
    ["TABLE.CREATE", TABLE],
    ["TABLE.CREATE", "shop1:new", TABLE],
    ["TABLE.DROP", TABLE],
    ["TABLE.DROP", OWN, TABLE],
    ["TABLE.TRUNCATE", TABLE],
    ["TABLE.RENAME", TABLE, "shop1:new"],
    ["TABLE.RENAME", OWN, TABLE],
]
STRING_COMMANDS = [
    *([name] for name in ("DBSIZE", "FLUSHDB")),
    *([name, 0] for name in ("GET", "MGET", "EXISTS", "STRLEN", "TYPE", "SCAN", "KEYS", "TTL", "PTTL")),
    *([name, "key"] for name in ("GETDEL", "DEL", "UNLINK", "INCR", "DECR", "GETEX", "PERSIST")),
    *([name, "key", 1] for name in ("SET", "SETNX", "GETSET", "MSET", "INCRBY", "DECRBY")),
    *([name, "key", 1] for name in ("EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT")),
    *([name, "key", 1, "value"] for name in ("SETEX", "PSETEX")),
    ["STRING.CALL", 1, 0, "GET", "key"],
    ["STRING.CALL", 1, 0, "SET", "key", 1],
]
PRIVILEGED_COMMANDS = [
    ["PROMOTE"],
    ["PURGE", "CACHE", 0],
    ["REPLICATE"],
    ["LINK", 0, 0, 0],
    ["IDENTIFY"],
    ["IDENTIFY", 0],
    ["IMPORT.BEGIN"],
    ["IMPORT.RENEW", 1],
    ["IMPORT.COMMIT", 1, "tables"],
    ["IMPORT.ABORT", 1],
    ["EXPORT.BEGIN"],
    ["EXPORT.RENEW", 1],
    ["EXPORT.END", 1],
]
SESSION_COMMAND_NAMES = {"TABLE.LIST", "INFO", "SLOWLOG", "SNAPSHOT.BEGIN", "SNAPSHOT.END", "MULTI", "EXEC", "DISCARD"}
CONNECTION_COMMAND_NAMES = {"PING", "ECHO", "HELLO", "AUTH", "SELECT", "CLIENT", "COMMAND", "CONFIG", "QUIT"}
TABLES = ["a", "catalog:prices", "shop1", "shop10:orders", "shop1:items", OWN, "shop1;", "shop2:orders"]


def substitute_table(command, table):
    return [table if argument == TABLE else argument for argument in command]


@pytest.fixture(scope="module")
def shared(binary, tmp_path_factory):
    """A primary and a follower with TABLES, which no test changes."""
    with (
        closing(Cluster(binary, tmp_path_factory.mktemp("secure"))) as cluster,
        closing(SecureCluster(cluster)) as secure,
    ):
        admin = secure.connect(secure.start_primary().port, "admin")
        admin.write("TABLE.CREATE", *TABLES)
        admin.call_transaction(*(["ROW.PUT", table, "key", "value"] for table in TABLES))
        secure.start_follower()
        yield secure


@pytest.fixture(params=[0, 1], ids=["primary", "follower"])
def port(request, shared):
    return shared.cluster.nodes[request.param].port


def test_every_command_has_a_refusal_test(shared, port):
    tested_names = {command[0].upper() for command in READS + WRITES + STRING_COMMANDS + PRIVILEGED_COMMANDS}
    tested_names |= SESSION_COMMAND_NAMES | CONNECTION_COMMAND_NAMES | {"ROLE", "TOPOLOGY", "LOG.WAIT"}
    tested_names |= {"LOG.READ"}  # In test_change_feed.py.
    tested_names |= {"SENTINEL", "SUBSCRIBE", "PSUBSCRIBE", "UNSUBSCRIBE", "PUNSUBSCRIBE"}  # In test_topology.py.
    assert {name.decode().upper() for name in shared.connect(port, "admin").call("COMMAND", "LIST")} == tested_names


def test_string_commands_need_a_right_to_their_table(shared, port):
    client = shared.connect(port, "shop1")
    for command in STRING_COMMANDS:
        assert "'redis:" in client.expect_error("NOPERM", *command).text
        replies = client.call_pipelined([["MULTI"], command, ["EXEC"]])
        assert list(map(get_error_code, replies)) == [None, "NOPERM", "EXECABORT"]


def test_any_user_may_wait_for_the_store(shared, port):
    """The reply is only a position, which every read also shows."""
    assert shared.connect(port, "shop1").call("LOG.WAIT", 1, *WAIT) >= 1


def test_every_command_requires_authentication(shared, port):
    client = shared.connect(port)
    for name, arity, *_ in shared.connect(port, "admin").call("COMMAND"):
        if name not in (b"auth", b"quit", b"string.call"):
            client.expect_error("NOAUTH", name, *["1"] * (abs(arity) - 1))
    client.expect_error("NOAUTH", "STRING.CALL", 0, 0, "GET", "key")
    client.expect_error("NOAUTH", "HELLO", 3)
    assert client.call("QUIT") == "OK"


def test_wrong_credentials_get_one_reply_whether_or_not_the_user_exists(shared, port):
    client = shared.connect(port)
    attempts = [
        ["AUTH", "shop1", "wrong"],
        ["AUTH", "shop1", get_password("shop2")],
        ["AUTH", "shop1", get_password("shop1") + "x"],
        ["AUTH", "shop1", ""],
        ["AUTH", "SHOP1", get_password("shop1")],
        ["AUTH", "unknown", "wrong"],
        ["AUTH", "default", "wrong"],
        ["AUTH", get_password("shop1")],
        ["HELLO", 3, "AUTH", "shop1", "wrong"],
    ]
    assert len({client.expect_error("WRONGPASS", *attempt).text for attempt in attempts}) == 1
    client.expect_error("NOAUTH", "PING")
    assert client.call("HELLO", 3, "AUTH", "shop1", get_password("shop1"), "SETNAME", "till")[b"proto"] == 3
    assert client.call("CLIENT", "GETNAME") == b"till"
    client.expect_error("WRONGPASS", "AUTH", "admin", "wrong")
    client.expect_error("NOPERM", "ROW.GET", "a", "key")
    assert client.read_latest("ROW.GET", OWN, "key") == b"value"


def test_pipelined_requests_run_as_the_user_of_the_preceding_auth(shared, port):
    gets = [["ROW.GET", table, "key", *LATEST] for table in (OWN, "shop2:orders")]
    logins = [["AUTH", user, get_password(user)] for user in ("shop1", "shop2")]
    replies = shared.connect(port).call_pipelined([*gets, logins[0], *gets, logins[1], *gets])
    assert list(map(get_error_code, replies)) == ["NOAUTH", "NOAUTH", None, None, "NOPERM", None, "NOPERM", None]


def test_another_merchants_table_is_refused_like_a_missing_one(shared, port):
    client = shared.connect(port, "shop1")
    for command in READS + WRITES:
        replies = {
            client.expect_error("NOPERM", *substitute_table(command, table)).text.replace(f"'{table}'", "")
            for table in ["shop2:orders", "shop2:missing", "shop1", "shop10:orders", "shop1;", "SHOP1:orders"]
        }
        assert len(replies) == 1
    for command in WRITES:
        client.expect_error("NOPERM", *substitute_table(command, "catalog:prices"))
        transaction = [["MULTI"], ["ROW.DEL", OWN, "key"], substitute_table(command, "shop2:orders"), ["EXEC"]]
        assert list(map(get_error_code, client.call_pipelined(transaction))) == [None, None, "NOPERM", "EXECABORT"]
    client.read("SNAPSHOT.BEGIN", *LATEST)
    for command in READS:
        client.read(*substitute_table(command, "catalog:prices"))
        client.expect_error("NOPERM", *substitute_table(command, "shop2:orders"))

    admin = shared.connect(port, "admin")
    assert admin.read_latest("TABLE.LIST") == [table.encode() for table in TABLES]
    assert all(admin.read_latest("ROW.SCAN", table) == [b"key", b"value"] for table in TABLES)


def test_table_list_behaves_as_if_other_tables_did_not_exist(shared, port):
    client = shared.connect(port, "shop1")
    visible = ["catalog:prices", "shop1:items", OWN]
    for start in ["", "b", "shop1:j", "shop2", *TABLES]:
        for prefix in ["", "a", "shop", "shop1", "shop1:o", "shop2:"]:
            expected = [table.encode() for table in visible if table >= start and table.startswith(prefix)]
            for limit in (1, 2, 100):
                options = ["FROM", start, "PREFIX", prefix, "LIMIT", limit, *WAIT]
                assert client.read("TABLE.LIST", *options).result == expected[:limit]
    assert shared.connect(port, "node").read_latest("TABLE.LIST") == []


def test_privileged_commands_need_their_own_rights(shared, port):
    client = shared.connect(port, "shop1")
    for command in PRIVILEGED_COMMANDS:
        client.expect_error("NOPERM", *command)
    shared.connect(port, "admin").expect_error("NOPERM", "REPLICATE")
    shared.connect(port, "node").expect_error("NOPERM", "PROMOTE")
    assert shared.connect(port, "node").call("REPLICATE") == "OK"


def test_info_shows_no_counts_without_the_monitor_right(shared, port):
    client = shared.connect(port, "shop1")
    public_fields = "fstore_version role state warm primary_address applied_position checkpoint_id staleness_ms"
    public_fields += " warm_percent history_window_ms"
    public_fields += " redis_version redis_mode loading cluster_enabled ready tenant_separator_byte tenant_depth"
    if client.get_info()["role"] == "follower":
        public_fields += " master_host master_port master_link_status"
    assert set(client.get_info()) == {*public_fields.split(), "primary_id", "database_id"}
    assert b"table_count" not in client.call("INFO", "everything") + client.call("INFO", "snapshot")
    assert shared.connect(port, "admin").get_info()["table_count"] == len(TABLES)


def test_stock_clients_connect_with_tls_and_a_password(shared, port):
    password = get_password("shop1")
    options = {"ssl": True, "ssl_ca_certs": shared.authority.path, "ssl_check_hostname": True, "username": "shop1"}
    with closing(redis.Redis(LOOPBACK, port, password=password, **options)) as client:
        assert client.execute_command("ROW.GET", OWN, "key", *LATEST)[2] == b"value"
        with pytest.raises(redis.exceptions.NoPermissionError):
            client.execute_command("ROW.GET", "shop2:orders", "key")
    with pytest.raises(redis.RedisError, match="invalid username"):
        redis.Redis(LOOPBACK, port, password="wrong", **options).ping()

    command = ["env", f"REDISCLI_AUTH={password}", "redis-cli", "--tls", "--cacert", shared.authority.path, "-p", port]
    for protocol in ("-2", "-3"):
        result = run_program(*command, protocol, "--user", "shop1", "ROW.GET", OWN, "key", *LATEST)
        assert result.stdout.split()[2] == "value"


def test_no_secret_is_logged_or_reported(shared, port):
    client = shared.connect(port)
    password = get_password("shop1")
    replies = [client.call(*command) for command in [["AUTH", password, "shop1"], ["HELLO", 3, password]]]
    texts = [str(replies), str(shared.connect(port, "admin").call("INFO", "everything"))]
    texts += [node.read_log() + " ".join(node.arguments) for node in shared.cluster.nodes]
    for secret in [*map(get_password, DEFAULT_USERS), "$scrypt$", "PRIVATE KEY", SECRET_KEY]:
        assert not any(secret in text for text in texts)


def test_users_file_is_reloaded_and_applies_to_open_connections(secure):
    primary = secure.start_primary()
    admin, shop1, shop2, queued, waiting = (
        secure.connect(primary.port, user) for user in ["admin", "shop1", "shop2", "shop1", "shop1"]
    )
    position = admin.write("TABLE.CREATE", OWN, "catalog:prices")
    assert queued.call_pipelined([["MULTI"], ["ROW.PUT", OWN, "key", "value"]]) == ["OK", "QUEUED"]
    waiting.send("ROW.SCAN", "catalog:prices", "AFTER", position + 1, *WAIT)

    del secure.user_lines["shop2"]
    secure.user_lines["shop3"] = format_user_line("shop3", "write=shop3:*")
    secure.set_rights("shop1", "read=shop1:*")
    wait_for_log(primary, "reloaded the users")
    admin.write("ROW.PUT", "catalog:prices", "key", "written after the revocation")
    assert get_error_code(waiting.receive()) == "NOPERM"
    queued.expect_error("EXECABORT", "EXEC")
    shop1.expect_error("NOPERM", "ROW.PUT", OWN, "key", "value")
    assert shop1.read_latest("ROW.SCAN", OWN) == []
    shop2.expect_error("NOAUTH", "TABLE.LIST")
    shop2.expect_error("WRONGPASS", "AUTH", "shop2", get_password("shop2"))
    wait_for_log(primary, "AUTH failed for an unknown user")
    secure.connect(primary.port, "shop3").write("TABLE.CREATE", "shop3:orders")

    secure.user_lines["shop1"] = format_user_line("shop1", "read=shop1:*", "new password")
    secure.write_users_file()
    wait_for_log(primary, "reloaded the users", 2)
    shop1.expect_error("NOAUTH", "PING")
    shop1.expect_error("WRONGPASS", "AUTH", "shop1", get_password("shop1"))
    assert shop1.call("AUTH", "shop1", "new password") == "OK"


def test_invalid_users_file_keeps_the_previous_users(secure):
    primary = secure.start_primary()
    client = secure.connect(primary.port, "shop1")
    for error_count, text in enumerate(["shop1 plain-password write=*\n", "", None], start=1):
        secure.users_path.unlink() if text is None else secure.users_path.write_text(text)
        wait_for_log(primary, "keeping the previous users", error_count)
        assert client.call("PING") == secure.connect(primary.port, "shop2").call("PING") == "PONG"
    assert "line 1" in primary.read_log()
    assert "plain-password" not in primary.read_log()
    primary.send_signal(signal.SIGHUP)
    wait_for_log(primary, "reloaded the certificate")


def test_user_command_edits_the_file_of_a_running_node(secure):
    primary = secure.start_primary()

    def run_user_command(*arguments, **options):
        return run_program(secure.cluster.binary, "user", *arguments, "--users-file", secure.users_path, **options)

    def wait_for_login(*credentials):
        client = secure.connect(primary.port)
        wait_until(lambda: client.call("AUTH", *credentials) == "OK", "the node has the new entry")
        return client

    generated = run_user_command("set", "shop3", "--generate-password", "--rights", "write=shop3:*").stdout.strip()
    wait_for_login("shop3", generated).write("TABLE.CREATE", "shop3:orders")
    assert run_user_command("set", "default", "--rights", "read=*", standard_input="two wörds\r\n").returncode == 0
    client = wait_for_login("two wörds")
    assert run_user_command("set", "default", "--keep-password", "--rights", "read=*,monitor").returncode == 0
    wait_until(lambda: "table_count" in client.get_info(), "the connection has the new right")
    assert run_user_command("delete", "shop2").returncode == 0
    listing = run_user_command("list").stdout.splitlines()
    assert listing[2:] == ["shop1 write=shop1:* read=catalog:*", "shop3 write=shop3:*", "default read=* monitor"]

    text = secure.users_path.read_text()
    assert generated not in text
    for arguments, cause in [
        (["set", "shop4", "--rights", "read=*"], "standard input"),
        (["set", "shop4", "--generate-password"], "--rights"),
        (["set", "shop4", "--generate-password", "--rights", "read=shop4:"], "must end in '*'"),
        (["set", "two words", "--generate-password", "--rights", "read=*"], "user name"),
        (["set", "shop4", "--keep-password", "--rights", "read=*"], "no user 'shop4'"),
        (["delete", "shop2"], "no user 'shop2'"),
    ]:
        result = run_user_command(*arguments)
        assert (result.returncode, result.stdout) == (1, "")
        assert cause in result.stderr
    assert secure.users_path.read_text() == text


def test_user_command_refuses_to_delete_the_last_user(cluster):
    users_path = cluster.directory / "users"

    def run_user_command(*arguments):
        return run_program(cluster.binary, "user", *arguments, "--users-file", users_path)

    for name in ("first", "last"):
        assert run_user_command("set", name, "--generate-password", "--rights", "read=*").returncode == 0
    assert run_user_command("delete", "first").returncode == 0
    expected_text = users_path.read_text()
    result = run_user_command("delete", "last")
    assert result.returncode == 1
    assert "the last user of --users-file" in result.stderr
    assert users_path.read_text() == expected_text


def test_users_file_permits_any_address_and_overrides_allow_anonymous(secure):
    secure.cluster.start_store()
    port = secure.cluster.reserve_ports()
    addresses = {"listen": f"0.0.0.0:{port}", "advertise": f"{LOOPBACK}:{port}", "users_file": secure.users_path}
    for allows_anonymous in (False, True):
        node = secure.cluster.spawn_node("primary", allow_anonymous=allows_anonymous, **addresses)
        with wait_until(lambda: Client(port), "the node listens") as client:
            client.expect_error("NOAUTH", "REPLICATE")
        assert "unencrypted" in node.read_log()
        assert node.stop() == 0


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"users_file": "/nonexistent"}, "No such file"),
        ({"users_file": "/dev/null"}, "has no user"),
        ({"users_file": "/dev/zero"}, "64 MiB"),
        ({"users_file": ""}, "empty"),
        ({"tls_cert": "/dev/null"}, "--tls-cert"),
        ({"tls_key": "/dev/null"}, "--tls-key"),
        ({"tls_key": False}, "--tls-key"),
        ({"tls_ca": "/dev/null"}, "--tls-ca"),
        ({"password_file": False}, "FSTORE_PASSWORD"),
        ({"password_file": "misplaced-password"}, "--password-file"),
        ({"store": f"https://key:misplaced-password@{LOOPBACK}/bucket"}, "AWS_SECRET_ACCESS_KEY"),
    ],
)
def test_node_does_not_start_with_unusable_security_options(secure, options, cause):
    cluster = secure.cluster
    addresses = {
        "store": f"http://{LOOPBACK}:{cluster.store_port}/b",
        "listen": f"{LOOPBACK}:{cluster.reserve_ports()}",
    }
    result = run_program(cluster.binary, "follower", *format_options(addresses | secure.get_node_options() | options))
    assert result.returncode != 0
    assert cause in result.stderr
    assert "misplaced-password" not in result.stderr


def assert_no_store_details(secure, reply):
    for detail in (str(secure.cluster.store_port), BUCKET, "packs/", "/root"):
        assert detail not in reply.text


@pytest.mark.page_store
@pytest.mark.parametrize("fault", [{"fault": "status", "status": 404, "code": "NoSuchKey"}, {"fault": "corrupt_body"}])
def test_unavailable_names_the_store_only_with_the_monitor_right(secure, fault):
    primary = secure.start_primary()
    admin = secure.connect(primary.port, "admin")
    admin.write("TABLE.CREATE", OWN)
    secure.wait_for_info(primary, checkpoint_position=admin.write("ROW.PUT", OWN, "key", "value"))
    secure.cluster.page_store.set_faults(fault | {"methods": ["GET"], "key_contains": "/packs/"})
    primary.restart()
    secure.wait_for_info(primary, state="serving", role="primary")

    client, admin = (secure.connect(primary.port, user) for user in ("shop1", "admin"))
    write = ["ROW.CAS", OWN, "key", "ABSENT", "DEL"]
    for command in (write, ["ROW.GET", OWN, "key"], ["ROW.SCAN", OWN], ["ROW.MGET", 1, OWN, "key"]):
        assert_no_store_details(secure, client.expect_error("UNAVAILABLE", *command))
    assert "packs/" in admin.expect_error("UNAVAILABLE", "ROW.GET", OWN, "key").text
    assert "packs/" in admin.get_info()["last_store_error"]


@pytest.mark.parametrize("command", ["primary", "follower"])
def test_loading_names_the_store_only_with_the_monitor_right(secure, command):
    node = secure.spawn_node(command)  # The store is not running.
    secure.wait_for_info(node, store_failing=1)
    client, admin = (secure.connect(node.port, user) for user in ("shop1", "admin"))
    read = ["ROW.GET", OWN, "key", "WAIT", 0]
    for request in (["ROW.PUT", OWN, "key", "value"], read):
        assert_no_store_details(secure, client.expect_error("LOADING", *request))
    assert str(secure.cluster.store_port) in admin.expect_error("LOADING", *read).text

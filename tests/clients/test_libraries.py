"""Runs stock client libraries, with the settings of docs/clients.md, through the router and through Sentinel."""

import json
import os
import select
import shutil
import socket
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

from harness.client import LATEST, ErrorReply, encode_command
from harness.ports import LOOPBACK
from harness.requirements import require_program
from harness.router import start_router
from harness.store import format_store_url
from harness.waiting import TIMEOUT_S, wait_until

DIRECTORY = Path(__file__).parent
INCREMENT = ["ROW.INCRBY", "counters", "visits", 1]


class Driver:
    """A program that executes requests with one library. Its arguments are `router` or `sentinel`, and ports.

    Each line of its input is a JSON array of commands, which form a transaction if there are several. It answers with
    a line that has `{"reply": ...}` or `{"error": ...}`.
    """

    def __init__(self, arguments, log_path):
        with log_path.open("w") as log:
            self._popen = subprocess.Popen(
                list(map(str, arguments)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )

    def close(self):
        self._popen.kill()
        self._popen.communicate()

    def send(self, *commands):
        self.send_unconverted(*(list(map(str, command)) for command in commands))

    def send_unconverted(self, *commands):
        print(json.dumps(commands), file=self._popen.stdin, flush=True)

    def receive(self):
        assert select.select([self._popen.stdout], [], [], TIMEOUT_S)[0], f"no response within {TIMEOUT_S} s"
        response = json.loads(self._popen.stdout.readline())
        return ErrorReply(response["error"]) if "error" in response else response["reply"]

    def call(self, *commands):
        self.send(*commands)
        return self.receive()

    def wait_for_success(self, command):
        return wait_until(lambda: isinstance(reply := self.call(command), list) and reply, f"{command} succeeds")


@pytest.fixture(scope="module", params=["redis_py", "ioredis", "node_redis", "go_redis", "phpredis"])
def driver_command(request, tmp_path_factory):
    name, directory = f"{request.param}_driver", tmp_path_factory.mktemp(request.param)
    if request.param == "redis_py":
        return [sys.executable, DIRECTORY / f"{name}.py"]
    if request.param == "phpredis":
        require_program("php")
        return ["php", DIRECTORY / f"{name}.php"]
    if request.param == "go_redis":
        require_program("go")
        environment = os.environ | {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "CGO_ENABLED": "0"}
        subprocess.run(["go", "build", DIRECTORY / f"{name}.go"], cwd=directory, env=environment, check=True)
        return [directory / name]
    require_program("npm")
    shutil.copytree(DIRECTORY / "node", directory, ignore=shutil.ignore_patterns("node_modules"), dirs_exist_ok=True)
    subprocess.run(["npm", "ci", "--prefer-offline", "--no-audit"], cwd=directory, check=True)
    return ["node", directory / f"{name}.js"]


def check_reads_and_transactions(driver):
    def buy_kettle(order):
        return driver.call(
            ["ROW.INCRBY", "stock", "kettle", -1, "MIN", 0], ["ROW.CAS", "orders", order, "ABSENT", "PUT", "placed"]
        )

    position, same_position = driver.call(
        ["TABLE.CREATE", "stock", "orders", "counters"], ["ROW.PUT", "stock", "kettle", 2]
    )
    assert position == same_position
    for order, remaining_count in [(1001, 1), (1001, None), (1002, 0), (1003, None)]:
        reply = buy_kettle(order)
        if remaining_count is None:
            assert (reply.code, reply.position >= position) == ("CONFLICT", True)
        else:
            assert reply[0] == [reply[1], remaining_count]
            assert reply[1] > position
            position = reply[1]
    read_position, _, rows = driver.call(["ROW.SCAN", "orders", "AFTER", position, "WAIT", 10_000])
    assert (read_position >= position, rows) == (True, ["1001", "placed", "1002", "placed"])
    value, missing_value = driver.call(["ROW.MGET", 2, "stock", "kettle", "stock", "teapot", *LATEST])[2]
    assert (value, missing_value in (None, False)) == ("0", True)
    assert driver.call(["ROW.GET", "missing", "key", *LATEST]).code == "NOTABLE"


def interrupt_increment(driver, cluster, server):
    """Closes the driver's connection to `server` after the primary has received the write."""
    primary = cluster.nodes[0]
    write_count = primary.get_info()["writes_total"]
    cluster.store.pause()
    driver.send(INCREMENT)
    primary.wait_for_info(writes_total=write_count + 1)
    assert server.connect().call("CLIENT", "KILL", "USER", "default") > 0
    cluster.store.resume()
    return driver.receive()


@pytest.mark.parametrize("mode", ["router", "sentinel"])
def test_library_follows_the_primary_and_repeats_no_write(cluster, driver_command, mode):
    first = cluster.start_primary(failover_timeout="3s")
    second = cluster.start_follower(promotable=True, failover_timeout="3s")
    server = start_router(cluster) if mode == "router" else first
    arguments = [*driver_command, mode, server.port, *([second.port] if mode == "sentinel" else [])]
    with closing(Driver(arguments, cluster.directory / "driver.log")) as driver:
        check_reads_and_transactions(driver)

        assert isinstance(interrupt_increment(driver, cluster, server), ErrorReply)
        assert driver.wait_for_success(INCREMENT)[1] == 2

        # The connections to the old primary stay open.
        assert second.connect().call("PROMOTE") == "OK"
        first.wait_for_info(primary_address=second.address)
        assert driver.wait_for_success(INCREMENT)[1] == 3

        second.kill()
        assert driver.wait_for_success(INCREMENT)[1] == 4
        assert driver.wait_for_success(["ROW.GET", "counters", "visits", "LATEST"])[2] == "4"


def start_driver(cluster, driver_command, mode, *servers):
    driver = Driver([*driver_command, mode, *(server.port for server in servers)], cluster.directory / "driver.log")
    cluster.add_cleanup(driver.close)
    return driver


def start_nodes(cluster, **primary_options):
    first = cluster.start_primary(failover_timeout="3s", **primary_options)
    second = cluster.start_follower(promotable=True, failover_timeout="3s")
    first.connect().write("TABLE.CREATE", "counters")
    first.wait_for_info(connected_followers=1)
    return first, second


def parametrize_settings(library_defect):
    # Not strict: the system's packages decide the library's version, and a timeout can hide most of these defects.
    defaults = pytest.param("defaults", marks=pytest.mark.xfail(reason=library_defect, strict=False))
    return pytest.mark.parametrize("settings", ["documented", defaults], indirect=True)


@pytest.fixture
def settings(request, monkeypatch):
    if request.param == "defaults":
        monkeypatch.setenv("USE_LIBRARY_DEFAULTS", "1")


@parametrize_settings("node-redis omits a command that it cannot encode")
@pytest.mark.parametrize("driver_command", ["node_redis"], indirect=True)
def test_transaction_with_a_number_argument_commits_all_commands(cluster, driver_command, settings):
    client = cluster.start_primary().connect()
    client.write("TABLE.CREATE", "counters")
    driver = start_driver(cluster, driver_command, "router", start_router(cluster))
    driver.send_unconverted(INCREMENT, ["ROW.PUT", "counters", "orders", "1"])
    driver.receive()
    wait_until(lambda: client.read_latest("ROW.GET", "counters", "orders"), "the transaction commits")
    assert client.read_latest("ROW.GET", "counters", "visits") == b"1"


@parametrize_settings("ioredis sends an unanswered write again")
@pytest.mark.parametrize("driver_command", ["ioredis"], indirect=True)
def test_write_with_a_lost_reply_commits_once(cluster, driver_command, settings):
    cluster.start_primary().connect().write("TABLE.CREATE", "counters")
    router = start_router(cluster)
    driver = start_driver(cluster, driver_command, "router", router)
    assert driver.wait_for_success(INCREMENT)[1] == 1
    interrupt_increment(driver, cluster, router)
    assert driver.wait_for_success(INCREMENT)[1] == 3


@parametrize_settings("go-redis 5 reuses a connection whose pipeline has timed out after an error reply")
@pytest.mark.parametrize("driver_command", ["go_redis"], indirect=True)
def test_read_after_a_pipeline_timeout_returns_its_own_row(cluster, driver_command, settings):
    primary = cluster.start_primary()
    position = primary.connect().call_transaction(["TABLE.CREATE", "users"], ["ROW.PUT", "users", "a", 1, "b", 2])[0]
    driver = start_driver(cluster, driver_command, "router", start_router(cluster))
    late_read = ["ROW.GET", "users", "a", "AFTER", position + 1000, "WAIT", 60_000]
    assert driver.call(["PIPELINE"], ["ROW.GET", "missing", "a"], late_read).code == "NOTABLE"
    primary.connect().call_pipelined([["ROW.PUT", "users", "c", 3]] * 1000)
    assert driver.wait_for_success(["ROW.GET", "users", "b"])[2] == "2"


@parametrize_settings("go-redis 5 accepts an integer without its line end")
@pytest.mark.parametrize("mode", ["router", "sentinel"])
@pytest.mark.parametrize("driver_command", ["go_redis"], indirect=True)
def test_disconnection_inside_an_integer_is_an_error(cluster, driver_command, mode, settings):
    port = cluster.reserve_ports()
    count_reply = b"*3\r\n:7\r\n:0\r\n:1234\r\n"
    count_replies = [count_reply, count_reply[:-4]]

    def serve_connection(connection):
        with connection, suppress(OSError):
            while count_replies and (request := connection.recv(65536).upper()):
                if b"ROW.COUNT" in request:
                    connection.sendall(count_replies.pop(0))
                elif b"SENTINEL" in request:
                    connection.sendall(encode_command([LOOPBACK, port] if b"GET-MASTER" in request else []))

    def accept_connections():
        with listener, suppress(OSError):
            while True:
                threading.Thread(target=serve_connection, args=[listener.accept()[0]], daemon=True).start()

    listener = socket.create_server((LOOPBACK, port))
    cluster.add_cleanup(lambda: listener.shutdown(socket.SHUT_RDWR))
    threading.Thread(target=accept_connections, daemon=True).start()
    with closing(Driver([*driver_command, mode, port], cluster.directory / "driver.log")) as driver:
        assert driver.call(["ROW.COUNT", "orders"]) == [7, 0, 1234]
        assert isinstance(driver.call(["ROW.COUNT", "orders"]), ErrorReply)


@parametrize_settings("go-redis 5 closes only idle connections after a switchover")
@pytest.mark.parametrize("driver_command", ["go_redis"], indirect=True)
def test_connection_that_is_busy_during_a_switchover_is_replaced(cluster, driver_command, settings):
    first, second = start_nodes(cluster)
    driver = start_driver(cluster, driver_command, "sentinel", first, second)
    position = driver.wait_for_success(INCREMENT)[0]
    driver.send(["ROW.GET", "counters", "visits", "AFTER", position + 1000, "WAIT", 3000])
    assert second.connect().call("PROMOTE") == "OK"
    driver.receive()
    first.wait_for_info(primary_address=second.address)
    assert any(isinstance(driver.call(INCREMENT), list) for _ in range(10))


@parametrize_settings("node-redis does not ask for the primary again")
@pytest.mark.parametrize("driver_command", ["node_redis"], indirect=True)
def test_idle_client_leaves_a_primary_that_restarts_as_a_follower(cluster, driver_command, settings):
    first, second = start_nodes(cluster)
    driver = start_driver(cluster, driver_command, "sentinel", first, second)
    driver.wait_for_success(INCREMENT)
    first.kill()
    second.wait_until_primary()
    first.restart()
    first.wait_for_info(primary_address=second.address)
    time.sleep(3)  # The library reconnects to the former primary within this time.
    assert driver.wait_for_success(INCREMENT)[1] == 2


@pytest.mark.parametrize("driver_command", ["redis_py", "ioredis", "node_redis"], indirect=True)
def test_discovery_skips_a_paused_sentinel(cluster, driver_command):
    first, second = start_nodes(cluster)
    first.pause()
    second.wait_until_primary()
    assert start_driver(cluster, driver_command, "sentinel", first, second).wait_for_success(INCREMENT)[1] == 1


@pytest.mark.parametrize("driver_command", ["node_redis"], indirect=True)
def test_library_continues_after_the_first_sentinel_has_lost_power(cluster, driver_command):
    first, second = start_nodes(cluster)
    driver = start_driver(cluster, driver_command, "sentinel", first, second)
    driver.wait_for_success(INCREMENT)
    first.kill()
    with ExitStack() as sockets:
        # With a full accept queue, the kernel drops each SYN.
        sockets.enter_context(socket.create_server((LOOPBACK, first.port), backlog=0))
        for connection in (sockets.enter_context(socket.socket()) for _ in range(3)):
            connection.setblocking(False)
            connection.connect_ex((LOOPBACK, first.port))
        second.wait_until_primary()
        end_time = time.monotonic() + 12  # Two scans of the sentinels.
        while time.monotonic() < end_time:
            driver.wait_for_success(INCREMENT)


# Not strict: the system's packages decide the library's version.
@pytest.mark.xfail(reason="the library has no timeout for a sentinel", strict=False)
@pytest.mark.parametrize("settings", ["defaults"], indirect=True)
@pytest.mark.parametrize("driver_command", ["ioredis", "node_redis"], indirect=True)
def test_discovery_with_default_settings_skips_a_paused_sentinel(cluster, driver_command, settings):
    test_discovery_skips_a_paused_sentinel(cluster, driver_command)


def test_library_leaves_a_replaced_primary_that_has_lost_the_store(cluster, driver_command):
    cluster.start_store()
    store_proxy = cluster.start_proxy(cluster.store_port)
    first, second = start_nodes(cluster, store=format_store_url(store_proxy.port))
    driver = start_driver(cluster, driver_command, "sentinel", first, second)
    driver.wait_for_success(INCREMENT)
    store_proxy.block()
    assert second.connect().call("PROMOTE") == "OK"
    sentinel = first.connect()
    wait_until(lambda: sentinel.call("SENTINEL", "MASTERS") == [], "the replaced primary names no primary")
    assert driver.wait_for_success(INCREMENT)[1] == 2


@pytest.mark.parametrize("driver_command", ["ioredis"], indirect=True)
def test_reconnection_does_not_end_a_snapshot_silently(cluster, driver_command):
    cluster.start_primary().connect().write("TABLE.CREATE", "t")
    router = start_router(cluster)
    driver = start_driver(cluster, driver_command, "router", router)
    client_id = driver.call(["CLIENT", "ID"])
    position = driver.call(["SNAPSHOT.BEGIN"])[0]
    read = ["ROW.GET", "t", "key"]
    assert driver.call(read).code == "ERR"
    assert driver.call([*read, "SNAPSHOT", position])[0] == position
    assert router.connect().call("CLIENT", "KILL", "ID", client_id) == 1
    driver.wait_for_success(read)
    assert driver.call([*read, "SNAPSHOT", position]).code == "EXPIRED"

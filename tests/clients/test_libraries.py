"""Runs stock client libraries, with the settings of docs/clients.md, through the router and through Sentinel."""

import json
import os
import select
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from harness.client import LATEST, ErrorReply
from harness.requirements import require_program
from harness.router import start_router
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
        print(json.dumps([list(map(str, command)) for command in commands]), file=self._popen.stdin, flush=True)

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

import shutil
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import pytest

import fstore
from harness.ports import LOOPBACK, format_address, is_listening
from harness.process import Process, run_program
from harness.requirements import require_program
from harness.router import start_router
from harness.store import format_store_url
from harness.transfer import run_successfully
from harness.waiting import TIMEOUT_S, wait_until

DIRECTORY = Path(__file__).parent


@pytest.fixture(autouse=True)
def _require_php():
    require_program("php")


class Browser:
    def __init__(self, cookie=""):
        self.cookie = cookie

    def send_request(self, method, port):
        with closing(HTTPConnection(LOOPBACK, port, TIMEOUT_S)) as connection:
            connection.request(method, "/", headers={"Cookie": self.cookie})
            response = connection.getresponse()
            self.cookie = response.headers["Set-Cookie"].partition(";")[0]
            return response.read().decode().splitlines()


def start_server(cluster, port, arguments, environment):
    cluster.own_process(Process(arguments, cluster.directory / f"server-{port}.log", environment))
    wait_until(lambda: is_listening(port), f"{arguments[0]} listens")
    return port


def start_shop(cluster, database):
    port = cluster.reserve_ports()
    arguments = ["php", "-S", format_address(port), DIRECTORY.parents[1] / "examples/php/shop.php"]
    return start_server(cluster, port, arguments, {"SHOP_DATABASE": database.address})


def test_example_needs_no_store_request_and_never_goes_backward(cluster):
    writer = cluster.start_primary(use_proxies=True).connect()
    writer.call_transaction(["TABLE.CREATE", "kiosk:stock", "kiosk:orders"], ["ROW.PUT", "kiosk:stock", "kettle", 1])
    follower = cluster.start_follower(use_proxies=True)
    follower.wait_for_checkpoint(writer.get_info()["applied_position"])
    assert follower.connect().read_latest("ROW.GET", "kiosk:stock", "kettle") == b"1"
    primary_shop, follower_shop = (start_shop(cluster, node) for node in cluster.nodes)
    proxies = [follower.store_proxy, cluster.nodes[0].peer_proxy]
    for proxy in proxies:
        proxy.block()

    buyer, late_buyer = Browser(), Browser()
    for _ in range(2):  # Without a cookie, and with one.
        assert buyer.send_request("GET", follower_shop) == ["1 in stock"]
    follower.connect().expect_error("STALE", "ROW.GET", "kiosk:stock", "kettle", "WAIT", 100)
    assert buyer.send_request("POST", primary_shop) == ["sold", "0 in stock"]
    assert late_buyer.send_request("POST", primary_shop) == ["sold out", "0 in stock"]
    assert buyer.send_request("GET", follower_shop) == ["the database is unavailable"]

    for proxy in proxies:
        proxy.heal()
    follower.connect().read_latest("TABLE.LIST")
    assert buyer.send_request("GET", follower_shop) == ["0 in stock"]
    assert writer.read_latest("ROW.COUNT", "kiosk:orders") == 1

    visitor = Browser("position=999999999")
    assert visitor.send_request("GET", start_shop(cluster, start_router(cluster))) == ["0 in stock"]
    assert visitor.cookie == buyer.cookie


def test_position_that_a_copy_lacks_is_dropped_by_the_example_and_raised_in_python(cluster):
    writer = cluster.start_primary().connect()
    writer.call_transaction(["TABLE.CREATE", "kiosk:stock"], ["ROW.PUT", "kiosk:stock", "kettle", 5])
    copy_url = format_store_url(cluster.store_port) + "-copy"
    run_successfully(cluster, "copy", to=copy_url)
    lost_position = writer.write("ROW.PUT", "kiosk:stock", "kettle", 4)
    restored = cluster.start_primary(store=copy_url)
    assert Browser(f"position={lost_position}").send_request("GET", start_shop(cluster, restored)) == ["5 in stock"]
    with fstore.Client([restored.address]) as client, pytest.raises(fstore.DivergedError):
        client.create_session(str(lost_position)).get("kiosk:stock", "kettle")


def test_session_discards_a_reply_that_arrives_after_its_timeout(cluster):
    primary = cluster.start_primary()
    primary.connect().call_transaction(["TABLE.CREATE", "table"], ["ROW.PUT", "table", "late", 1, "next", 2])
    result = run_program("php", DIRECTORY / "phpredis_timeout.php", primary.port)
    assert (result.stdout, result.stderr) == ("timeout\n2\n", "")


def test_failed_exec_has_the_same_outcome_as_on_redis(cluster, tmp_path):
    """With phpredis 5.3.7, that is a read timeout."""

    def get_outcome(port, *commands):
        result = run_program("php", DIRECTORY / "phpredis_exec.php", port, *commands)
        assert (result.returncode, result.stderr) == (0, "")
        return result.stdout.replace(str(port), "PORT")

    # Debian's package redis-server has only this link, and a service.
    require_program("redis-check-rdb")
    (tmp_path / "redis-server").symlink_to(shutil.which("redis-check-rdb"))
    port = cluster.reserve_ports()
    start_server(cluster, port, [tmp_path / "redis-server", "--bind", LOOPBACK, "--port", port, "--dir", tmp_path], {})
    redis_outcome = get_outcome(port, "SET key value", "CONFIG SET min-replicas-to-write 1")

    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "table")
    assert get_outcome(primary.port, "ROW.CAS table key ABSENT PUT new", "ROW.PUT table key old") == redis_outcome

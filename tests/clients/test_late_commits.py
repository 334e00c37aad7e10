"""The recipes, the examples and the clients stay right when an indeterminate attempt reaches the primary late."""

import runpy
from concurrent.futures import ThreadPoolExecutor

import pytest

import fstore
from harness.markdown import load_recipe
from harness.php import run_with_session
from harness.ports import format_address
from harness.waiting import TIMEOUT_S, wait_until

WRITE_TIMEOUT_S = 3


class DelayedShop:
    """`client` reaches the primary through a proxy that can hold one transaction. `other` reaches it directly."""

    def __init__(self, cluster):
        self.primary = cluster.start_primary()
        self.proxy = cluster.start_proxy(self.primary.port)
        timeouts = {"read_timeout": TIMEOUT_S, "retry_timeout": TIMEOUT_S}
        self.client = fstore.Client(format_address(self.proxy.port), write_timeout=WRITE_TIMEOUT_S, **timeouts)
        other_client = fstore.Client(self.primary.address, write_timeout=TIMEOUT_S, **timeouts)
        cluster.add_cleanup(self.client.close)
        cluster.add_cleanup(other_client.close)
        self.other = other_client.create_session()
        names = ["stock", "orders", "users", "users_by_email"]
        self.other.create_tables(*(f"acme:{name}" for name in names))
        self.other.put("acme:stock", "kettle", "1")
        self.proxy.hold_request(b"EXEC")

    def sell_last_item_during(self, function, *arguments):
        """Returns the result of `function`. The item is in stock again afterwards."""
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(function, *arguments)
            wait_until(lambda: self.proxy.is_holding_request, "the first attempt is held")
            self.other.increment("acme:stock", "kettle", -1, minimum=0)
        self.other.increment("acme:stock", "kettle", 1)
        return result.result()

    def deliver_attempt(self):
        write_count = self.primary.get_info()["writes_total"]
        self.proxy.heal()
        wait_until(lambda: self.primary.get_info()["writes_total"] > write_count, "the primary gets the attempt")
        self.other.put("acme:stock", "teapot", "1")


@pytest.fixture
def shop(cluster):
    return DelayedShop(cluster)


def test_refused_checkout_stays_refused(shop):
    check_out = load_recipe("check_out", session=shop.client.create_session())["check_out"]
    assert shop.sell_last_item_during(check_out, "order-1", "kettle", 1) is False
    shop.deliver_attempt()
    assert shop.other.get("acme:stock", "kettle") == b"1"
    assert check_out("order-1", "kettle", 1) is False
    assert check_out("order-2", "kettle", 1) is True


def test_refused_order_of_the_shop_example_stays_refused(shop, pytestconfig):
    example = runpy.run_path(pytestconfig.rootpath / "examples/shop/shop.py")["Shop"](shop.client, "acme")
    token = shop.sell_last_item_during(example.place_order, shop.other.token, "anna", "kettle")
    assert example.list_orders(token, "anna") == []
    shop.deliver_attempt()
    assert example.count_items()["kettle"] == (1, 0)


def test_deleted_user_stays_deleted(shop):
    recipe = load_recipe("save_user", session=shop.client.create_session(shop.other.token))
    recipe["save_user"]("7", '{"email": "anna@example.com"}')
    recipe["save_user"]("7", None)
    shop.deliver_attempt()
    recipe["session"] = shop.other
    assert (shop.other.get("acme:users", "7"), recipe["find_users"]("anna@example.com")) == (None, [])


def test_python_client_sends_the_attempt_once(shop):
    session = shop.client.create_session(shop.other.token)
    with pytest.raises(fstore.IndeterminateError):
        session.increment("acme:stock", "kettle", 10)
    assert session.increment("acme:stock", "kettle", 100) == 101
    shop.deliver_attempt()
    assert session.get("acme:stock", "kettle", latest=True) == b"111"


def test_php_session_sends_the_attempt_once(shop):
    program = f"""
        $redis->setOption(Redis::OPT_READ_TIMEOUT, {WRITE_TIMEOUT_S});
        tryTransaction($session, ['ROW.INCRBY', 'acme:stock', 'kettle', 10], ['ROW.PUT', 'acme:orders', '1', 'x']);
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 60);
        echo $session->executeTransaction(['ROW.INCRBY', 'acme:stock', 'kettle', 100])[0][1];
    """
    assert run_with_session(shop.proxy.port, program) == ["failed", "101"]
    shop.deliver_attempt()
    assert shop.other.get_many([("acme:stock", "kettle"), ("acme:orders", "1")]) == [b"111", b"x"]

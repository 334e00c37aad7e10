import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection
from http.cookies import SimpleCookie
from pathlib import Path

import pytest

import fstore
from harness.php import run_with_session
from harness.ports import LOOPBACK, format_address, is_listening
from harness.process import Process, run_program
from harness.requirements import require_program
from harness.router import start_router
from harness.store import format_store_url
from harness.transfer import run_successfully, start_command
from harness.waiting import TIMEOUT_S, wait_until

DIRECTORY = Path(__file__).parent
DIVERGENCE_NOTICE = "the shop was restored from a backup that lacks recent changes"


@pytest.fixture(autouse=True)
def _require_php():
    require_program("php")


class Browser:
    def __init__(self, **cookies):
        self.cookies = cookies

    def fetch_response(self, method, port):
        with closing(HTTPConnection(LOOPBACK, port, TIMEOUT_S)) as connection:
            cookies = "; ".join(f"{name}={value}" for name, value in self.cookies.items())
            connection.request(method, "/", headers={"Cookie": cookies})
            response = connection.getresponse()
            return response.headers.get_all("Set-Cookie"), response.read().decode().splitlines()

    def store_cookies(self, headers):
        for header in headers:
            [(name, cookie)] = SimpleCookie(header).items()
            self.cookies[name] = cookie.value
            if cookie["max-age"] == "0":
                del self.cookies[name]

    def send_request(self, method, port):
        cookie_headers, lines = self.fetch_response(method, port)
        self.store_cookies(cookie_headers)
        return lines


def answer_connection_check(connection):
    _, encoded_nonce = connection.recv(1000).split(b"ECHO\r\n")
    connection.sendall(encoded_nonce)


def receive_read(connection):
    answer_connection_check(connection)
    return connection.recv(1000)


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

    visitor, router_shop = Browser(position=999999999), start_shop(cluster, start_router(cluster))
    assert visitor.send_request("GET", router_shop) == [DIVERGENCE_NOTICE]
    assert visitor.send_request("GET", router_shop) == ["0 in stock"]
    assert visitor.cookies == buyer.cookies


def test_late_response_does_not_lower_the_position_of_a_browser(cluster):
    writer = cluster.start_primary().connect()
    writer.call_transaction(["TABLE.CREATE", "kiosk:stock", "kiosk:orders"], ["ROW.PUT", "kiosk:stock", "kettle", 1])
    shop, browser = start_shop(cluster, cluster.nodes[0]), Browser()
    late_cookie_headers, _ = browser.fetch_response("GET", shop)
    assert browser.send_request("POST", shop) == ["sold", "0 in stock"]
    browser.store_cookies(late_cookie_headers)
    position = str(writer.get_info()["applied_position"])
    assert position in browser.cookies.values()
    browser.send_request("GET", shop)
    assert list(browser.cookies.values()) == [position]


@pytest.mark.parametrize("error_handler", ["null", "fn ($level, $message) => throw new ErrorException($message)"])
def test_transaction_with_an_invalid_command_commits_nothing(cluster, error_handler):
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "table")
    program = f"""
        set_error_handler({error_handler});
        foreach ([['ROW.PUT', 'table', 'key', null], ['ROW.CAS', 'table', 'key', 'EXPECT', false, 'DEL'], [], [1],
                  ['ROW.PUT', 'table', 'key', 'name' => 'value'], ['ROW.PUT', 'table']] as $command) {{
            tryTransaction($session, ['ROW.PUT', 'table', 'partial', 1], $command);
        }}
        tryTransaction($session, ['ROW.PUT', 'table', 'next', 1]);
    """
    assert run_with_session(primary.port, program) == ["failed"] * 6 + ["committed"]
    assert primary.connect().read_latest("ROW.SCAN", "table", "KEYSONLY") == [b"next"]


@pytest.mark.parametrize("fault", ["disconnection", "pause"])
def test_transaction_without_a_reply_takes_at_most_one_read_timeout(cluster, fault):
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "table")
    router = start_router(cluster)
    cluster.store.pause()
    # One timeout for each command would exceed that of run_program().
    program = """
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 5);
        tryTransaction($session, ...array_fill(0, 30, ['ROW.INCRBY', 'table', 'count', 1]));
    """
    with ThreadPoolExecutor(1) as executor:
        output = executor.submit(run_with_session, router.port, program)
        primary.wait_for_info(writes_total=2)
        router.pause() if fault == "pause" else router.connect().call("CLIENT", "KILL", "USER", "default")
        assert output.result() == ["failed"]


@pytest.mark.parametrize(
    ("exec_reply", "echo_reply", "expected_output"),
    [
        (b"*2\r\n*2\r\n:12\r\n:5\r\n:12\r\n", None, "[[12,5],12] 12"),
        (b"*2\r\n:12\r\n*2\r\n:12\r\n:5\r\n", b"-NOAUTH the password has changed\r\n", "[12,[12,5]] 12"),
        (b"*2\r\n:12\r\n*2\r\n:12\r\n:5", None, "COMMITTED 12"),
        (b"*2\r\n:12\r\n:1", None, "COMMITTED 12"),
    ],
)
def test_committed_transaction_is_not_reported_as_failed(cluster, exec_reply, echo_reply, expected_output):
    program = """
        try {
            echo json_encode($session->executeTransaction(['ROW.DEL', 'table', 'a'], ['ROW.DEL', 'table', 'b']));
        } catch (RedisException $error) {
            echo strtok($error->getMessage(), ' ');
        }
        echo " $session->position";
    """
    port = cluster.reserve_ports()
    with ThreadPoolExecutor(1) as executor:
        with socket.create_server((LOOPBACK, port)) as listener:
            output = executor.submit(run_with_session, port, program)
            connection, _ = listener.accept()
        with connection:
            connection.settimeout(TIMEOUT_S)
            answer_connection_check(connection)
            for reply in filter(None, [b"+OK\r\n", b"+QUEUED\r\n", b"+QUEUED\r\n", exec_reply, echo_reply]):
                connection.recv(1000)
                connection.sendall(reply)
        assert output.result() == expected_output.split()


@pytest.mark.parametrize("exec_reply", [b"*1\r\n:1234", b"-CONFLICT position=1234", b"*"])
def test_truncated_position_is_not_adopted(cluster, exec_reply):
    program = """
        try {
            $session->executeTransaction(['ROW.DEL', 'table', 'a']);
        } catch (RedisException $error) {
            echo preg_match('/^COMMITTED position=/', $error->getMessage()), " $session->position ";
        }
        $redis->connect('%s', %d);
        $session->executeRead('ROW.GET', 'table', 'a');
        echo $session->position;
    """
    port = cluster.reserve_ports()
    with ThreadPoolExecutor(1) as executor, socket.create_server((LOOPBACK, port)) as listener:
        listener.settimeout(TIMEOUT_S)
        output = executor.submit(run_with_session, port, program % (LOOPBACK, port))
        with listener.accept()[0] as connection:
            answer_connection_check(connection)
            for reply in [b"+OK\r\n", b"+QUEUED\r\n", exec_reply]:
                connection.recv(1000)
                connection.sendall(reply)
        with listener.accept()[0] as connection:
            request = receive_read(connection)
            connection.sendall(b"*3\r\n:123456\r\n:1\r\n$-1\r\n")
        assert output.result() == ["0", "0", "123456"]
    assert (b"BARRIER" in request) == exec_reply.startswith(b"*1")


def read_interrupted_reply(cluster, reply_start, interrupt):
    """Returns the output of a read from a mock that sends `reply_start`, calls `interrupt` and disconnects."""
    program = """
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 1);
        try {
            echo json_encode($session->executeRead('ROW.GET', 'table', 'key'));
        } catch (RedisException) {
            echo 'failed';
        }
    """
    port = cluster.reserve_ports()
    with ThreadPoolExecutor(1) as executor:
        with socket.create_server((LOOPBACK, port)) as listener:
            output = executor.submit(run_with_session, port, program)
            connection, _ = listener.accept()
        with connection:
            connection.settimeout(10)
            receive_read(connection)
            connection.sendall(b"*3\r\n:1\r\n:1\r\n" + reply_start)
            interrupt(connection)
        return output.result()


def test_integer_that_a_disconnection_truncates_is_not_returned(cluster):
    assert read_interrupted_reply(cluster, b":12", lambda _: None) == ["failed"]


def test_integer_that_a_timeout_interrupts_is_not_returned(cluster):
    def finish_reply_late(connection):
        time.sleep(1.5)
        with suppress(ConnectionError):
            connection.sendall(b"34\r\n")

    assert read_interrupted_reply(cluster, b":12", finish_reply_late) == ["failed"]


@pytest.mark.parametrize(
    ("reply_start", "reply_end", "silence_s"),
    [
        (b"*2\r\n$10\r\n01234", b"56789\r\n$3\r\nabc\r\n", 2.5),
        (b"$1", b"0\r\n0123456789\r\n", 1.5),
        (b"$-", b"1\r\n", 1.5),
        (b"*1", b"0\r\n" + b"$1\r\na\r\n" * 10, 1.5),
    ],
    ids=["value", "value_length", "nil", "array_length"],
)
def test_reply_that_a_timeout_interrupts_is_not_returned(cluster, reply_start, reply_end, silence_s):
    def finish_reply_late(connection):
        time.sleep(silence_s)
        with suppress(ConnectionError):
            connection.sendall(reply_end)
            connection.recv(1)

    assert read_interrupted_reply(cluster, reply_start, finish_reply_late) == ["failed"]


@pytest.mark.parametrize(
    ("reply_start", "reply_end", "expected_code"),
    [(b"*1", b"\r\n:7\r\n", "COMMITTED"), (b"-NOTABLE position=7 no table 'shop", b":orders'\r\n", "NOTABLE")],
    ids=["commit", "error"],
)
def test_timeout_inside_the_reply_of_exec_closes_the_connection(cluster, reply_start, reply_end, expected_code):
    program = """
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 1);
        try {
            $session->executeTransaction(['ROW.PUT', 'shop:orders', 'key', 1]);
        } catch (RedisException $error) {
            echo strtok($error->getMessage(), ' '), ' ';
        }
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 10);
        echo $session->executeRead('ROW.GET', 'table', 'key');
    """
    port = cluster.reserve_ports()
    with ThreadPoolExecutor(1) as executor, socket.create_server((LOOPBACK, port)) as listener:
        listener.settimeout(TIMEOUT_S)
        output = executor.submit(run_with_session, port, program)
        with listener.accept()[0] as connection:
            answer_connection_check(connection)
            for reply in [b"+OK\r\n", b"+QUEUED\r\n", reply_start]:
                connection.recv(1000)
                connection.sendall(reply)
            time.sleep(1.5)
            with suppress(ConnectionError):
                connection.sendall(reply_end)
                assert connection.recv(1000) == b""
        with listener.accept()[0] as connection:
            request = receive_read(connection)
            connection.sendall(b"*3\r\n:7\r\n:1\r\n$5\r\nvalue\r\n")
        assert output.result() == [expected_code, "value"]
    assert (b"BARRIER" in request) == (expected_code == "COMMITTED")


@pytest.mark.parametrize("reply_start", [b"$12\r", b"$12\r\n"])
def test_read_does_not_reconnect_inside_its_reply(cluster, reply_start):
    program = """
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 1);
        try {
            $session->executeRead('ROW.GET', 'table', 'key');
        } catch (RedisException) {
            echo 'failed';
        }
    """
    port = cluster.reserve_ports()
    with ThreadPoolExecutor(1) as executor, socket.create_server((LOOPBACK, port)) as listener:
        output = executor.submit(run_with_session, port, program)
        with listener.accept()[0] as connection:
            receive_read(connection)
            connection.sendall(b"*3\r\n:1\r\n:1\r\n" + reply_start)
        assert output.result(20) == ["failed"]


# Not strict: the system's packages decide the library's version.
@pytest.mark.xfail(reason="phpredis 5.3.7 ignores its read timeout inside a value", raises=TimeoutError)
def test_read_times_out_inside_a_value(cluster):
    assert read_interrupted_reply(cluster, b"$4000\r\n" + bytes(3000), lambda each: each.recv(1)) == ["failed"]


def test_position_that_a_copy_lacks_is_reported_by_the_example_and_raised_in_python(cluster):
    writer = cluster.start_primary().connect()
    writer.call_transaction(["TABLE.CREATE", "kiosk:stock", "kiosk:orders"], ["ROW.PUT", "kiosk:stock", "kettle", 5])
    copy_url = format_store_url(cluster.store_port) + "-copy"
    run_successfully(cluster, "copy", to=copy_url)
    lost_position = writer.write("ROW.PUT", "kiosk:stock", "kettle", 4)
    restored = cluster.start_primary(store=copy_url)
    shop = start_shop(cluster, restored)
    for method in ["GET", "POST"]:
        browser = Browser(position=lost_position)
        assert browser.send_request(method, shop) == [DIVERGENCE_NOTICE]
        assert browser.send_request("GET", shop) == ["5 in stock"]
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


def test_read_replaces_a_connection_that_was_closed_while_idle(cluster):
    primary = cluster.start_primary()
    primary.connect().call_transaction(["TABLE.CREATE", "table"], ["ROW.PUT", "table", "key", "value"])
    for server in [primary, start_router(cluster)]:
        program = f"""
            $id = $redis->rawCommand('CLIENT', 'ID');
            $other = new Redis();
            $other->connect('{LOOPBACK}', {server.port});
            echo $other->rawCommand('CLIENT', 'KILL', 'ID', $id), ' ';
            usleep(500000);
            echo $session->executeRead('ROW.GET', 'table', 'key', 'LATEST');
        """
        assert run_with_session(server.port, program) == ["1", "value"]


@pytest.mark.parametrize("first_command", ["'ROW.PUT', 't', 'other', 1", "'TABLE.CREATE', 't'"])
def test_read_after_two_late_replies_returns_its_own_row(cluster, first_command):
    primary = cluster.start_primary()
    primary.connect().call_transaction(["TABLE.CREATE", "t"], ["ROW.PUT", "t", "a", "value-a", "b", "value-b"])
    program = f"""
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 0.01);
        foreach ([[{first_command}], ['ROW.GET', 't', 'a']] as $command) {{
            try {{
                $redis->rawCommand(...$command);
            }} catch (RedisException) {{
            }}
        }}
        exec('kill -CONT {primary.popen.pid}');
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 60);
        for ($index = 0; $index < 2; ++$index) {{
            try {{
                echo $session->executeRead('ROW.GET', 't', 'b'), ' ';
            }} catch (RedisException $error) {{
                echo str_contains($error->getMessage(), 'late reply') ? 'late ' : 'other ';
            }}
        }}
    """
    primary.pause()
    assert run_with_session(primary.port, program) == ["late", "value-b"]


@pytest.mark.parametrize("command", ["'INCRBY', 'revenue', 4200", "'SET', 'cart', 'empty'"])
def test_string_commands_report_no_position(cluster, command):
    primary = cluster.start_primary()
    position = primary.connect().write("TABLE.CREATE", "orders")
    program = f"""
        tryTransaction($session, [{command}], ['ROW.PUT', 'orders', '1', 'kettle'], [{command}]);
        echo $session->position, "\\n";
        tryTransaction($session, [{command}]);
        echo $session->executeRead('ROW.GET', 'orders', '1'), " $session->position";
    """
    expected_words = ["committed", str(position + 1), "committed", "kettle", str(position + 2)]
    assert run_with_session(primary.port, program) == expected_words


def test_lagging_standby_reports_no_divergence(cluster):
    client = cluster.start_primary().connect()
    client.write("TABLE.CREATE", "orders")
    standby_url = format_store_url(cluster.store_port) + "-standby"
    copier = start_command(cluster, "copy", follow=True, to=standby_url)
    wait_until(lambda: "the standby is current" in copier.read_log(), "the standby is current")
    follower = cluster.start_follower(store=standby_url)
    copier.kill()
    program = f"""
        $session->position = {client.write("ROW.PUT", "orders", "1", "paid")};
        try {{
            $session->executeRead('ROW.GET', 'orders', '1');
        }} catch (RedisException $error) {{
            echo $error->getMessage();
        }}
    """
    assert run_with_session(follower.port, program)[0] == "BEHIND"


def test_connection_keeps_its_database_after_an_error(cluster):
    primary = cluster.start_primary()
    assert primary.connect().call("SET", "cart", "of-database-0") == "OK"
    program = """
        $redis->select(2);
        $redis->set('cart', 'of-database-2');
        tryTransaction($session, ['ROW.PUT', 'missing-arguments']);
        echo $redis->get('cart');
    """
    assert run_with_session(primary.port, program) == ["failed", "of-database-2"]


def test_connection_is_unusable_if_its_database_cannot_be_selected_again(cluster):
    primary = cluster.start_primary()
    assert primary.connect().call("SET", "cart", "of-database-0") == "OK"
    program = f"""
        $redis->select(2);
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 1);
        exec('kill -STOP {primary.popen.pid}; sleep 0.5');
        tryTransaction($session, ['SET', 'cart', 'of-database-2']);
        exec('kill -CONT {primary.popen.pid}');
        try {{
            echo $redis->get('cart');
        }} catch (RedisException) {{
            echo 'disconnected';
        }}
    """
    assert run_with_session(primary.port, program) == ["failed", "disconnected"]

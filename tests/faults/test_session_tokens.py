"""A session learns that its write is lost, whatever its next request is."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import fstore
from fstore.node import Connection
from harness.client import get_error_code
from harness.php import run_with_session
from harness.ports import format_address
from harness.router import start_router
from harness.waiting import TIMEOUT_S, wait_until

TIMEOUTS = {"read_timeout": TIMEOUT_S, "write_timeout": TIMEOUT_S, "retry_timeout": TIMEOUT_S}

pytestmark = pytest.mark.page_store


def lose_next_write(cluster, primary, write):
    primary.store_proxy.reject_requests("PUT", status=503)
    result = write()
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    primary.store_proxy.heal()
    cluster.accept_loss_of_log()
    primary.restart()
    primary.wait_until_primary()
    return result


@pytest.fixture
def primary(cluster):
    node = cluster.start_primary(use_proxies=True, create_history="24h")
    if not cluster.log_nodes:
        cluster.enable_log_nodes()
    node.wait_for_checkpoint(node.connect().write("TABLE.CREATE", "orders"))
    return node


@pytest.mark.log_nodes
@pytest.mark.parametrize("is_routed", [False, True], ids=["direct", "routed"])
def test_transaction_checks_its_token(cluster, primary, is_routed):
    stored_token = primary.get_info()["applied_position"]
    lost_token = lose_next_write(cluster, primary, lambda: primary.connect().write("ROW.PUT", "orders", "1", "paid"))
    client = (start_router(cluster) if is_routed else primary).connect()

    def commit_after(token):
        return client.call_pipelined([["MULTI"], ["ROW.INCRBY", "orders", "n", 1], ["EXEC", "AFTER", token]])[-1]

    assert get_error_code(commit_after(lost_token)) == "DIVERGED"  # Before the first record of the term.
    [[position, value]] = commit_after(stored_token)
    assert value == 1
    assert [get_error_code(commit_after(token)) for token in (lost_token, position + 1)] == ["DIVERGED"] * 2
    assert commit_after(position) == [[position + 1, 2]]

    assert get_error_code(commit_after("soon")) == "ERR"
    assert get_error_code(client.call("EXEC")) == "EXECABORT"


@pytest.mark.log_nodes
@pytest.mark.parametrize("request_name", ["write", "feed"])
def test_open_python_session_learns_of_its_lost_write(cluster, primary, request_name):
    with fstore.Client(format_address(primary.peer_proxy.port), **TIMEOUTS) as client:
        session = client.create_session()
        lose_next_write(cluster, primary, lambda: session.put("orders", "1", "paid"))
        position = primary.connect().write("ROW.PUT", "orders", "2", "open")
        requests = {"write": lambda: session.put("orders", "3", "sent"), "feed": lambda: session.read_changes(position)}
        with pytest.raises(fstore.DivergedError):
            requests[request_name]()
        assert primary.connect().read_latest("ROW.GET", "orders", "3") is None


@pytest.mark.log_nodes
@pytest.mark.parametrize("bound", ["position", "max_staleness"])
def test_python_feed_of_an_isolated_follower_does_not_report_caught_up(cluster, bound):
    primary = cluster.start_primary(use_proxies=True, create_history="24h")
    follower = cluster.start_follower(use_proxies=True)
    writer = primary.connect()
    cursor = writer.write("TABLE.CREATE", "orders")
    follower.wait_for_checkpoint(cursor)
    primary.peer_proxy.block()
    follower.store_proxy.block()
    position = writer.write("ROW.PUT", "orders", "1", "paid")
    wait_until(lambda: follower.get_info()["staleness_ms"] > 1500, "the follower is stale")
    with fstore.Client(follower.address, read_timeout=TIMEOUT_S, retry_timeout=0) as client:
        session = (
            client.create_session(str(position)) if bound == "position" else client.create_session(max_staleness=1)
        )
        with pytest.raises(fstore.UnavailableError, match="BEHIND" if bound == "position" else "STALE"):
            session.read_changes(cursor)


def test_python_feed_checks_max_staleness_again_after_its_wait(cluster, monkeypatch):
    primary = cluster.start_primary(use_proxies=True, create_history="24h")
    follower = cluster.start_follower(use_proxies=True)
    writer = primary.connect()
    cursor = writer.write("TABLE.CREATE", "orders")
    follower.wait_for_checkpoint(cursor)
    execute = Connection.execute

    def partition_during_wait(connection, commands):
        reply = execute(connection, commands)
        if commands[0][0] == "LOG.READ":
            primary.peer_proxy.block()
            follower.store_proxy.block()
            writer.write("ROW.PUT", "orders", "1", "paid")
            wait_until(lambda: follower.get_info()["staleness_ms"] > 1500, "the follower is stale")
        return reply

    monkeypatch.setattr(Connection, "execute", partition_during_wait)
    with (
        fstore.Client(follower.address, read_timeout=TIMEOUT_S, retry_timeout=0) as client,
        pytest.raises(fstore.UnavailableError, match="STALE"),
    ):
        client.create_session(max_staleness=1).read_changes(cursor, wait=0.01)


@pytest.mark.log_nodes
@pytest.mark.parametrize("request_name", ["read", "snapshot", "feed"])
def test_python_session_does_not_inherit_a_lost_write_from_a_pooled_connection(cluster, primary, request_name):
    follower = cluster.start_follower()
    with fstore.Client([start_router(cluster).address], **TIMEOUTS) as client:
        victim = client.create_session()

        def write_and_read():
            victim.put("orders", "1", "paid")
            assert victim.get("orders", "1") == b"paid"

        lose_next_write(cluster, primary, write_and_read)
        position = primary.connect().write("ROW.PUT", "orders", "2", "open")
        follower.send_signal(signal.SIGKILL)  # It may have exited, since it has applied the lost write.
        follower.wait_for_exit()
        session = client.create_session(str(position), max_staleness=TIMEOUT_S)
        if request_name == "snapshot":
            with session.open_snapshot() as snapshot:
                assert snapshot.get("orders", "2") == b"open"
        elif request_name == "feed":
            assert session.read_changes(position, wait=0).records == []
        else:
            assert session.get("orders", "2") == b"open"
        with pytest.raises(fstore.DivergedError):
            victim.get("orders", "1")


@pytest.mark.log_nodes
def test_php_session_does_not_inherit_a_lost_write_from_a_persistent_connection(cluster, primary):
    follower = cluster.start_follower()
    router = start_router(cluster)
    lost_path, recovered_path = cluster.directory / "lost", cluster.directory / "recovered"
    program = f"""
        $position = $session->executeTransaction(['ROW.PUT', 'orders', '1', 'paid'])[0];
        touch('{lost_path}');
        while (!file_exists('{recovered_path}')) usleep(10000);
        echo (new Fstore\\Session($redis))->executeRead('ROW.GET', 'orders', '2', 'LATEST', 'WAIT', 30000), "\\n";
        try {{
            (new Fstore\\Session($redis, $position))->executeRead('ROW.GET', 'orders', '2');
        }} catch (RedisException $error) {{
            echo strtok($error->getMessage(), ' ');
        }}
    """
    with ThreadPoolExecutor() as executor:

        def start_program():
            future = executor.submit(run_with_session, router.port, program)
            wait_until(lost_path.exists, "the program has written")
            return future

        future = lose_next_write(cluster, primary, start_program)
        position = primary.connect().write("ROW.PUT", "orders", "2", "open")
        follower.send_signal(signal.SIGKILL)  # It may have exited, since it has applied the lost write.
        follower.wait_for_exit()
        wait_until(
            lambda: not get_error_code(router.connect().call("ROW.GET", "orders", "2", "AFTER", position)),
            "the router serves the new history",
        )
        recovered_path.touch()
        assert future.result() == ["open", "DIVERGED"]

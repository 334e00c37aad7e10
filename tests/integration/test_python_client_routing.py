"""The Python client's choice of nodes, while they lag, fail and change their roles."""

import itertools
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import fstore
from harness.ports import format_address
from harness.proxy import Direction
from harness.router import spawn_router
from harness.store import format_store_url
from harness.waiting import TIMEOUT_S, wait_until


def create_client(*addresses, **options):
    return fstore.Client(addresses, **({"retry_timeout": TIMEOUT_S, "write_timeout": TIMEOUT_S} | options))


def count_reads(nodes, read, read_count):
    """Returns how many of `read_count` calls of `read` each node has served."""
    previous_counts = [node.get_info()["reads_total"] for node in nodes]
    for _ in range(read_count):
        read()
    return [node.get_info()["reads_total"] - count for node, count in zip(nodes, previous_counts, strict=True)]


def test_reads_are_spread_over_the_followers_that_run(cluster):
    nodes = primary, first, second = cluster.start_primary(), cluster.start_follower(), cluster.start_follower()
    with create_client(*(node.address for node in nodes)) as client:
        session = client.create_session()
        session.create_tables("table")

        def has_shares(running_nodes, expected):
            counts = count_reads(running_nodes, lambda: session.get("table", "key"), 90)
            return [count >= 30 if count else None for count in counts] == expected

        wait_until(lambda: has_shares(nodes, [None, True, True]), "the followers share the reads")
        first.kill()
        second.kill()
        assert has_shares([primary], [True])
        first.restart()
        first.wait_until_serving()
        wait_until(lambda: has_shares([primary, first], [None, True]), "the restarted follower gets the reads")


def test_token_and_staleness_bound_avoid_a_follower_that_is_cut_off(cluster):
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(use_proxies=True)
    with create_client(primary.address) as writing_client:
        session = writing_client.create_session()
        session.create_tables("table")
        session.put("table", "key", "old")
        old_token = session.token
        follower.connect().read_latest("TABLE.LIST")
        primary.peer_proxy.block()
        follower.store_proxy.block()
        session.put("table", "key", "new")

    def read_with_new_client(token, nodes=(follower, primary), **options):
        with create_client(*(node.address for node in nodes), wait=0.05) as client:
            return client.create_session(token, **options).get("table", "key")

    assert read_with_new_client(old_token, [follower]) == b"old"
    assert read_with_new_client(session.token) == b"new"
    wait_until(lambda: follower.get_info()["staleness_ms"] > 1000, "the follower is stale")
    assert read_with_new_client(old_token, max_staleness=1) == b"new"


def test_paused_follower_delays_reads_but_fails_none(cluster):
    primary, follower = cluster.start_primary(), cluster.start_follower()
    with create_client(follower.address, primary.address, read_timeout=0.3) as client:
        session = client.create_session()
        session.create_tables("table")
        session.get("table", "key")
        follower.pause()
        session.put("table", "key", "value")
        assert all(session.get("table", "key") == b"value" for _ in range(200))


def test_node_with_an_overdue_reply_gets_no_further_reads(cluster):
    cluster.start_primary().connect().write("TABLE.CREATE", "table")
    first, second = cluster.start_follower(), cluster.start_follower()
    second.wait_for_info(ready=1)
    proxy = cluster.start_proxy(first.port)
    addresses = [format_address(proxy.port), second.address]
    with create_client(*addresses, wait=TIMEOUT_S, read_timeout=TIMEOUT_S) as client, ThreadPoolExecutor(2) as executor:
        session = client.create_session()
        proxy.block()
        # This thread reads until it is blocked.
        is_done = threading.Event()
        executor.submit(lambda: [session.get("table", "key") for _ in iter(is_done.is_set, True)])
        try:
            wait_until(lambda: client._router._read_nodes[0].read_pool.count_overdue_replies(0.1), "a reply is overdue")
            executor.submit(lambda: [session.get("table", "key") for _ in range(100)]).result(TIMEOUT_S / 3)
        finally:
            is_done.set()
            proxy.heal()


def test_writes_follow_a_promotion_to_a_node_that_is_not_in_the_list(cluster):
    old_primary, new_primary = cluster.start_primary(), cluster.start_follower(promotable=True)
    with create_client(old_primary.address) as client:
        session = client.create_session()
        session.create_tables("table")
        assert new_primary.connect().call("PROMOTE") == "OK"
        old_primary.wait_for_info(role="follower")
        session.put("table", "key", "value")
        assert session.get("table", "key") == b"value"
        assert new_primary.get_info()["writes_total"] == 1


def test_write_on_an_idle_connection_to_a_restarted_primary_is_not_indeterminate(cluster):
    primary = cluster.start_primary()
    with create_client(primary.address) as client:
        position = client.create_session().create_tables("table")
        primary.restart()
        assert client.create_session().put("table", "key", "value") > position


def test_write_whose_reply_is_lost_is_not_sent_again(cluster, monkeypatch):
    monkeypatch.setattr(fstore.node, "CHECK_INTERVAL_S", TIMEOUT_S)
    primary = cluster.start_primary()
    observer = primary.connect()
    observer.write("TABLE.CREATE", "table")
    proxy = cluster.start_proxy(primary.port)
    with create_client(format_address(proxy.port), write_timeout=5) as client:
        session = client.create_session()
        session.put("table", "key", "first")
        proxy.block(Direction.REPLIES)
        with pytest.raises(fstore.IndeterminateError):
            session.put("table", "key", "second")
        proxy.heal()
        wait_until(lambda: observer.read_latest("ROW.GET", "table", "key") == b"second", "the write commits")
        assert primary.get_info()["writes_total"] == 3
        # The late reply is not taken for that of the next request.
        position = observer.read("ROW.GET", "table", "key").position
        assert session.put("table", "key", "third") > position


def test_write_that_the_primary_reports_as_indeterminate_is_not_sent_again(cluster):
    primary = cluster.start_primary(write_timeout="500ms")
    cluster.store.pause()
    with create_client(primary.address) as client, pytest.raises(fstore.IndeterminateError, match="INDETERMINATE"):
        client.create_session().create_tables("table")
    assert primary.get_info()["writes_total"] == 1


def test_snapshot_does_not_continue_on_a_restarted_node_or_after_its_timeout(cluster):
    primary = cluster.start_primary(snapshot_timeout="1s")
    with create_client(primary.address) as client:
        session = client.create_session()
        session.create_tables("table")
        with session.open_snapshot() as snapshot:
            primary.restart()
            session.put("table", "key", "new")
            for _ in range(2):
                with pytest.raises(fstore.SnapshotLostError):
                    snapshot.get("table", "key")
        with session.open_snapshot() as snapshot, pytest.raises(fstore.SnapshotLostError, match="EXPIRED"):
            wait_until(lambda: snapshot.get("table", "key") is None, "the snapshot expires")
        assert session.get("table", "key") == b"new"


def test_sessions_keep_their_writes_while_each_primary_is_killed(cluster):
    nodes = [cluster.start_primary(), *(cluster.start_follower(promotable=True) for _ in range(2))]
    nodes[0].connect().write("TABLE.CREATE", "table")
    counters = [0] * 4
    is_done = threading.Event()

    def increment_counter(index):
        session = client.create_session()
        for count in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count(1)):
            expected = str(count - 1) if count > 1 else None
            is_repeated = False
            while True:
                try:
                    session.compare_and_set("table", str(index), expected=expected, value=str(count))
                    break
                except fstore.IndeterminateError:
                    is_repeated = True
                except fstore.ConflictError:
                    assert is_repeated, "a write was applied twice, or an acknowledged one was lost"
                    break
            assert session.get("table", str(index)) == str(count).encode()
            counters[index] = count

    def wait_for_progress():
        targets = [count + 10 for count in counters]
        wait_until(
            lambda: any(future.done() for future in futures) or all(map(int.__ge__, counters, targets)),
            "every session commits",
        )

    with create_client(*(node.address for node in nodes)) as client, ThreadPoolExecutor(len(counters)) as executor:
        futures = [executor.submit(increment_counter, index) for index in range(len(counters))]
        try:
            for _ in range(2):
                wait_for_progress()
                next(node for node in nodes if node.is_running() and node.has_info(role="primary")).kill()
            wait_for_progress()
        finally:
            is_done.set()
        for future in futures:
            future.result()


def test_lost_reply_is_indeterminate_while_the_caller_handles_a_certificate_error(cluster):
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "table")

    def increment_in_handler():
        try:
            raise ssl.SSLCertVerificationError("an error of the application")
        except ssl.SSLError:
            client.create_session().increment("table", "count")

    with create_client(primary.address) as client, ThreadPoolExecutor(1) as executor:
        cluster.store.pause()
        increment = executor.submit(increment_in_handler)
        primary.wait_for_info(writes_total=2)
        assert primary.connect().call("CLIENT", "KILL", "USER", "default") > 0
        assert isinstance(increment.exception(TIMEOUT_S), fstore.IndeterminateError)
        assert primary.has_info(writes_total=2)


def test_connection_to_a_starting_node_of_another_database_is_not_kept(cluster):
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "table")
    cluster.start_primary(store=format_store_url(cluster.store_port) + "-other").connect().write(
        "TABLE.CREATE", "other"
    )
    store_proxy = cluster.start_proxy(cluster.store_port)
    store_proxy.block()
    other = cluster.spawn_node("follower", store=format_store_url(store_proxy.port) + "-other")
    other.wait_for_info(state="recovering")
    with create_client(primary.address, other.address, retry_timeout=3, read_timeout=TIMEOUT_S) as client:
        session = client.create_session("1")
        for _ in range(4):
            assert list(session.iterate_tables()) == [b"table"]
        store_proxy.heal()
        other.wait_until_serving()
        primary.kill()
        with pytest.raises(fstore.UnavailableError, match="the node serves database"):
            list(session.iterate_tables())


def test_write_moves_on_from_a_router_that_reaches_no_primary(cluster):
    primary, follower = cluster.start_primary(use_proxies=True), cluster.start_follower()
    primary.peer_proxy.block()
    routers = [spawn_router(cluster, [node.address]) for node in (primary, follower)]
    routers[0].wait_for_info(has_primary=1, state="serving")
    routers[1].wait_for_info(has_primary=0, state="serving")
    with create_client(*(router.address for router in routers), retry_timeout=20) as client:
        assert client.create_session().create_tables("table") > 0


def test_write_avoids_a_replaced_primary_that_has_lost_the_store(cluster):
    old_primary, new_primary = cluster.start_primary(use_proxies=True), cluster.start_follower(promotable=True)
    old_primary.store_proxy.block()
    new_primary.wait_until_primary()
    wait_until(lambda: old_primary.get_info()["staleness_ms"] > 2000, "the old primary is stale")
    with create_client(new_primary.address, old_primary.address) as client:
        client.create_session().create_tables("table")
    assert old_primary.has_info(role="primary", writes_total=0)


def test_limit_of_a_tenant_moves_no_read_to_the_primary(cluster, tmp_path):
    (tmp_path / "tenants").write_text("trial reads=20\n")
    nodes = [start(tenants_file=tmp_path / "tenants") for start in (cluster.start_primary, cluster.start_follower)]
    with create_client(*(node.address for node in nodes), wait=30, read_timeout=TIMEOUT_S) as client:
        session = client.create_session()
        session.create_tables("trial:orders", "shop:orders")
        count_reads(nodes, lambda: session.get("shop:orders", "key"), 2)
        assert count_reads(nodes, lambda: session.get("trial:orders", "key"), 60) == [0, 60]

"""The Python client's commands and sessions, on a healthy cluster."""

import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

import fstore
from harness.ports import format_address
from harness.router import start_router
from harness.waiting import TIMEOUT_S


@pytest.fixture
def client(primary, follower):
    timeouts = {"read_timeout": TIMEOUT_S, "write_timeout": TIMEOUT_S, "retry_timeout": TIMEOUT_S}
    with fstore.Client([primary.address, follower.address], **timeouts) as new_client:
        yield new_client


@pytest.fixture
def session(client, table):
    new_session = client.create_session()
    new_session.get(table, "", latest=True)
    return new_session


def test_rows_and_tables(session, table):
    binary_key = b"\x00\xff \r\n"
    first_position = session.put(table, binary_key, b"")
    assert session.put_many(table, {"é": "ü", "b": "2"}) > first_position
    session.put_many(table, [("c", "3")])
    session.delete(table, "b", "missing")
    session.rename_table(table, table + "2")
    keys = [binary_key, "é", "b", "c"]
    assert session.get_many((table + "2", key) for key in keys) == [b"", "ü".encode(), None, b"3"]
    assert session.get_many([]) == []
    session.truncate_table(table + "2")
    assert session.get(table + "2", "c") is None
    session.drop_tables(table + "2")
    assert list(session.iterate_tables(table)) == []


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize("page_size", [1, 3, 1000])
def test_paging_returns_each_row_of_the_range_once(session, table, reverse, page_size):
    keys = sorted([b"", b"\0", b"\0\0", b"a", b"a\0", b"ab", b"a" * 4096, b"b", b"\xff", b"\xff" * 4096])
    session.put_many(table, {key: key[:8] for key in keys})
    for start, end, prefix in [(b"", None, b""), (b"\0", b"b", b""), (b"a\0", None, b"a"), (b"", b"", b"")]:
        expected = [(key, key[:8]) for key in keys if start <= key and (end is None or key < end)]
        expected = [row for row in expected if row[0].startswith(prefix)][:: -1 if reverse else 1]
        bounds = {"start": start, "end": end, "prefix": prefix, "reverse": reverse}
        assert list(session.iterate_rows(table, page_size=page_size, **bounds)) == expected
        assert session.scan(table, limit=2, **bounds) == expected[:2]


def test_paging_over_more_than_the_reply_limit(cluster):
    with fstore.Client(cluster.start_primary(memory_cache="512MiB").address, read_timeout=TIMEOUT_S) as client:
        session = client.create_session()
        session.create_tables("table")
        for index in range(5):
            session.put("table", str(index), bytes(14 << 20))
        assert [len(row.value) for row in session.iterate_rows("table", page_size=8)] == [14 << 20] * 5


def test_table_list_is_paged(session, name):
    names = [f"{name}:{index:04}".encode() for index in range(2001)]
    session.create_tables(*names)
    assert list(session.iterate_tables(f"{name}:")) == names
    session.drop_tables(*names)


def test_errors_with_a_position_advance_the_session(client, writer, table):
    for error_class, send_request in [
        (fstore.ConflictError, lambda session: session.compare_and_set(table, "key", expected=None, value="new")),
        (fstore.TableExistsError, lambda session: session.create_tables(table)),
        (fstore.NoTableError, lambda session: session.put(table + "x", "key", "value")),
        (fstore.NoTableError, lambda session: session.get(table + "x", "key", latest=True)),
    ]:
        position = writer.write("ROW.PUT", table, "key", "old")
        session = client.create_session()
        with pytest.raises(error_class) as caught:
            send_request(session)
        assert session.position == caught.value.position >= position


def test_transaction_is_all_or_nothing(session, table):
    def commit(*, expected, key="key", error=None):
        with session.open_transaction() as transaction:
            transaction.put(table, "marker", "set")
            transaction.compare_and_set(table, key, expected=expected, value="new")
            if error:
                raise error
        return transaction

    with pytest.raises(fstore.ConflictError):
        commit(expected="other")
    with pytest.raises(fstore.RequestError, match="4096"):
        commit(expected=None, key="k" * 5000)
    with pytest.raises(KeyError):
        commit(expected=None, error=KeyError())
    assert session.scan(table, limit=10, latest=True) == []

    transaction = commit(expected=None)
    assert session.scan(table, limit=10) == [(b"key", b"new"), (b"marker", b"set")]
    with pytest.raises(RuntimeError, match="has ended"):
        transaction.put(table, "late", "")


def test_snapshot_ignores_later_writes_and_leaves_its_connection_usable(session, table):
    position = session.put_many(table, {"a": "1", "b": "1"})
    with session.open_snapshot() as snapshot:
        assert snapshot.position >= position
        session.put_many(table, {"b": "2", "c": "2"})
        assert session.get(table, "b") == b"2"
        assert list(snapshot.iterate_rows(table, page_size=1)) == [(b"a", b"1"), (b"b", b"1")]
    with pytest.raises(fstore.SnapshotLostError):
        snapshot.get(table, "a")
    assert session.get(table, "c") == b"2"


def test_threads_share_a_session(session, table):
    def increment_counter(index):
        session.put(table, str(index), "own")
        assert session.get(table, str(index)) == b"own"
        while True:
            old = session.get(table, "counter")
            try:
                return session.compare_and_set(table, "counter", expected=old, value=str(int(old or 0) + 1))
            except fstore.ConflictError:
                continue

    with ThreadPoolExecutor(4) as executor:
        positions = list(executor.map(increment_counter, range(24)))
    assert session.get(table, "counter") == b"24"
    assert session.position >= max(positions)


def test_forked_process_opens_its_own_connections(session, table):
    session.put_many(table, {"parent": "parent", "child": "child"})
    session.get(table, "parent")
    child_id = os.fork()
    key = "parent" if child_id else "child"
    is_correct = False
    try:
        is_correct = all(session.get(table, key) == key.encode() for _ in range(300))
    finally:
        if not child_id:
            os._exit(0 if is_correct else 1)
    assert os.waitpid(child_id, 0)[1] == 0
    assert is_correct


def test_invalid_arguments(client, session, table):
    for token in ["-1", "1 LATEST", "²", "9" * 16, "9" * 5000]:
        with pytest.raises(ValueError, match="not a session token"):
            client.create_session(token)
    for address in ["localhost", "localhost:http", ":1", "redis://localhost:1"]:
        with pytest.raises(ValueError, match="not HOST:PORT"):
            fstore.Client(address)
    with pytest.raises(TypeError, match="bytes or str"):
        session.put(table, "key", None)
    with pytest.raises(fstore.RequestError, match="LIMIT"):
        session.scan(table, limit=1_000_000)
    assert session.get(table, "key") is None


def test_unavailable_error_names_the_cause_of_each_node(cluster, follower):
    unused_address = format_address(cluster.reserve_ports())
    client = fstore.Client([follower.address, unused_address], wait=0, read_timeout=TIMEOUT_S, retry_timeout=0.1)
    with client, pytest.raises(fstore.UnavailableError) as caught:
        client.create_session(str(2**52)).get("table", "key")
    assert f"{follower.address}: BEHIND" in str(caught.value)
    assert re.search(f"{unused_address}: [^;]*refused", str(caught.value))


@pytest.mark.heavy
@pytest.mark.parametrize("uses_router", [False, True])
def test_transaction_near_both_limits_commits(cluster, uses_router):
    """The replies to the deletions fill the socket, and the encoded increments exceed what a server then receives."""
    command_count = 520_000
    primary = cluster.start_primary(memory_cache="4GiB")
    with fstore.Client([(start_router(cluster) if uses_router else primary).address]) as client:
        session = client.create_session()
        session.create_tables("t")
        with session.open_transaction() as transaction:
            for index in range(command_count):
                transaction.delete("t", b"%06d" % index)
            for index in range(command_count):
                transaction.increment("t", b"%0105d" % index, 1, minimum=0, maximum=9)
        assert session.get("t", b"%0105d" % (command_count - 1)) == b"1"

"""The code of docs/recipes.md, in the cases that the page's own demonstrations omit."""

import json
import os

import pytest

import fstore
from harness.markdown import load_recipe
from harness.process import build_environment
from harness.store import format_store_url
from harness.transfer import run_successfully
from harness.waiting import TIMEOUT_S, wait_until


@pytest.fixture
def connect(cluster, monkeypatch):
    """Returns a client of a node. The recipes then find `fstore` and the store."""
    for name, value in build_environment().items():
        if name.startswith("AWS_"):
            monkeypatch.setenv(name, value)
    monkeypatch.setenv("PATH", f"{cluster.binary.parent}{os.pathsep}{os.environ['PATH']}")
    monkeypatch.setenv("FSTORE_STORE", format_store_url(cluster.store_port))
    monkeypatch.chdir(cluster.directory)

    def create_client(node):
        client = fstore.Client(node.address, read_timeout=TIMEOUT_S, write_timeout=TIMEOUT_S, retry_timeout=TIMEOUT_S)
        cluster.add_cleanup(client.close)
        return client

    return create_client


def test_index_takes_ids_as_bytes_and_refuses_the_separator(cluster, connect):
    session = connect(cluster.start_primary()).create_session()
    session.create_tables("acme:users", "acme:users_by_email")
    recipe = load_recipe("save_user", session=session)
    recipe["save_user"]("7", '{"email": "old@example.com"}')
    recipe["save_user"](b"7", '{"email": "new@example.com"}')
    assert recipe["find_users"]("old@example.com") == []
    with pytest.raises(ValueError, match="separator"):
        recipe["save_user"]("8", json.dumps({"email": "new@example.com\0org"}))
    assert recipe["find_users"]("new@example.com") == [b'{"email": "new@example.com"}']


def test_indexer_starts_on_a_database_that_is_older_than_its_history(cluster, connect):
    primary = cluster.start_primary(create_history="4s")
    client = connect(primary)
    shop = client.create_session()
    shop.create_tables("acme:products")

    def has_history_advanced():
        shop.put("acme:products", "1", "steel kettle")
        return primary.get_info()["history_oldest_position"] > 0

    wait_until(has_history_advanced, "position 0 leaves the history")
    indexer = load_recipe("update_index", session=client.create_session())
    indexer["update_index"](shop.position)
    assert indexer["search"]("kettle") == ["1"]


def test_indexer_reloads_no_purged_row(cluster, connect):
    client = connect(cluster.start_primary(create_history="24h", retention="2s", snapshot_timeout="1s"))
    shop, session = client.create_session(), client.create_session()
    shop.create_tables("acme:products")
    position = shop.put_many("acme:products", {"1": "steel kettle", "2": "erased kettle"})
    indexer = load_recipe("update_index", session=session)
    indexer["update_index"](position)
    shop.delete("acme:products", "2")
    run_successfully(cluster, "purge", prefix="acme:")

    indexer["index"].close()
    (cluster.directory / "index.db").unlink()
    indexer = load_recipe("update_index", session=session)
    indexer["update_index"](position)
    assert indexer["search"]("kettle") == ["1"]


def test_indexer_passes_rows_that_are_not_utf8(cluster, connect):
    session = connect(cluster.start_primary(create_history="24h")).create_session()
    session.create_tables("acme:products")
    indexer = load_recipe("update_index", session=session)
    indexer["update_index"](session.put("acme:products", b"\xe9", b"caf\xe9 kettle"))
    indexer["update_index"](session.put("acme:products", b"\xff", b"\xff kettle"))
    assert indexer["search"]("kettle") == ["\\xe9", "\\xff"]
    indexer["update_index"](session.delete("acme:products", b"\xe9"))
    assert indexer["search"]("kettle") == ["\\xff"]


def test_save_user_does_not_repeat_a_change_whose_reply_was_lost(cluster, connect, monkeypatch):
    client = connect(cluster.start_primary())
    session = client.create_session()
    session.create_tables("acme:users", "acme:users_by_email")
    other = load_recipe("save_user", session=client.create_session())
    commit = session._commit

    def lose_reply(commands):
        monkeypatch.setattr(session, "_commit", commit)
        commit(commands)
        other["save_user"]("7", None)
        raise fstore.IndeterminateError("the reply is lost")

    monkeypatch.setattr(session, "_commit", lose_reply)
    load_recipe("save_user", session=session)["save_user"]("7", '{"email": "anna@example.com"}')
    assert session.get("acme:users", "7", latest=True) is None


def test_indexer_reloads_a_table_whose_name_has_a_zero_byte(cluster, connect):
    session = connect(cluster.start_primary(create_history="24h")).create_session()
    session.create_tables("acme:products\0")
    position = session.put("acme:products\0", "1", "steel kettle")
    indexer = load_recipe("update_index", session=session)
    indexer["load_export"](position, b"acme:products\0")
    assert indexer["search"]("kettle") == ["1"]

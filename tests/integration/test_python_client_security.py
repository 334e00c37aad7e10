"""The Python client on nodes that require TLS and authentication."""

import pytest

import fstore
from harness.client import get_error_code
from harness.process import run_program
from harness.security import Authority, get_password
from harness.waiting import TIMEOUT_S, wait_until


def create_client(secure, nodes, **options):
    defaults = {"user": "shop1", "password": get_password("shop1"), "tls_ca": secure.authority.path}
    timeouts = {"read_timeout": TIMEOUT_S, "retry_timeout": TIMEOUT_S}
    return fstore.Client([node.address for node in nodes], **(defaults | timeouts | options))


def test_merchant_uses_only_its_own_tables(secure):
    secure.start_primary()
    with create_client(secure, [secure.start_follower()]) as client:
        session = client.create_session()
        session.create_tables("shop1:orders")
        session.put("shop1:orders", "key", "value")
        with pytest.raises(fstore.NoPermissionError):
            session.get("shop2:orders", "key")

        def write_to_both_merchants():
            with session.open_transaction() as transaction:
                transaction.put("shop1:orders", "key", "changed")
                transaction.create_tables("shop2:orders")

        with pytest.raises(fstore.NoPermissionError):
            write_to_both_merchants()
        assert session.get("shop1:orders", "key", latest=True) == b"value"


def test_wrong_credentials_and_untrusted_authority_are_not_retried(secure, tmp_path):
    primary = secure.start_primary()
    for options in [
        {"password": "wrong-secret"},
        {"user": None, "password": None},
        {"tls_ca": Authority(tmp_path, "other").path},
        {"tls_ca": None, "tls": True},
    ]:
        with create_client(secure, [primary], **options) as client:
            for send_request in [client.create_session().create_tables, client.create_session().iterate_tables]:
                with pytest.raises(fstore.AuthenticationError) as caught:
                    list(send_request("shop1:orders"))
                assert "secret" not in str(caught.value)


def test_node_with_a_certificate_for_another_host_is_avoided(secure):
    primary = secure.start_primary()
    follower = secure.spawn_node("follower", secure.authority.issue_certificate("other", host="other.test"))
    with create_client(secure, [follower]) as client, pytest.raises(fstore.AuthenticationError, match="mismatch"):
        client.create_session().get("shop1:orders", "key")
    with create_client(secure, [follower, primary]) as client:
        session = client.create_session()
        session.create_tables("shop1:orders")
        assert [session.get("shop1:orders", "key") for _ in range(4)] == [None] * 4


@pytest.mark.parametrize("is_password_changed", [False, True])
def test_new_connection_decides_after_a_login_has_ended(secure, binary, is_password_changed):
    primary = secure.start_primary()
    other_connection = secure.connect(primary.port, "shop1")
    with create_client(secure, [primary]) as client:
        session = client.create_session()
        session.create_tables("shop1:orders")
        assert session.get("shop1:orders", "key") is None

        password = "another-password-of-shop1" if is_password_changed else get_password("shop1")
        arguments = ["user", "set", "shop1", "--users-file", secure.users_path, "--rights", "write=shop1:*"]
        assert run_program(binary, *arguments, standard_input=password + "\n").returncode == 0
        wait_until(lambda: get_error_code(other_connection.call("PING")) == "NOAUTH", "the login ends")
        if is_password_changed:
            with pytest.raises(fstore.AuthenticationError):
                session.put("shop1:orders", "key", "value")
            with pytest.raises(fstore.AuthenticationError):
                session.get("shop1:orders", "key")
        else:
            session.put("shop1:orders", "key", "value")
            assert session.get("shop1:orders", "key") == b"value"

"""Reloads of users and certificates that fail, and their effect on subscribers."""

import resource
import shutil
import time

from harness.client import get_error_code
from harness.security import format_user_line, get_password, wait_for_log
from harness.waiting import wait_until


def test_a_failed_reload_is_repeated(secure):
    primary = secure.start_primary()
    client, process_id = secure.connect(primary.port, "shop1"), secure.get_info(primary)["process_id"]
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    del secure.user_lines["shop1"]
    secure.write_users_file()
    wait_for_log(primary, "keeping the previous users")
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    wait_until(lambda: get_error_code(client.call("PING")) == "NOAUTH", "the user is deleted", timeout_s=30)


def test_a_users_file_that_is_replaced_continually_is_reloaded(secure):
    client = secure.connect(secure.start_primary().port, "shop1")
    del secure.user_lines["shop1"]
    temporary_path = secure.users_path.with_suffix(".new")
    deadline = time.monotonic() + 15
    while get_error_code(client.call("PING")) != "NOAUTH":
        assert time.monotonic() < deadline, "the deleted user is still valid"
        temporary_path.write_text("".join(secure.user_lines.values()))
        temporary_path.rename(secure.users_path)
        time.sleep(0.01)


def test_a_users_file_that_is_recreated_continually_is_not_loaded_in_part(secure):
    client = secure.connect(secure.start_primary().port, "shop2")
    *other_lines, last_line = secure.user_lines.values()
    secure.users_path.unlink()
    for _ in range(40):
        with secure.users_path.open("w", buffering=1) as file:
            file.write("".join(other_lines))
            time.sleep(0.02)
            secure.users_path.unlink()  # No poll sees a complete file.
            file.write(last_line)
    assert client.call("PING") == "PONG"


def test_a_certificate_that_is_not_yet_valid_is_ignored(secure):
    primary = secure.start_primary()
    future_certificate = secure.authority.issue_certificate("future", remaining_days=2, age_days=-1)
    for source, target in zip(future_certificate, secure.certificate, strict=True):
        shutil.copy(source, target)
    wait_until(lambda: "not yet valid" in primary.read_log(), "the certificate is refused", timeout_s=30)
    assert secure.get_info(primary)["security_files_valid"] == 0


def test_an_expired_authority_is_ignored_unless_it_has_a_successor(secure):
    primary = secure.start_primary()
    valid_text = secure.authority.path.read_text()
    expired_text = secure.authority.issue_certificate("expired", remaining_days=-1).path.read_text()
    secure.authority.path.write_text(expired_text)
    wait_until(lambda: "has expired" in primary.read_log(), "the authority is refused", timeout_s=30)
    assert secure.get_info(primary)["security_files_valid"] == 0
    secure.authority.path.write_text(expired_text + valid_text)
    secure.wait_for_info(primary, security_files_valid=1)


def test_a_subscriber_can_authenticate_again(secure):
    client = secure.connect(secure.start_primary(auth_timeout="1h").port, "shop1")
    assert client.call("SUBSCRIBE", "+switch-master") == [b"subscribe", b"+switch-master", 1]
    assert client.call("AUTH", "shop1", get_password("shop1")) == "OK"
    secure.user_lines["shop1"] = format_user_line("shop1", "read=shop1:*", "new-password")
    secure.write_users_file()
    wait_until(lambda: get_error_code(client.call("PING")) == "NOAUTH", "the password is revoked")
    assert client.call("AUTH", "shop1", "new-password") == "OK"
    assert client.call("PING") == [b"pong", b""]


def test_an_expired_extra_certificate_blocks_a_renewal_only_while_the_previous_chain_is_valid(secure):
    valid_text = secure.certificate.path.read_text()
    expired_text = secure.authority.issue_certificate("expired", remaining_days=-1).path.read_text()
    primary = secure.start_primary()
    secure.certificate.path.write_text(valid_text + expired_text)
    wait_for_log(primary, "has expired")
    assert secure.get_info(primary)["security_files_valid"] == 0
    primary.kill()

    primary = secure.spawn_node("primary")
    secure.wait_for_info(primary, state="serving")

    def get_serial_number():
        with secure.connect(primary.port) as client:
            return client.socket.getpeercert()["serialNumber"]

    serial_number = get_serial_number()
    renewed = secure.authority.issue_certificate("renewed", remaining_days=2)
    secure.certificate.path.write_text(renewed.path.read_text() + expired_text)
    shutil.copy(renewed.key_path, secure.certificate.key_path)
    wait_until(lambda: get_serial_number() != serial_number, "the renewed certificate is in use", timeout_s=30)


def test_a_partial_users_file_that_follows_a_complete_one_is_not_loaded(secure):
    primary = secure.start_primary()
    client = secure.connect(primary.port, "shop2")
    *other_lines, last_line = secure.user_lines.values()
    remaining_count = 40
    while remaining_count > 0:
        assert client.call("PING") == "PONG"
        secure.users_path.unlink()
        start_time = time.monotonic()
        with secure.users_path.open("w", buffering=1) as file:
            file.write("".join(other_lines))
            time.sleep(0.03)
            file.write(last_line)
        if time.monotonic() - start_time < 0.25:
            remaining_count -= 1
        else:  # The writer was paused for a whole poll interval, so its partial file may have looked complete.
            primary.restart()
            secure.wait_for_info(primary, state="serving", role="primary")
            client = secure.connect(primary.port, "shop2")
        time.sleep(0.06)
    assert client.call("PING") == "PONG"

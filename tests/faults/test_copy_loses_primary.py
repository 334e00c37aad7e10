"""The source's primary ends while `fstore copy` holds a lease. The store has all that the copy needs."""

import pytest

from harness.client import get_error_code
from harness.request_gate import start_request_gate
from harness.standby import Copier
from harness.store import format_store_url
from harness.transfer import read_tables, run_command, start_command, write_tables
from harness.waiting import wait_until

TABLES = {b"t": {b"key": b"value"}}
RETRY_TIMEOUT = "1h"  # Longer than any wait of these tests.


def is_lease_open(primary):
    return get_error_code(primary.connect().call("EXPORT.RENEW", 1)) != "CONFLICT"


@pytest.fixture
def gate(standby):
    """Holds the copy at its first pack."""
    request_gate = start_request_gate(standby)
    request_gate.hold_from("PUT", "/packs/")
    return request_gate


def test_standby_gets_the_stored_log_and_the_copier_exits_at_the_switch(cluster, standby, gate):
    primary = cluster.start_primary()
    write_tables(primary.connect(), TABLES)
    copier = Copier(cluster, standby, to=format_store_url(gate.port), retry_timeout=RETRY_TIMEOUT)
    gate.wait_until_holding()
    position = primary.connect().write("TABLE.CREATE", "last")
    primary.kill()
    gate.release_requests()
    copier.wait_for_position(position)
    assert read_tables(standby.start_primary().connect()) == TABLES | {b"last": {}}
    assert copier.process.wait_for_exit() == 0


@pytest.mark.page_store
def test_standby_does_not_wait_for_the_checkpoint_with_its_lease(cluster, standby):
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(write_tables(primary.connect(), TABLES))
    cluster.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "/checkpoints/"})
    copier = Copier(cluster, standby, retry_timeout=RETRY_TIMEOUT)
    wait_until(lambda: "waiting for the primary" in copier.process.read_log(), "the copier has its lease")
    position = primary.connect().write("TABLE.CREATE", "last")
    primary.kill()
    copier.wait_for_position(position)
    assert read_tables(standby.start_primary().connect()) == TABLES | {b"last": {}}
    assert copier.process.wait_for_exit() == 0


@pytest.mark.parametrize("follows", [False, True])
def test_copy_gets_its_root_and_the_lease_ends_at_the_next_primary(cluster, standby, gate, follows):
    primary = cluster.start_primary()
    write_tables(primary.connect(), TABLES)
    options = {"follow": True} if follows else {}
    process = start_command(cluster, "copy", to=format_store_url(gate.port), retry_timeout=RETRY_TIMEOUT, **options)
    gate.wait_until_holding()
    assert is_lease_open(primary)
    primary.kill()
    gate.release_requests()
    wait_until(lambda: run_command(standby, "inspect").returncode == 0, "the copy has its root")
    successor = cluster.start_primary()
    wait_until(lambda: not is_lease_open(successor), "the lease has ended")
    assert process.is_running() if follows else process.wait_for_exit() == 0
    assert read_tables(standby.start_primary().connect()) == TABLES
    assert process.wait_for_exit() == 0


@pytest.mark.page_store
def test_current_standby_does_not_inherit_the_lease_of_its_copier(cluster, standby, pytestconfig):
    if not pytestconfig.getoption("--long"):
        pytest.skip("needs --long; the copier waits for the end of its lease for only 2 s")
    primary = cluster.start_primary()
    write_tables(primary.connect(), TABLES)
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/log/", "delay_ms": 700})
    copier = Copier(cluster, standby)
    wait_until(lambda: "the standby is current" in copier.process.read_log(), "the standby is current")
    copier.process.kill()
    assert not is_lease_open(standby.start_primary())

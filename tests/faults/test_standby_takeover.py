"""The first primary of a standby starts while the copier is in the middle of a step."""

import json

import pytest

from harness.request_gate import start_request_gate
from harness.standby import Copier
from harness.store import format_store_url
from harness.transfer import run_command, run_successfully
from harness.waiting import wait_until


@pytest.mark.page_store
def test_first_primary_adds_the_seals_that_the_copier_has_not_stored(cluster, standby):
    cluster.start_primary().kill()
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "orders"))
    standby.page_store.set_faults({"fault": "status_503", "methods": ["PUT"], "key_contains": "/log/"})
    copier = Copier(cluster, standby)
    standby.page_store.wait_for_injections(1)
    copier.process.kill()
    verification = run_command(standby, "inspect", verify=True)
    standby.page_store.set_faults()

    successor = standby.start_primary()
    successor.wait_for_checkpoint(successor.connect().write("ROW.PUT", "orders", 1, "paid"))
    run_successfully(standby, "inspect", verify=True)
    assert verification.returncode == 0, verification.stdout


@pytest.mark.log_nodes
@pytest.mark.parametrize(("method", "path_part"), [("GET", "/checkpoints/"), ("PUT", "/root")])
def test_primary_takes_over_although_the_copier_raises_the_term_meanwhile(cluster, standby, method, path_part):
    """The node is loading the catalog, or has sent its claim."""
    primary = cluster.start_primary()
    copier = Copier(cluster, standby)
    copier.wait_for_position(primary.connect().write("TABLE.CREATE", "orders"), "checkpoint_position")
    gate = start_request_gate(standby)
    gate.hold_from(method, path_part)
    successor = standby.spawn_node("primary", store=format_store_url(gate.port))
    gate.wait_until_holding()
    primary.kill()
    cluster.start_primary()
    wait_until(lambda: json.loads(run_successfully(standby, "inspect", json=True))["term"] == 2, "the term has risen")
    gate.release_requests()

    wait_until(lambda: "primary of term" in successor.read_log(), "the node takes over", 30)
    assert copier.process.wait_for_exit() == 0

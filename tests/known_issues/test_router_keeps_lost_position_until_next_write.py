"""After an accepted loss, a router refuses the reads of a tenant that has lost a write, until the next write."""

import pytest

from harness.client import get_error_code
from harness.router import start_router
from harness.waiting import wait_until


@pytest.mark.page_store
@pytest.mark.known_issue("the gap that reveals a lost position begins only with the term's first record")
def test_new_connection_reads_after_an_accepted_loss(cluster, has_trigger):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(use_proxies=True)
    cluster.start_follower()
    router = start_router(cluster)
    primary.wait_for_checkpoint(router.connect().write("TABLE.CREATE", "acme:orders", "globex:orders"))
    primary.store_proxy.reject_requests("PUT", status=503)
    router.connect().write("ROW.PUT", "acme:orders", "1", "lost")
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    primary.store_proxy.heal()
    cluster.accept_loss_of_log()
    primary.restart()
    primary.wait_until_primary()
    if not has_trigger:
        primary.connect().write("ROW.PUT", "globex:orders", "1", "new")
    wait_until(lambda: router.get_info()["term"] > 1 and router.get_info()["has_primary"], "the router has a primary")
    assert get_error_code(router.connect().call("ROW.GET", "acme:orders", "1", "WAIT", 3000)) is None

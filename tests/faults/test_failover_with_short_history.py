"""The ages that a primary stores in the root do not postpone its replacement."""

import time

from harness.waiting import wait_until

TAKEOVER_TIMEOUT_S = 12


def test_age_updates_do_not_postpone_takeover(cluster):
    cluster.node_environment["FSTORE_CREATE_HISTORY"] = "24s"
    primary = cluster.start_primary(use_proxies=True)
    follower = cluster.start_follower(promotable=True)
    client = primary.connect()
    follower.wait_for_checkpoint(client.write("TABLE.CREATE", "table"))
    time.sleep(6.5)  # After a quarter of the short window, the history has a second checkpoint.

    primary.store_proxy.reject_requests("PUT", "/fstore/database/log/", 503)
    client.send("ROW.PUT", "table", "key", "value")
    wait_until(lambda: follower.has_info(role="primary"), "the follower takes over", TAKEOVER_TIMEOUT_S)

"""LOG.READ and LOG.WAIT on a follower that cannot read the store."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import WAIT, Client, get_error_code
from harness.router import start_router
from harness.store import BUCKET, PREFIX
from harness.waiting import wait_until


@pytest.mark.log_nodes
def test_routed_consumers_leave_a_follower_without_the_store(cluster):
    writer = cluster.start_primary(create_history="1h").connect()
    failing_follower = cluster.start_follower(use_proxies=True, page_fetch_timeout="1s")
    cluster.start_follower()
    router = start_router(cluster)
    prefixes = [f"shop{index}:" for index in range(16)]
    cursor = writer.write("TABLE.CREATE", *(f"{prefix}orders" for prefix in prefixes))
    positions = [writer.write("ROW.PUT", f"{prefix}orders", "key", "value") for prefix in prefixes]
    failing_follower.wait_for_checkpoint(positions[-1])
    failing_follower.store_proxy.block()

    def read_first_position(prefix):
        with Client(router.port) as consumer:

            def find_records():
                reply = consumer.call("LOG.READ", cursor, "PREFIX", prefix)
                return None if get_error_code(reply) else reply[1]

            return wait_until(find_records, f"the consumer of {prefix} gets its change", timeout_s=45)[0][0]

    with ThreadPoolExecutor(len(prefixes)) as executor:
        assert list(executor.map(read_first_position, prefixes)) == positions


def test_recovering_node_reports_no_stored_position(cluster):
    """Its checkpoint is below the position that it has reported before its restart."""
    cluster.uses_log_nodes = False  # With them, a follower needs a primary.
    primary = cluster.start_primary(checkpoint_interval="1h")
    follower = cluster.start_follower(use_proxies=True)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "orders")
    position = follower.connect().write("LOG.WAIT", writer.write("ROW.PUT", "orders", "key", "value"), *WAIT)
    primary.kill()
    follower.kill()
    follower.store_proxy.reject_requests("GET", f"/{BUCKET}/{PREFIX}/log/", 503)
    follower.restart()
    follower.wait_for_info(role="follower")
    client = follower.connect()
    client.expect_error("LOADING", "LOG.WAIT", position)
    client.expect_error("LOADING", "LOG.WAIT", 0, "WAIT", 0)
    follower.store_proxy.heal()
    assert client.write("LOG.WAIT", position, *WAIT) >= position

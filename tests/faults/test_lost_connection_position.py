"""A connection that has read a write which is lost later does not read an earlier value."""

import pytest


@pytest.mark.parametrize("writes_first", [False, True])
def test_connection_is_refused_after_an_accepted_loss(cluster, writes_first):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(use_proxies=True)
    cluster.enable_log_nodes()
    follower = cluster.start_follower(promotable=True)
    writer, reader = primary.connect(), follower.connect()
    writer.write("TABLE.CREATE", "orders")
    follower.wait_for_checkpoint(writer.write("ROW.PUT", "orders", "1001", "open"))
    primary.store_proxy.reject_requests("PUT", status=503)
    writer.write("ROW.PUT", "orders", "1001", "paid")
    assert reader.read_latest("ROW.GET", "orders", "1001") == b"paid"

    follower.pause()  # It then finds a later checkpoint, and reloads instead of exiting.
    for node in [primary, *cluster.log_nodes]:
        node.kill()
    cluster.accept_loss_of_log()
    successor = cluster.start_primary()
    for index in range(4):
        later_position = successor.connect().write("ROW.PUT", "orders", f"other{index}", "open")
    successor.wait_for_checkpoint(later_position)
    follower.resume()
    follower.wait_for_info(applied_position=later_position)
    if writes_first:
        assert follower.connect().call("PROMOTE") == "OK"
        reader.write("ROW.PUT", "orders", "other", "open")

    reader.expect_error("DIVERGED", "ROW.GET", "orders", "1001")
    with pytest.raises(ConnectionError):
        reader.receive()
    assert follower.connect().read_latest("ROW.GET", "orders", "1001") == b"open"

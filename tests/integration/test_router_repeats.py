"""The router's own repetitions of a read must not make a node refuse it."""

import threading

from harness.client import get_error_code
from harness.router import start_router

TENANT_COUNT = 1000


def test_tenant_below_its_read_limit_is_served(cluster):
    tenants_path = cluster.directory / "tenants"
    tenants_path.write_text("* reads=25\n")
    writer = cluster.start_primary(tenants_file=tenants_path, checkpoint_interval="20ms").connect()
    writer.write("TABLE.CREATE", "other:t", *(f"shop{index}:t" for index in range(TENANT_COUNT)))
    for _ in range(2):
        cluster.start_follower(tenants_file=tenants_path)
    client = start_router(cluster).connect()
    is_stopped = threading.Event()

    def write_rows():
        while not is_stopped.is_set():
            writer.call("ROW.INCRBY", "other:t", "n", 1)

    thread = threading.Thread(target=write_rows)
    thread.start()
    cluster.add_cleanup(thread.join)
    cluster.add_cleanup(is_stopped.set)
    for index in range(TENANT_COUNT):
        replies = client.call_pipelined([["ROW.GET", f"shop{index}:t", key] for key in range(20)])
        assert not [reply for reply in replies if get_error_code(reply)]

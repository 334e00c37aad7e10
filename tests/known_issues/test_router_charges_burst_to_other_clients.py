"""A burst of writes slows only its sender, also through a router.

While the store stalls the PUTs of packs, two clients load rows until their shares of the overlay are used up, and give
up. Other clients of the same tenant then write single small rows.
The trigger uses a router, and the control the primary.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client, ErrorReply
from harness.cluster import Cluster
from harness.router import start_router

pytestmark = pytest.mark.known_issue("a client inherits the share of a stream's previous user", is_long=True)

SMALL_WRITER_COUNT = 8


def test_small_writes_commit_beside_a_burst(cluster: Cluster, has_trigger: bool) -> None:
    cluster.default_node_options = {"threads": 2, "memory_cache": "256MiB"}
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "shop:products", "shop:orders"))
    port = start_router(cluster).port if has_trigger else primary.port
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "packs/"})

    def load_rows(delay_s: float) -> None:
        time.sleep(delay_s)
        rows = [word for key in range(100) for word in (key, os.urandom(10_000))]
        with Client(port) as client:
            assert any(isinstance(client.call("ROW.PUT", "shop:products", *rows), ErrorReply) for _ in range(200))

    def write_orders(key: int) -> list[ErrorReply]:
        with Client(port) as client:
            for _ in range(20):
                if isinstance(reply := client.call("ROW.PUT", "shop:orders", key, "paid"), ErrorReply):
                    return [reply]
        return []

    with ThreadPoolExecutor(SMALL_WRITER_COUNT) as executor:
        list(executor.map(load_rows, [0, 3]))
        errors = [error for each in executor.map(write_orders, range(SMALL_WRITER_COUNT)) for error in each]
    assert not errors, f"expected all small writes to commit, but {len(errors)} waited and then got {errors[0].text!r}"

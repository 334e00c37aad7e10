"""A transaction of a million rows delays the small writes of other tenants."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import encode_command

pytestmark = pytest.mark.known_issue("later writes wait until a large transaction is logged and applied", is_long=True)

ROW_COUNT = 1_000_000
MAX_DURATION_S = 0.25


def test_small_writes_pass_a_large_transaction(cluster, has_trigger):
    """The control writes the same rows in transactions of 1,000."""
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(memory_cache="2GiB", checkpoint_interval="1s")
    client, loader = primary.connect(), primary.connect()
    client.write("TABLE.CREATE", "shop1:products", "shop2:orders")
    fields = [field for _ in range(ROW_COUNT) for field in (b"%08d" % random.randrange(10**8), b"v" * 30)]
    field_count = len(fields) if has_trigger else 2000
    requests = [
        encode_command(["ROW.PUT", "shop1:products", *fields[index : index + field_count]])
        for index in range(0, len(fields), field_count)
    ]

    def load_rows():
        for request in requests:
            loader.socket.sendall(request)
            assert isinstance(loader.receive(), int)

    max_duration_s = 0.0
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(load_rows)
        while not load.done():
            start_time = time.monotonic()
            client.write("ROW.PUT", "shop2:orders", "1", "paid")
            max_duration_s = max(max_duration_s, time.monotonic() - start_time)
            time.sleep(0.01)
        load.result()
    print(f"slowest write: {max_duration_s:.3f} s")
    assert max_duration_s < MAX_DURATION_S, f"a write of another tenant took {max_duration_s:.2f} s"

"""The manual lets only "a transaction with over 1,000 conditions" hold the log time. One condition is enough, if the
transaction has over 16,384 rows."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import encode_command, get_error_code

pytestmark = pytest.mark.known_issue("any condition of a large transaction holds the log time", is_long=True)

ROW_COUNT = 1_000_000
TIME_TO_LIVE_MS = 10
OVERDUE_S = 0.25  # The promise is 100 ms.


def test_other_tenants_row_expires_on_time(cluster, has_trigger):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(memory_cache="2GiB", checkpoint_interval="1s")
    client, loader = primary.connect(), primary.connect()
    client.write("TABLE.CREATE", "shop1:products", "shop2:locks")
    guard = ["ROW.INCRBY" if has_trigger else "ROW.PUT", "shop1:products", "version", 1]
    rows = [word for _ in range(ROW_COUNT) for word in (b"%08d" % random.randrange(10**8), b"v")]
    request = b"".join(map(encode_command, [["MULTI"], guard, ["ROW.PUT", "shop1:products", *rows], ["EXEC"]]))

    def run_transactions():
        for _ in range(3):
            loader.socket.sendall(request)
            assert isinstance([loader.receive() for _ in range(4)][-1], list)

    replies = []
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_transactions)
        while not load.done():
            client.write("ROW.PUTEX", "shop2:locks", TIME_TO_LIVE_MS, "checkout", "first owner")
            time.sleep(TIME_TO_LIVE_MS / 1000 + OVERDUE_S)
            replies.append(client.call("ROW.CAS", "shop2:locks", "checkout", "ABSENT", "PUT", "second owner"))
        load.result()
    conflict_count = sum(get_error_code(reply) == "CONFLICT" for reply in replies)
    assert conflict_count == 0, (
        f"expected the row to be absent {OVERDUE_S} s after its deadline, but {conflict_count} of {len(replies)} "
        "ROW.CAS ... ABSENT commands got CONFLICT"
    )

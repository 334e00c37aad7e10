import itertools

import pytest

from harness.client import get_error_code
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store


@pytest.mark.log_nodes
def test_drops_do_not_keep_other_writes_refused(cluster):
    primary = cluster.start_primary(retention="1h")
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "orders", *(f"carts{index}" for index in range(2000))))
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": "checkpoints/"})
    client.write("ROW.PUT", "orders", "1001", "paid")
    wait_until(lambda: "the store is full" in primary.read_log(), "the primary refuses writes")
    cluster.page_store.set_faults()
    indexes = itertools.count()

    def is_write_accepted_after_drop():
        client.write("TABLE.DROP", f"carts{next(indexes)}")
        return not get_error_code(client.call("ROW.PUT", "orders", "1002", "paid"))

    wait_until(is_write_accepted_after_drop, "the primary accepts writes")

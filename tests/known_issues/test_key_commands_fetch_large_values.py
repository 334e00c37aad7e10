"""EXISTS, TYPE and TTL fetch a large value from the store, although their replies do not depend on it."""

import os

import pytest

from harness.client import get_error_code

pytestmark = pytest.mark.known_issue("these reads use the lookup of GET")

KEY_COUNT = 200
VALUE_BYTES = 100_000


@pytest.mark.parametrize("command", ["EXISTS", "TYPE", "TTL"])
def test_command_does_not_fetch_the_value(cluster, command, has_trigger):
    """The control sends DEL, which also needs only the existence of the key."""
    primary = cluster.start_primary()
    client = primary.connect()
    client.call_pipelined(["SET", f"page{index}", os.urandom(VALUE_BYTES), "EX", 3600] for index in range(KEY_COUNT))
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "marker"))
    assert primary.stop() == 0
    primary = cluster.start_primary(memory_cache="8MiB", checkpoint_interval="1h")
    primary.wait_for_info(warm=1)
    client = primary.connect()
    start_bytes = client.get_info()["store_bytes_read_total"]

    replies = client.call_pipelined([command if has_trigger else "DEL", f"page{index}"] for index in range(KEY_COUNT))
    assert not any(map(get_error_code, replies))
    assert client.get_info()["store_bytes_read_total"] - start_bytes < KEY_COUNT * VALUE_BYTES / 4

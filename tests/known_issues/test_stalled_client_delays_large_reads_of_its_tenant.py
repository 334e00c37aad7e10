"""A client that does not receive its large reply delays the other large reads of its tenant by seconds."""

import time

import pytest

pytestmark = pytest.mark.known_issue("only one client at a time may exceed the limit of client memory", is_long=True)

ROW_COUNT = 60
VALUE = bytes(1 << 20)
MAX_DURATION_S = 2


def test_large_read_passes_a_stalled_client(cluster, has_trigger):
    """The stalled client has requested 60 MiB. In the control, it receives them."""
    primary = cluster.start_primary(memory_cache="1GiB", client_buffer_limit="128MiB")
    client, other = primary.connect(), primary.connect()
    client.write("TABLE.CREATE", "shop:images")
    for index in range(ROW_COUNT):
        client.write("ROW.PUT", "shop:images", index, VALUE)
    other.send("ROW.SCAN", "shop:images", "LIMIT", ROW_COUNT)
    if has_trigger:
        assert other.stream.peek(1).startswith(b"*")
    else:
        other.receive()

    start_time = time.monotonic()
    client.read("ROW.SCAN", "shop:images", "LIMIT", 10)
    duration_s = time.monotonic() - start_time
    assert duration_s < MAX_DURATION_S, f"expected a scan of 10 MiB within {MAX_DURATION_S} s, got {duration_s:.1f} s"

"""SCAN starts again whenever the key of its cursor is deleted and merged, and the call goes to another node."""

import pytest

# Not strict: with delays between its steps, the scan can end.
pytestmark = pytest.mark.known_issue("a cursor is a hash of the next key")

KEYS = [b"key%02d" % index for index in range(10)]
MAX_CALL_COUNT = 20


def test_scan_of_ten_keys_ends(cluster, has_trigger):
    """The next key is absent during each call. In the control, all calls go to one node."""
    primary = cluster.start_primary()
    writer = primary.connect()
    assert writer.call("MSET", *(field for key in KEYS for field in (key, "value"))) == "OK"
    follower = cluster.start_follower()
    readers = [primary.connect(), (follower if has_trigger else primary).connect()]
    cursor, deleted_key = b"0", None
    for call_index in range(MAX_CALL_COUNT):
        cursor, keys = readers[call_index % 2].call("SCAN", cursor, "COUNT", 2)
        if cursor == b"0":
            return
        next_key = min(key for key in KEYS if key > max(keys) and key != deleted_key)
        if deleted_key:
            assert writer.call("SET", deleted_key, "value") == "OK"
        assert writer.call("DEL", next_key) == 1
        deleted_key = next_key
        primary.wait_for_checkpoint(position := writer.write("TABLE.CREATE", f"marker{call_index}"))
        follower.wait_for_checkpoint(position)
    pytest.fail(f"expected a SCAN of {len(KEYS)} keys to end within {MAX_CALL_COUNT} calls")

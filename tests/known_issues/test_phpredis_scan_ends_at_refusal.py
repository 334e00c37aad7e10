"""The usual loop around phpredis's scan() ends at a refusal, as it does after the last key."""

import pytest

from harness.php import run_with_session

# Not strict: a slow client stays within its tenant's limit.
pytestmark = pytest.mark.known_issue("phpredis 5 returns false both for an error and at the end of an iteration")

KEY_COUNT = 200
PROGRAM = """
    $keys = [];
    $cursor = null;
    try {
        while (($page = $redis->scan($cursor, '*', 10)) !== false) $keys = array_merge($keys, $page);
        echo count(array_unique($keys));
    } catch (RedisException) {
        echo 'exception';
    }
"""


def test_scan_returns_every_key_or_throws(cluster, tmp_path, has_trigger):
    (tmp_path / "tenants").write_text("redis reads=2\n" if has_trigger else "")
    primary = cluster.start_primary(tenants_file=tmp_path / "tenants")
    assert primary.connect().call("MSET", *(field for key in range(KEY_COUNT) for field in (key, "value"))) == "OK"
    assert run_with_session(primary.port, PROGRAM) in ([str(KEY_COUNT)], ["exception"])

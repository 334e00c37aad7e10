"""Writes whose arguments are within their limit, but whose log records are about twice as large."""

import pytest

from harness.client import get_error_code

pytestmark = pytest.mark.heavy

MIB = 1 << 20


@pytest.mark.parametrize(("argument_mib", "is_refused"), [(61, False), (63.99, True)])
def test_transaction_that_writes_old_values_again(cluster, argument_mib, is_refused):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary(memory_cache="4GiB", write_timeout="60s")
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    for index in range(4):
        client.write("ROW.PUT", "t", f"large{index}", bytes(16 * MIB))
    commands = [["ROW.EXPIRE", "t", f"large{index}", 3_600_000] for index in range(4)]
    row_count = int(argument_mib * 1024)
    for first_row in range(0, row_count, 1024):
        rows = range(first_row, min(first_row + 1024, row_count))
        commands.append(["ROW.PUTEX", "t", 3_600_000, *(part for row in rows for part in (b"%08d" % row, bytes(1015)))])
    reply = client.call_transaction(*commands)
    assert get_error_code(reply) == ("ERR" if is_refused else None), reply
    assert ("limit of 126 MiB of log" in str(reply)) == is_refused
    client.write("ROW.PUT", "t", "later", "value")
    assert client.read_latest("ROW.COUNT", "t") == 5 + (0 if is_refused else row_count)

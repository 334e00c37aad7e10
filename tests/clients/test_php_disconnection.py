"""The PHP example throws the right exception if the connection ends inside a reply."""

import socket
import threading
from pathlib import Path

import pytest

from harness.ports import LOOPBACK
from harness.process import run_program
from harness.requirements import require_program

SESSION_PATH = Path(__file__).parents[2] / "examples/php/Session.php"
SCRIPT = r"""
require $argv[2];
$redis = new Redis();
$redis->connect('127.0.0.1', (int) $argv[1], 1.0);
try {
    (new Fstore\Session($redis))->executeTransaction(['ROW.INCRBY', 't', 'n', 777]);
} catch (RedisException $error) {
    echo "RedisException ", $error->getMessage();
}
"""


def forward_until_pattern(listener, target_port, pattern):
    """Serves one connection, and closes it after `pattern` in a reply."""
    with listener:
        client = listener.accept()[0]
    with client, socket.create_connection((LOOPBACK, target_port)) as node:
        while request := client.recv(65536):
            node.sendall(request)
            prefix, match, _ = node.recv(65536).partition(pattern)
            client.sendall(prefix + match)
            if match:
                return


@pytest.mark.parametrize(("pattern", "is_committed"), [(b"+O", False), (b"+Q", False), (b":77", True)])
def test_disconnection_inside_a_reply_throws(cluster, pattern, is_committed):
    require_program("php")
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    port = cluster.reserve_ports()
    listener = socket.create_server((LOOPBACK, port))
    threading.Thread(target=forward_until_pattern, args=(listener, primary.port, pattern), daemon=True).start()
    result = run_program("php", "-r", SCRIPT, port, SESSION_PATH)
    assert result.stdout.startswith("RedisException"), result
    assert ("COMMITTED" in result.stdout) == is_committed, result
    assert client.read_latest("ROW.GET", "t", "n") == (b"777" if is_committed else None)

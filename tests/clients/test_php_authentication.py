"""phpredis repeats AUTH when it reconnects, also inside close(), and keeps the socket if that times out."""

import subprocess
from pathlib import Path

from harness.requirements import require_program
from harness.security import format_user_line, get_password
from harness.waiting import wait_until

SESSION_PATH = Path(__file__).parents[2] / "examples/php/Session.php"
SCRIPT = r"""
require $argv[3];
$redis = new Redis();
$redis->connect('127.0.0.1', (int) $argv[1], 1.0);
$redis->auth(['admin', $argv[2]]);
$session = new Fstore\Session($redis);
echo "connected\n";
while ($line = fgets(STDIN)) {
    $redis->setOption(Redis::OPT_READ_TIMEOUT, $line === "read\n" ? 0.5 : 60);
    try {
        $line === "read\n" ? $session->executeRead('ROW.GET', 't', 'n')
            : $session->executeTransaction(['ROW.INCRBY', 't', 'n', 1]);
        echo "success\n";
    } catch (Throwable $error) {
        echo get_class($error), "\n";
    }
}
"""


def test_transaction_after_a_pause_gets_its_own_reply(cluster, tmp_path):
    require_program("php")
    users_path = tmp_path / "users"
    users_path.write_text(format_user_line("admin", "write=*"))
    cluster.start_store()
    primary = cluster.spawn_node("primary", users_file=users_path)
    client = wait_until(primary.connect, "the primary listens")
    client.call("AUTH", "admin", get_password("admin"))
    wait_until(lambda: isinstance(client.call("TABLE.CREATE", "t"), int), "a write commits")
    arguments = ["php", "-r", SCRIPT, str(primary.port), get_password("admin"), SESSION_PATH]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as php:

        def execute_operation(name):
            php.stdin.write(name + "\n")
            return php.stdout.readline().strip()

        php.stdout.readline()
        primary.pause()
        for _ in range(2):
            assert execute_operation("read") == "RedisException"
        primary.resume()
        outcomes = [execute_operation("write") for _ in range(2)]
    assert outcomes in (["RedisException", "success"], ["success", "success"])
    assert int(client.read_latest("ROW.GET", "t", "n")) == outcomes.count("success")

"""A late integer reply must not pass for the reply to the connection check of Session.php."""

from pathlib import Path

from harness.process import run_program
from harness.requirements import require_program

SESSION_PATH = Path(__file__).parents[2] / "examples/php/Session.php"
SCRIPT = r"""
require $argv[2];
$redis = new Redis();
$redis->connect('127.0.0.1', (int) $argv[1], 1.0);
$redis->setOption(Redis::OPT_READ_TIMEOUT, 0.002);
try {
    $redis->rawCommand('ROW.PUT', 't', 'other', 1);
} catch (RedisException) {
}
$redis->setOption(Redis::OPT_READ_TIMEOUT, 10);
try {
    (new Fstore\Session($redis))->executeTransaction(['ROW.INCRBY', 't', 'n', 1]);
    echo 'success';
} catch (Throwable $error) {
    echo get_class($error);
}
usleep(500000);
"""


def test_transaction_after_a_late_write_reply_reports_its_outcome(cluster):
    require_program("php")
    cluster.start_store(latency_profile="s3")
    primary = cluster.start_primary()
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    outcome = run_program("php", "-r", SCRIPT, primary.port, SESSION_PATH).stdout
    assert (outcome, client.read_latest("ROW.GET", "t", "n")) in [("success", b"1"), ("RedisException", None)]

<?php
// Prints the outcome of Redis::exec() for a command that is queued, and then fails because of another connection.
// Usage: php phpredis_exec.php PORT QUEUED_COMMAND OTHER_COMMAND
declare(strict_types=1);

[$redis, $other] = [new Redis(), new Redis()];
$redis->connect('127.0.0.1', (int) $argv[1]);
$other->connect('127.0.0.1', (int) $argv[1]);
$redis->multi()->rawCommand(...explode(' ', $argv[2]));
$other->rawCommand(...explode(' ', $argv[3]));
$redis->setOption(Redis::OPT_READ_TIMEOUT, 2);
try {
    $outcome = $redis->exec();
} catch (RedisException $error) {
    $outcome = $error->getMessage();
}
echo json_encode($outcome), "\n";

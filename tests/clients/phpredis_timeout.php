<?php
// Lets the read of the row `late` time out and then finish, and prints the row `next`.
// Usage: php phpredis_timeout.php PORT
declare(strict_types=1);

require __DIR__ . '/../../examples/php/Session.php';

[$redis, $writer] = [new Redis(), new Redis()];
$redis->connect('127.0.0.1', (int) $argv[1]);
$writer->connect('127.0.0.1', (int) $argv[1]);
$session = new Fstore\Session($redis, $writer->rawCommand('ROW.PUT', 'table', 'other', 1) + 1);
$redis->setOption(Redis::OPT_READ_TIMEOUT, 0.1);
try {
    $session->executeRead('ROW.GET', 'table', 'late', 'WAIT', 30000);
} catch (RedisException) {
    echo "timeout\n";
}
$redis->setOption(Redis::OPT_READ_TIMEOUT, 30);
$writer->rawCommand('ROW.PUT', 'table', 'other', 2);
echo $session->executeRead('ROW.GET', 'table', 'next', 'WAIT', 30000), "\n";

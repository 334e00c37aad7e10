<?php
// Executes requests with phpredis, each on a new connection; see Driver in test_libraries.py.
declare(strict_types=1);

require __DIR__ . '/../../examples/php/Session.php';

function findPrimary(array $ports): array
{
    foreach ($ports as $port) {
        try {
            if ($address = (new RedisSentinel('127.0.0.1', (int) $port, 2.0, null, 0, 2.0))->getMasterAddrByName('fstore')) {
                return $address;
            }
        } catch (RedisException $error) {
            error_log("port $port: {$error->getMessage()}");
        }
    }
    throw new RedisException('no node names a primary');
}

function executeCommands(string $host, string $port, array $commands): mixed
{
    $redis = new Redis();
    $redis->connect($host, (int) $port, 2.0);
    $redis->setOption(Redis::OPT_READ_TIMEOUT, 15);
    if (count($commands) > 1) {
        return (new Fstore\Session($redis))->executeTransaction(...$commands);
    }
    $reply = $redis->rawCommand(...$commands[0]);
    return $reply !== false ? $reply : throw new RedisException($redis->getLastError() ?? 'no reply');
}

while ($line = fgets(STDIN)) {
    try {
        [$host, $port] = $argv[1] === 'router' ? ['127.0.0.1', $argv[2]] : findPrimary(array_slice($argv, 2));
        $response = ['reply' => executeCommands($host, $port, json_decode($line))];
    } catch (RedisException $error) {
        $response = ['error' => $error->getMessage()];
    }
    echo json_encode($response), "\n";
}

<?php
// Usage: php php_session.php PORT. Runs requests of one session with phpredis's handler, and prints what they see.
set_error_handler(fn($level, $message) => throw new ErrorException($message));
ini_set('session.save_handler', 'redis');
ini_set('session.save_path', "tcp://127.0.0.1:$argv[1]?database=2&timeout=90&read_timeout=90");
ini_set('session.gc_maxlifetime', '3600');
ini_set('session.use_strict_mode', '1');

$server = new Redis();
$server->connect('127.0.0.1', (int) $argv[1]);
$server->select(2);
$results = [];
foreach ([1, 1, 0] as $added_count) { // Without a change, the handler only renews the deadline.
    session_start();
    $results[] = $_SESSION['count'] = ($_SESSION['count'] ?? 0) + $added_count;
    session_write_close();
}
$remaining_s = $server->ttl('PHPREDIS_SESSION:' . session_id());
$results[] = $remaining_s > 3000 && $remaining_s <= 3600;

session_start();
session_regenerate_id(true);
session_write_close();
$results[] = $server->keys('*') === ['PHPREDIS_SESSION:' . session_id()];
session_start();
$results[] = $_SESSION['count'];
session_destroy();
$results[] = $server->dbSize();
echo json_encode($results);

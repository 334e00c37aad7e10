<?php
// A shop that connects for each request. GET shows the stock of kettles, and POST buys one.
// Usage: SHOP_DATABASE=HOST:PORT php -S 127.0.0.1:8080 shop.php
declare(strict_types=1);

require __DIR__ . '/Session.php';

function buyKettle(Fstore\Session $session): string
{
    try {
        $session->executeTransaction(
            ['ROW.INCRBY', 'kiosk:stock', 'kettle', -1, 'MIN', 0],
            ['ROW.PUT', 'kiosk:orders', bin2hex(random_bytes(16)), 'kettle'],
        );
        return 'sold';
    } catch (RedisException $error) {
        return str_starts_with($error->getMessage(), 'CONFLICT') ? 'sold out' : throw $error;
    }
}

/** Each position has its own cookie, so that the late response of a concurrent request cannot replace a higher one. */
function storePosition(int $position, array $previousCookies): void
{
    $options = ['path' => '/', 'httponly' => true, 'samesite' => 'Lax'];
    setcookie("position-$position", (string) $position, $options);
    foreach (array_diff(array_keys($previousCookies), ["position-$position"]) as $name) {
        setcookie($name, '', $options);
    }
}

$cookies = array_filter($_COOKIE, fn ($name) => preg_match('/^position(-\d+)?\z/', "$name"), ARRAY_FILTER_USE_KEY);
$address = parse_url('tcp://' . (getenv('SHOP_DATABASE') ?: '127.0.0.1:7399'));
$redis = new Redis();
$session = new Fstore\Session($redis, max([0, ...array_map('intval', $cookies)]));
$text = '';
try {
    $redis->connect($address['host'], $address['port'], 1.0);
    $redis->setOption(Redis::OPT_READ_TIMEOUT, 15);
    if ($_SERVER['REQUEST_METHOD'] === 'POST') {
        $text = buyKettle($session) . "\n";
    }
    $text .= sprintf("%d in stock\n", $session->executeRead('ROW.GET', 'kiosk:stock', 'kettle'));
} catch (RedisException $error) {
    error_log($error->getMessage());
    if (str_starts_with($error->getMessage(), 'DIVERGED ')) {
        $session->position = 0;
        http_response_code(409);
        $text .= "the shop was restored from a backup that lacks recent changes\n";
    } else {
        // After INDETERMINATE or a lost connection, the purchase may have committed. So it is not repeated.
        http_response_code(503);
        $text .= "the database is unavailable\n";
    }
}
storePosition($session->position, $cookies);
header('Content-Type: text/plain');
echo $text;

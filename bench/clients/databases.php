<?php
// The same operations on one table of each system. A failed request throws RedisException or RuntimeException.
declare(strict_types=1);

const HOST = '127.0.0.1';
const TIMEOUT_S = 15;

interface Database
{
    public function __construct(int $port);

    /** Replaces the table by one with `$rows`. */
    public function createTable(array $rows): void;

    public function readRow(string $key, bool $isLatest): ?string;

    public function writeRow(string $key, string $value): void;

    /** Writes `$value` and `$newRows` atomically if the row has the value `$expected`, and returns whether it had. */
    public function replaceRow(string $key, string $expected, string $value, array $newRows): bool;

    public function incrementRow(string $key): int;
}

final class Fstore implements Database
{
    private const TABLE = 'application:rows';
    private Redis $redis;

    public function __construct(int $port)
    {
        $this->redis = new Redis();
        $this->redis->connect(HOST, $port, TIMEOUT_S, null, 0, TIMEOUT_S);
    }

    private function callCommand(string ...$words): mixed
    {
        $reply = $this->redis->rawCommand(...$words);
        return $reply === false ? throw new RedisException((string) $this->redis->getLastError()) : $reply;
    }

    public function createTable(array $rows): void
    {
        if ($this->callCommand('TABLE.LIST', 'PREFIX', self::TABLE)[2]) {
            $this->callCommand('TABLE.DROP', self::TABLE);
        }
        $this->callCommand('TABLE.CREATE', self::TABLE);
        $this->callCommand('ROW.PUT', self::TABLE, ...array_merge(...array_map(null, array_keys($rows), $rows)));
    }

    public function readRow(string $key, bool $isLatest): ?string
    {
        $value = $this->callCommand('ROW.GET', self::TABLE, $key, ...($isLatest ? ['LATEST'] : []))[2];
        return is_string($value) ? $value : null;
    }

    public function writeRow(string $key, string $value): void
    {
        $this->callCommand('ROW.PUT', self::TABLE, $key, $value);
    }

    public function replaceRow(string $key, string $expected, string $value, array $newRows): bool
    {
        $replacement = ['ROW.CAS', self::TABLE, $key, 'EXPECT', $expected, 'PUT', $value];
        $puts = array_map(fn ($key, $value) => ['ROW.PUT', self::TABLE, $key, $value], array_keys($newRows), $newRows);
        try {
            foreach ($puts ? [['MULTI'], $replacement, ...$puts, ['EXEC']] : [$replacement] as $words) {
                $this->callCommand(...$words);
            }
            return true;
        } catch (RedisException $error) {
            return str_starts_with($error->getMessage(), 'CONFLICT') ? false : throw $error;
        }
    }

    public function incrementRow(string $key): int
    {
        return (int) $this->callCommand('ROW.INCRBY', self::TABLE, $key, '1')[1];
    }
}

final class Postgresql implements Database
{
    private PgSql\Connection $connection;

    public function __construct(int $port)
    {
        $parameters = 'host=' . HOST . " port=$port user=postgres sslmode=disable gssencmode=disable";
        $this->connection = pg_connect($parameters, PGSQL_CONNECT_FORCE_NEW) ?: throw new RuntimeException('no connection');
    }

    /** Returns the first column of the first row. */
    private function runQuery(string $query, string ...$parameters): ?string
    {
        $result = pg_query_params($this->connection, $query, $parameters);
        return pg_fetch_row($result ?: throw new RuntimeException(pg_last_error($this->connection)))[0] ?? null;
    }

    public function createTable(array $rows): void
    {
        $this->runQuery('SET synchronous_commit = remote_apply');
        $this->runQuery('DROP TABLE IF EXISTS rows');
        $this->runQuery('CREATE TABLE rows (key text PRIMARY KEY, value text)');
        $this->runQuery('INSERT INTO rows SELECT * FROM json_each_text($1)', json_encode($rows));
    }

    public function readRow(string $key, bool $isLatest): ?string
    {
        return $this->runQuery('SELECT value FROM rows WHERE key = $1', $key);
    }

    public function writeRow(string $key, string $value): void
    {
        $this->runQuery('INSERT INTO rows VALUES ($1, $2)', $key, $value);
    }

    public function replaceRow(string $key, string $expected, string $value, array $newRows): bool
    {
        $update = 'UPDATE rows SET value = $3 WHERE key = $1 AND value = $2 RETURNING key';
        if (!$newRows) {
            return $this->runQuery($update, $key, $expected, $value) !== null;
        }
        $insert = 'INSERT INTO rows SELECT new.* FROM updated, json_each_text($4) AS new RETURNING key';
        return $this->runQuery("WITH updated AS ($update) $insert", $key, $expected, $value, json_encode($newRows)) !== null;
    }

    public function incrementRow(string $key): int
    {
        return (int) $this->runQuery('UPDATE rows SET value = value::bigint + 1 WHERE key = $1 RETURNING value', $key);
    }
}

/** Uses the JSON gateway, since PHP has no gRPC. */
final class Etcd implements Database
{
    private const MAX_TRANSACTION_SIZE = 128;
    private mixed $socket;

    public function __construct(int $port)
    {
        $this->socket = fsockopen(HOST, $port, timeout: TIMEOUT_S) ?: throw new RuntimeException('no connection');
    }

    private function sendRequest(string $method, array $request): object
    {
        $body = json_encode($request);
        fwrite($this->socket, "POST /v3/kv/$method HTTP/1.1\r\nHost: etcd\r\nContent-Length: " . strlen($body) . "\r\n\r\n$body");
        $header = (string) stream_get_line($this->socket, 4096, "\r\n\r\n");
        $reply = '';
        if (preg_match('/^Content-Length: (\d+)/mi', $header, $match)) {
            $reply = stream_get_contents($this->socket, (int) $match[1]);
        } else {
            while ($size = hexdec(trim((string) fgets($this->socket)))) {
                $reply .= substr(stream_get_contents($this->socket, $size + 2), 0, -2);
            }
            while (trim((string) fgets($this->socket)) !== '') { // The trailers.
            }
        }
        return str_starts_with($header, 'HTTP/1.1 200') ? json_decode($reply) : throw new RuntimeException($reply);
    }

    private static function formatPuts(array $rows): array
    {
        $formatPut = fn ($key, $value) => ['requestPut' => array_map('base64_encode', compact('key', 'value'))];
        return array_map($formatPut, array_keys($rows), $rows);
    }

    public function createTable(array $rows): void
    {
        foreach (array_chunk(self::formatPuts($rows), self::MAX_TRANSACTION_SIZE) as $puts) {
            $this->sendRequest('txn', ['success' => $puts]);
        }
    }

    public function readRow(string $key, bool $isLatest): ?string
    {
        $reply = $this->sendRequest('range', ['key' => base64_encode($key), 'serializable' => !$isLatest]);
        return isset($reply->kvs) ? base64_decode($reply->kvs[0]->value) : null;
    }

    public function writeRow(string $key, string $value): void
    {
        $this->sendRequest('put', array_map('base64_encode', compact('key', 'value')));
    }

    public function replaceRow(string $key, string $expected, string $value, array $newRows): bool
    {
        $comparison = ['key' => base64_encode($key), 'target' => 'VALUE', 'value' => base64_encode($expected)];
        $puts = self::formatPuts([$key => $value] + $newRows);
        return $this->sendRequest('txn', ['compare' => [$comparison], 'success' => $puts])->succeeded ?? false;
    }

    public function incrementRow(string $key): int
    {
        throw new RuntimeException('etcd has no increment');
    }
}

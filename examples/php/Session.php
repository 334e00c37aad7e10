<?php
declare(strict_types=1);

namespace Fstore;

use Redis;
use RedisException;
use Throwable;
use TypeError;
use ValueError;

/**
 * The reads and writes of one web request. They never go back behind $position, which the application keeps between
 * the requests of a user. Every method throws RedisException, with the server's error or that of the connection.
 * DIVERGED means that the database lacks a write which the user has seen. Set $position to 0 to go on without it.
 * COMMITTED means that the transaction has committed, but that its result may be truncated. Do not repeat it.
 * If the error has no position, $position includes the transaction only after the session's next read or write.
 */
final class Session
{
    /** It lists no table, so a router does not make other tenants' reads wait for its position. */
    private const CHEAP_READ = ['TABLE.LIST', 'LIMIT', 0];
    private const POSITION_ERROR = '/^\w+ position=(\d+) /';

    /** True if a transaction has committed at an unknown position, which may exceed $position. */
    private bool $needsBarrier = false;
    /** True if the last command may have left an open transaction or a part of its reply on the connection. */
    private bool $needsClose = false;
    private bool $hasUsedConnection = false;

    public function __construct(private readonly Redis $redis, public int $position = 0)
    {
    }

    /** Returns the result of a ROW or TABLE command, with false for a missing row. */
    public function executeRead(string|int ...$command): mixed
    {
        if (!self::reportsPosition($command)) {
            throw new ValueError('expected a ROW or TABLE command; send other reads directly');
        }
        // AFTER, even AFTER 0, saves the request to the store that a connection's first read otherwise takes.
        $command = [...$command, 'AFTER', $this->position, ...($this->needsBarrier ? ['BARRIER'] : [])];
        try {
            $reply = $this->executeCommands($command);
        } catch (RedisException $error) {
            if (!str_starts_with($error->getMessage(), 'BEHIND ')) {
                throw $error;
            }
            // This read has every position that the database has ever reported. A standby refuses LATEST, since its
            // source may be ahead.
            try {
                [$newestPosition] = $this->executeCommands([...self::CHEAP_READ, 'BARRIER', 'LATEST']);
            } catch (RedisException $checkError) {
                throw str_starts_with($checkError->getMessage(), 'STALE ') ? $error : $checkError;
            }
            if ($newestPosition < $this->position) {
                throw new RedisException("DIVERGED this database lacks the write at position $this->position");
            }
            $reply = $this->executeCommands($command);
        }
        $this->advancePosition($reply[0]);
        $this->needsBarrier = false;
        return $reply[2];
    }

    /**
     * Commits all of the writes or none, and returns their replies. Arguments are strings or numbers. String commands
     * report no position, so $position includes a transaction of only those after the session's next read.
     */
    public function executeTransaction(array ...$commands): array
    {
        foreach (array_merge(...$commands) as $argument) {
            if (!is_string($argument) && !is_int($argument) && !is_float($argument)) {
                throw new TypeError('an argument is ' . get_debug_type($argument) . ', expected a string or a number');
            }
        }
        // Without AFTER, the write's position would replace one that the database has lost.
        $replies = $this->executeCommands(['MULTI'], ...$commands, ...[['EXEC', 'AFTER', $this->position]]);
        $positions = self::listPositions($commands, $replies);
        $this->advancePosition(max([0, ...$positions]));
        $this->needsBarrier = $positions === [] && ($this->needsBarrier || $commands !== []);
        return $replies;
    }

    private function advancePosition(int $position): void
    {
        $this->position = max($this->position, $position);
    }

    private static function reportsPosition(array $command): bool
    {
        return preg_match('/^(ROW|TABLE|IMPORT|EXPORT)\./i', (string) reset($command)) === 1;
    }

    /** Returns the positions in the $replies of a transaction's $commands, by the index of the command. */
    private static function listPositions(array $commands, array $replies): array
    {
        $replies = array_intersect_key($replies, array_filter($commands, self::reportsPosition(...)));
        return array_map(fn ($reply) => is_array($reply) ? $reply[0] : $reply, $replies);
    }

    /** A persistent connection gets DIVERGED also for a lost write that an earlier request has seen on it. */
    private function executeCommands(array ...$commands): array
    {
        $isFirstUse = !$this->hasUsedConnection;
        $this->hasUsedConnection = true;
        try {
            return $this->sendCommands(...$commands);
        } catch (RedisException $error) {
            if (!$isFirstUse || !str_starts_with($error->getMessage(), 'DIVERGED ')) {
                throw $error;
            }
            return $this->sendCommands(...$commands); // The error has closed that connection.
        }
    }

    /**
     * Sends each command once the previous one has succeeded, all on one connection, and returns the last reply.
     * In phpredis 5, exec() waits for the read timeout: after multi() if EXEC fails, and after pipeline() once for each
     * reply that a lost connection owes.
     */
    private function sendCommands(array ...$commands): array
    {
        $maxRetries = $this->redis->getOption(Redis::OPT_MAX_RETRIES);
        $database = 0;
        try {
            $database = (int) $this->redis->getDbNum();
            $this->checkConnection();
            // After a reconnection, phpredis would send the remaining commands without MULTI, or wait without a
            // timeout for the rest of a value.
            $this->redis->setOption(Redis::OPT_MAX_RETRIES, 0);
            foreach ($commands as $command) {
                $reply = $this->executeCommand($command);
            }
            $this->checkLastInteger($reply, $command[0] === 'EXEC' ? array_slice($commands, 1, -1) : null);
            return $reply;
        } catch (Throwable $error) {
            if (preg_match(self::POSITION_ERROR, $error->getMessage(), $match)) {
                $this->advancePosition((int) $match[1]);
            } else {
                // This discards an open transaction. After a timeout phpredis keeps the socket, and would return the
                // late reply for the next command.
                $this->needsClose = true;
            }
            throw $error;
        } finally {
            $this->redis->setOption(Redis::OPT_MAX_RETRIES, $maxRetries);
            // Only here, because close() first reconnects if the connection is closed, which can throw.
            if ($this->needsClose) {
                $this->resetConnection($database);
            }
        }
    }

    /** After close(), phpredis reconnects without SELECT, so string commands would use the keys of database 0. */
    private function resetConnection(int $database): void
    {
        $this->redis->close();
        try {
            if ($database === 0 || $this->redis->select($database)) {
                return;
            }
        } catch (RedisException) {
        }
        try {
            // After a failed connect(), every command throws until the application connects again.
            $this->redis->connect('/dev/null');
        } catch (RedisException) {
        }
    }

    /**
     * Replaces a connection that was closed while idle, and fails if it has late replies to earlier commands.
     * phpredis keeps the socket after a read timeout, and after a timeout of AUTH even despite close().
     */
    private function checkConnection(): void
    {
        $nonce = bin2hex(random_bytes(8));
        try {
            $reply = $this->executeCommand(['ECHO', $nonce]);
        } catch (RedisException $error) {
            // An error with a position, such as CONFLICT, would pass for the answer to the caller's request.
            if (!preg_match(self::POSITION_ERROR, $error->getMessage())) {
                throw $error;
            }
            $reply = null;
        }
        if ($reply !== $nonce) {
            throw new RedisException('the connection had a late reply to an earlier command');
        }
    }

    /** phpredis accepts the first digits of an integer if the connection ends there. $writes is null for a read. */
    private function checkLastInteger(array $reply, ?array $writes): void
    {
        if (!self::endsWithInteger($reply)) {
            return;
        }
        $positions = self::listPositions($writes ?? [], $reply);
        $lastPosition = is_int(end($reply)) && isset($positions[array_key_last($reply)]) ? array_pop($positions) : null;
        $position = array_pop($positions); // It is complete.
        if ($position !== null && $lastPosition === $position) {
            return; // All commands of a transaction report the same position.
        }
        try {
            $this->executeCommand(['ECHO', '']);
        } catch (RedisException $error) {
            // An error reply, such as NOAUTH, also follows the whole integer.
            if (preg_match('/^[A-Z]{2,} /', $error->getMessage())) {
                return;
            }
            if ($writes === null) {
                throw $error;
            }
            $this->needsClose = true;
            $this->needsBarrier = $this->needsBarrier || $position === null;
            $prefix = $position === null ? 'COMMITTED' : "COMMITTED position=$position";
            throw new RedisException("$prefix the connection ended, possibly inside the reply's last integer", 0, $error);
        }
    }

    private function executeCommand(array $command): mixed
    {
        $this->redis->clearLastError();
        $startTimeNs = hrtime(true);
        $timeoutNs = $this->getReadTimeoutNs();
        try {
            $reply = $this->redis->rawCommand(...$command);
        } finally {
            // After a timeout inside a reply, phpredis continues to parse it, and returns wrong lengths and bytes.
            $hasTimedOut = hrtime(true) - $startTimeNs >= $timeoutNs;
            $this->needsClose = $hasTimedOut;
        }
        // phpredis throws some errors, and returns false for others, or null if the reply ends after its first byte.
        if ($reply === false || $reply === null) {
            throw new RedisException($this->redis->getLastError() ?? 'no reply');
        }
        if ($hasTimedOut && $command[0] === 'EXEC') {
            $this->needsBarrier = true;
            throw new RedisException('COMMITTED the reply was incomplete at the read timeout');
        }
        if ($hasTimedOut) {
            throw new RedisException('the reply was incomplete at the read timeout');
        }
        return $reply;
    }

    /** Returns INF if there is no timeout. PHP rounds the timeout of a socket down to milliseconds. */
    private function getReadTimeoutNs(): float
    {
        $seconds = $this->redis->getOption(Redis::OPT_READ_TIMEOUT) ?: (int) ini_get('default_socket_timeout');
        return $seconds > 0 ? (ceil($seconds * 1e3) - 1) * 1e6 : INF;
    }

    private static function endsWithInteger(mixed $reply): bool
    {
        return is_array($reply) ? self::endsWithInteger(end($reply)) : is_int($reply);
    }
}

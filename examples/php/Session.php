<?php
declare(strict_types=1);

namespace Fstore;

use Redis;
use RedisException;

/**
 * The reads and writes of one web request. They never go back behind $position, which the application keeps between
 * the requests of a user. Every method throws RedisException, with the server's error or that of the connection.
 */
final class Session
{
    public function __construct(private readonly Redis $redis, public int $position = 0)
    {
    }

    /** Returns the result of a read, with false for a missing row. */
    public function executeRead(string|int ...$command): mixed
    {
        try {
            // AFTER, even AFTER 0, saves the request to the store that a connection's first read otherwise takes.
            $reply = $this->executePipeline([...$command, 'AFTER', $this->position]);
        } catch (RedisException $error) {
            if (!preg_match('/^(BEHIND|DIVERGED) /', $error->getMessage())) {
                throw $error;
            }
            // The position may be that of another database, or lost in a restore. BARRIER is monotonic without one.
            $reply = $this->executePipeline([...$command, 'BARRIER']);
        }
        [$this->position, , $result] = $reply;
        return $result;
    }

    /** Commits all of the writes or none, and returns their replies. */
    public function executeTransaction(array ...$commands): array
    {
        // Redis::exec() of phpredis 5 waits for its timeout after an error. And outside a pipeline, phpredis could
        // reconnect after a raw MULTI, and send the remaining commands without it.
        $replies = $this->executePipeline(['MULTI'], ...$commands, ...[['EXEC']]);
        foreach ($replies as $reply) {
            $this->position = max($this->position, is_array($reply) ? $reply[0] : $reply);
        }
        return $replies;
    }

    /** Returns the last reply. */
    private function executePipeline(array ...$commands): array
    {
        $this->redis->clearLastError();
        $this->redis->pipeline();
        foreach ($commands as $command) {
            $this->redis->rawCommand(...$command);
        }
        try {
            // phpredis throws some errors, and returns false for others.
            $reply = $this->redis->exec()[count($commands) - 1] ?? false;
            return is_array($reply) ? $reply : throw new RedisException($this->redis->getLastError() ?? 'no reply');
        } catch (RedisException $error) {
            if (preg_match('/^\w+ position=(\d+)/', $error->getMessage(), $match)) {
                $this->position = max($this->position, (int) $match[1]);
            } else {
                // After a timeout phpredis keeps the socket, and would return the late reply for the next command.
                $this->redis->close();
            }
            throw $error;
        }
    }
}

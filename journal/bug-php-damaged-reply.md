# The PHP example returned a truncated integer

**Found by** an independent tester (a model) of the clients.

**Symptom.** A connection that closed inside the last integer made `ROW.COUNT` return 12 for 1234. After a restart of the router, the next
transaction committed but threw `no reply`. A connection that goes silent inside a value blocks the read beyond its timeout.

**Cause.** phpredis 5.3.7 accepts a line without its end, and repeats the read of a value after each timeout. A pipeline in which it
reconnects returns no replies.

**Fix.** `Session.php` uses no pipeline, and sends `ECHO` on the same connection after a reply that ends with an integer. It first also
discarded every reply that outlasted the timeout, on the guess that a value would be damaged too. With a timeout of 1 s, a value that
stalled for 1.5 s was intact and one that stalled for 2.5 s threw, so that check was removed, [wrongly](bug-php-timeout-corrupts-reply.md).

**Open.** The blocked read is a loop inside the extension, which PHP code cannot interrupt. An example with its own socket would avoid it,
but could not use the application's `Redis` object and its TLS settings. Tried against a mock that sends 3,000 of 4,000 bytes, and still blocked after 6 s: `pcntl_alarm()`
with a handler that throws, `set_time_limit()`, `OPT_TCP_KEEPALIVE` and `default_socket_timeout`. `get_resources()` could yield the extension's stream, but not
tell which `Redis` object, and so which user, it belongs to. The
stream whose `ftell()` changes with a command would identify it, but a `pconnect()` stream is listed only in the web request that opened it (tried with `php -S`).
Each timeout after the first makes the loop expect one more byte, so it stays blocked in a reply's last value after the silence ends. A pipelined `ECHO` could supply those bytes. That was rejected
without a trial, since a pipeline makes every lost connection cost a read timeout.

**Test.** The two tests `test_integer_that_*_is_not_returned` in `tests/clients/test_php.py`. `test_read_times_out_inside_a_value` is
expected to fail.

# The PHP example hung after a disconnection inside a value's header

**Found by** an independent tester (a model) of the clients.

**Symptom.** A read never returned if a proxy closed the connection one byte before the value.

**Cause.** `OPT_MAX_RETRIES` was 0 only after the first command. phpredis reconnected inside the reply, and waited for the value on the new connection, where it
[ignores its timeout](bug-php-damaged-reply.md).

**Fix.** Only `MULTI`, and a `SELECT 0` before each read, may reconnect. The first fix had no such command, and a tester of it (a model) found that a
worker's reads then failed for good after a restart of the server.

**Cost.** One more round trip for each read.

**Test.** `test_read_does_not_reconnect_inside_its_reply` and `test_read_replaces_a_connection_that_was_closed_while_idle` in `tests/clients/test_php.py`.

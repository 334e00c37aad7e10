# The PHP example hung after a disconnection inside a value's header

**Found by** an independent tester (a model) of the clients.

**Symptom.** A read never returned if a proxy closed the connection one byte before the value.

**Cause.** `OPT_MAX_RETRIES` was 0 only after the first command. phpredis reconnected inside the reply, and waited for the value on the new connection, where it
[ignores its timeout](bug-php-damaged-reply.md).

**Fix.** Only the opening `MULTI` may reconnect.

**Cost.** A read on a connection that was closed while idle throws `Connection lost`, and the application has to call `connect()`. It had to before, if the server was down at that moment.

**Test.** `test_read_does_not_reconnect_inside_its_reply` in `tests/clients/test_php.py`.

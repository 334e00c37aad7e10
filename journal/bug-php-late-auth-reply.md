# The PHP example took a late reply to `AUTH` for that of another command

**Found by** an independent tester (a model) of the clients' fixes.

**Symptom.** After two reads had timed out on a paused node, the next transaction committed but threw `TypeError`, which otherwise means that nothing was sent.

**Cause.** phpredis repeats `AUTH` when it reconnects, also inside `close()`. If that times out, it keeps the socket, and all later replies are shifted.

**Fix.** Only the first command of a sequence may get `OK`. Otherwise the session closes the connection before `EXEC`, and throws `RedisException`. That one request still fails.

**Test.** `tests/clients/test_php_authentication.py`.

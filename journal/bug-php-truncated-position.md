# The PHP example reported a truncated position

**Found by** a model that read [the previous fix](bug-php-committed-transaction-throws.md).

**Symptom.** If the connection ended inside the reply to a transaction of one command, the error was `COMMITTED position=1234` for position 123456,
and the session's next read could miss the write. A `CONFLICT` that ended inside its position had the same effect.

**Cause.** The position of such a transaction is the reply's last integer, which phpredis returns truncated.

**Fix.** That `COMMITTED` has no position, and the session's next read passes `BARRIER`. An error's position counts only if a space follows it.
A reply that ends after `*`, for which a later tester got a `TypeError`, is a `RedisException`.

**Cost.** One request to the store for that read. A web request that ends before it keeps the earlier position, as after `INDETERMINATE`.

**Test.** `test_truncated_position_is_not_adopted` in `tests/clients/test_php.py`.

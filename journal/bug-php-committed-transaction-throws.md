# The PHP example reported a committed transaction as failed

**Found by** an independent tester (a model) of the clients.

**Symptom.** If the password changed during the commit, it threw `NOAUTH`, which means that nothing has changed. If the router was stopped,
it threw `Connection lost`.

**Cause.** It threw the error of the [`ECHO`](bug-php-damaged-reply.md) that confirms the last integer of a reply.

**Fix.** An error reply confirms the integer too, and so does an equal position earlier in the reply. If neither exists, the error is
`COMMITTED`, and the session advances. Pipelining `ECHO` with `EXEC` was not chosen, because phpredis discards a pipeline's replies when it
throws.

**Test.** `test_committed_transaction_is_not_reported_as_failed` in `tests/clients/test_php.py`.

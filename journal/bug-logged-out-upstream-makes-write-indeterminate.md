# A changed password hash made large routed transactions indeterminate

**Found by** an independent tester (a model) of the router.

**Symptom.** After `fstore user set`, even with the same password, a routed transaction of over 16 KiB got `INDETERMINATE`, also on a new connection with a valid login.

**Cause.** The change ends the logins of the router's pooled connections. A node answers `NOAUTH` on such a connection and closes it after 16 KiB, before the reply to `EXEC`.
The router took that for a lost connection.

**Fix.** Replies are ordered, so a node executes no write from its first `NOAUTH` on. The router repeats these writes if its client has logged in since, and otherwise answers `NOAUTH`.
A write stays indeterminate if that reply is lost, or if the login ends after `MULTI`.

**Regression.** An independent tester (a model) of the fix showed that later writes could commit after that `NOAUTH`. It followed `QUEUED` replies, so the session
stayed logged in. Every command of the transaction now gets `NOAUTH`, and the test checks the logout.

**Open.** Pipelined large writes still got `INDETERMINATE` in 3 of that tester's 4 runs, probably because a failed send discards the unread `NOAUTH`.
In a snapshot, a revoked user gets `EXPIRED` instead of `NOAUTH` if the pooled connection is older than the client's login. Only a further login could
tell the router which applies. The read is refused either way, and no fix was attempted.

**Test.** The first two tests of `tests/integration/test_router_password_change.py` fail without the fix, and the tester's cases pass with it. The next two are expected failures.

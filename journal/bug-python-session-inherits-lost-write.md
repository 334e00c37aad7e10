# A new Python session got `DivergedError` for another session's lost write

**Found by** an independent tester (a model) of the Python client.

**Symptom.** After an accepted loss, a session without a token, or with a valid one, got `DivergedError`, directly and through the router.

**Cause.** Nodes and routers check the positions that a connection has seen, which was the fix of another bug. The client's sessions share connections.

**Fix.** After `DIVERGED` on a connection that has been used before, the pool closes it and repeats the request on a new one, where only the session's own position counts. A write that gets `DIVERGED` has changed nothing.

**Cost.** A session that really has a lost position opens one connection for each request.

**The same in PHP.** A second tester showed it for `Session.php` on `pconnect()`. A session now repeats its first request once, on a new connection
(`test_php_session_does_not_inherit_a_lost_write_from_a_persistent_connection`).

**Test.** `test_python_session_does_not_inherit_a_lost_write_from_a_pooled_connection`.

# A Python session went backward after an increment's error

**Found by** an independent tester (a model) of the clients.

**Symptom.** The error said that the row was no integer at position 3, and the session's next read returned an integer at position 2.

**Cause.** `ERR position=N` became a `RequestError`, which has no position.

**Fix.** That error is now also a `PositionError`, on which a session advances.

**Test.** `test_failed_increment_advances_the_session` in `tests/integration/test_python_client_sessions.py`.

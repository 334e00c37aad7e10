# A Python session deadlocked in a signal handler or a forked child

**Found by** an independent tester (a model) of the clients.

**Symptom.** A handler that used the interrupted thread's session blocked permanently after some hundred signals. So did a child that was
forked while another thread used the session.

**Cause.** A lock protected the session's position.

**Fix.** The session keeps a set of positions, adds each new one and discards all but the highest, without a lock. A reentrant lock was
rejected: the interrupted code could overwrite the handler's higher position, and a child could still inherit it locked.

**Test.** `test_session_is_usable_wherever_a_request_is_interrupted` in `tests/integration/test_python_client_sessions.py` interrupts a
write at each line in turn. Its first version interrupted one write at every line and passed without the fix, because the handlers advanced
the position so that the lock was never taken.

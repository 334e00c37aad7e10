# The Python client resent a write after a signal handler's error

**Found by** an independent tester (a model) of the clients.

**Symptom.** A signal handler's own request raised `UnavailableError` while a write waited for its reply, and the write committed twice.

**Cause.** The exception passed through the interrupted write, whose retry loop took it for a refusal.

**Fix.** Any `fstore.Error` that interrupts an exchange counts as a lost reply.

**Test.** `test_write_that_the_error_of_a_signal_handler_interrupts_is_not_sent_again` in
`tests/integration/test_python_client_sessions.py`.

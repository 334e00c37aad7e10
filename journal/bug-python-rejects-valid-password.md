# The Python client reported a valid password as wrong

**Found by** an independent tester (a model) of the clients.

**Symptom.** After `fstore user set` with the unchanged password, each pooled connection failed one request with `AuthenticationError`.

**Cause.** The new salt ends the user's logins. The client took the resulting `NOAUTH` for rejected credentials, and did not retry.

**Fix.** `NOAUTH` on a connection from the pool is a refusal, and closes the pool's idle connections. The login of the next connection decides.

**Test.** `test_new_connection_decides_after_a_login_has_ended` in `tests/integration/test_python_client_security.py`.

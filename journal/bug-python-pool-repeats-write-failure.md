# Pooled Python connections failed writes after a fault had ended

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a router had lost its connections to the primary, four writes failed after 10 s each. Each idle write connection that the
network had dropped cost `write_timeout` and an `IndeterminateError`.

**Cause.** The client kept its idle write connections after such a failure. A router refuses further writes on a connection whose last write
has an unknown outcome.

**Fix.** An indeterminate write closes the idle write connections to its node, its own included.

**Test.** `test_pooled_connections_fail_no_write_after_an_indeterminate_one` in `tests/integration/test_python_client_availability.py`.

# The Python client failed long range reads on a healthy cluster

**Found by.** An independent tester (a model) of the clients.

**Symptom.** On a cold follower, `count_rows()` of 400,000 rows raised `UnavailableError`.

**Cause.** A range read can wait for many store requests, but 2 s of silence counted as the failure of the node.

**Fix.** While a count or scan is unanswered, the client sends `PING` on another connection four times per timeout, and waits for as long as the node answers, up to 10 minutes.

**Cost and limits.** One more system call for each range read. A paused node delays one by a quarter of the timeout more. At first, a read on an idle connection that the network had dropped waited the 10 minutes, as a reviewing tester (a model) noticed. A `PING` now precedes the read on its own connection, with the usual timeout; see `test_range_read_leaves_an_idle_connection_that_the_network_has_dropped`. Only a connection that is dropped during the read itself still waits that long.

**Tests.** `test_range_read_exceeds_read_timeout_only_on_a_responsive_node` in `tests/integration/test_python_client_availability.py`.

# The router refused steady reads on an idle cluster

**Symptom.** With a store like S3, 40% of 1,000 `GET`s a second from one connection got `UNAVAILABLE the nodes are overloaded`. Found by an independent tester (a model) of the router.

**Cause.** A pipeline starts no read while its node has far more outstanding reads than the others, so that it drains and moves. Its own reads counted, so it stopped at 9 reads and went on at 8. That allowed 200 reads a second at 45 ms,
and the backlog in the router looked like an overload of the fleet.

**Fix.** A pipeline's own reads no longer count, since they would move with it. Two such pipelines would still hold each other at the threshold, so one that has begun to drain now drains completely.
The overload control also leaves out the time that a read has spent behind the writes and log commands of its own connection.

**Test.** `test_steady_reads_that_wait_for_proofs_are_not_throttled` in tests/integration/test_router_limits.py.

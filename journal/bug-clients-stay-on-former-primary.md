# Sentinel and HAProxy clients stayed on a former primary

**Found by.** An independent tester (a model) of the clients.

**Symptom.** After a switchover or failover, go-redis 5, node-redis and pools on the write port of HAProxy got `READONLY` without end. ioredis and node-redis
waited without end for a paused Sentinel.

**Cause.** Redis Sentinel disconnects the clients of a demoted master, and these clients rely on that. A node of fstore keeps them. The documented
`maxCommandRediscovers: 0` also turned off the discovery of node-redis after `READONLY`. The documentation had no Sentinel timeouts, although the test of ioredis set one.

**Fix.** The write backend of HAProxy closes the connections to a node that fails its check. `/readyz?drain_status=404` exempts a draining node,
whose requests must finish, and reads fall back to a separate backend. node-redis gets `scanInterval`, and both libraries get Sentinel timeouts.
The timeouts of HAProxy now exceed the longest `WAIT`; no test waits that long.

**Cost and limits.** A request in flight when HAProxy closes its connection looks indeterminate. The configuration needs nodes of 0.4.0. node-redis can fail writes
until its next scan. **go-redis 5 stays open:** it drops a connection only after a network error, and has no setting for a maximum age. The node could close the connection
after `READONLY`, but the protocol promises that a refusal leaves it usable, and the next write would look indeterminate after a planned switchover.
The application has to replace the client, or use a router.

**Tests.** `test_write_port_*` in `tests/clients/test_haproxy.py`; `test_idle_client_leaves_*`, `test_discovery_skips_a_paused_sentinel` and
`test_connection_that_is_busy_*` (expected to fail with the defaults) in `tests/clients/test_libraries.py`.

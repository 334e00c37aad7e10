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

## Open: go-redis 5 after `PROMOTE`

It leaves a former primary only when the connection ends, and three promises forbid ending it: a connection stays usable after an error,
a planned switchover leaves no write indeterminate, and a rolling restart behind HAProxy fails no read. A node cannot tell these clients from
those that rely on the promises.

| Attempt | Result |
| --- | --- |
| Close a connection that predates the change of primary after it has ignored three `READONLY` replies | Built. The tests of both cases passed. Removed, because it breaks all three promises for a program of 0.3.0 that repeats its writes. |
| `/readyz` answers 503 instead of 404 once a draining node is replaced | Not built. HAProxy would end the reads that `test_write_port_keeps_the_connections_to_a_draining_primary` requires. |
| A `READONLY` longer than go-redis's line buffer, which makes only that library drop the connection | Not built. By its source, a pipeline keeps the connection if its first error was an ordinary one, and would then return the wrong replies. |
| Repeat `+switch-master` | Not built. The library closes only connections that are idle at that moment, so a busy pool stays. |
| A setting of go-redis 5 | `FailoverOptions` has no dialer and no maximum age, and every refused write renews the idle time. The documented new client after `READONLY` works. |

Forwarding writes to the successor would keep all promises; the router does that.

A paused node sends nothing, so no server can end the wait of ioredis, node-redis or phpredis for it. Only their own timeouts do.

## A stopping primary

HAProxy's write port kept its connections to a stopping primary, which refused their writes for the whole drain period. Unlike the attempt above, closing those adds no failure: the node closes them at its exit anyway,
and a client that keeps writing crosses that close too. So from 1 s after it knows its successor, a stopping primary closes a connection after refusing its write. Clients that follow `READONLY` or Sentinel have left by then.

**Cost.** A library that neither reconnects nor checks an idle connection fails the next request on it, even a read, up to 9 s earlier than before. Connections that only read are unaffected.

**Test.** `test_writer_leaves_a_draining_primary`.

# One timeout served both silent connections and long reads

**Found by.** Three independent testers (models).

**Symptom.** A connection that a firewall had dropped blocked writes, logins and snapshots for 90 s. A count of over 91 s was
restarted until it failed.

**Cause.** The only timeout of a connection was 90 s, after which the router closed it.

**Fix.** A write gets `INDETERMINATE` after the primary's `--write-timeout`, which `TOPOLOGY` now reports. Other requests are also
sent on another connection after 6 s, and the first attempt continues. In a snapshot, a `PING` before the read tests the
connection. Each of these also closes the connections that have been idle as long. All have TCP keepalive. `TCP_USER_TIMEOUT` was
rejected: it also ends a connection under backpressure.

**Cost.** A long read can run up to three times at once. A read in a snapshot is limited to 10 minutes, and a get to 10 s. A write of over 16 KiB gets 30 s
more, because a reviewer (a model) showed that it may only be waiting for the node's memory. A smaller one that waits that long is `INDETERMINATE`.

**Test.** `WriteOnASilentConnectionIsAnsweredAfterTheWriteTimeout`, `ReadLeavesSilentPooledConnections`,
`SnapshotOnASilentConnectionExpires`, `LongReadFinishes`.

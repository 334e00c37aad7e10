# While rows expired, an isolated primary was never replaced

**Found by** an independent tester (a model) that checked recorded histories.

**Symptom.** No follower, router or client reached the primary, which still reached the store. With 2.5 expiring rows a second, no takeover began.

**Cause.** A follower took each new segment for proof that the primary serves clients. Sweeps and their cuts also advance the log.

**Fix.** A candidate that sees the log advance without heartbeats stores a partition report. A primary that could not veto a takeover pauses its expiry for the time that the report names, so only clients' writes advance the log. Each report causes one pause, so a candidate that cannot finish only delays expiry.

The alternative was to ignore segments without clients' records. The notice for a veto is named after the slot at which the log stands, and would then have needed a fixed name. The garbage collector deletes such an object a fixed time after it first sees it, and a deletion between the notice and the veto would have deposed a healthy primary. A deleted report only delays the takeover.

**Cost.** A primary without followers reads one object twice a second while rows expire and no client writes. A partitioned promotable follower writes one a second while the log advances. A primary of 0.5.0 ignores the report.

**Tests.** `test_isolated_primary_is_replaced_while_rows_expire` in `tests/faults/test_failure_detection.py`, and `ExpiringRowsTest` in `tests/cluster/node/failure_detection_test.cc`.

**Review.** An independent tester (a model) showed that a partitioned candidate paused the expiry of a primary that clients wrote to, again and again, so reads of expired keys got `STALE`.
A pause now starts only after half its length without a client's write, and ends at one. That delays the failover from a primary that was written to just before its partition by about 2 s at the default timeout.
The test is `test_partition_does_not_pause_the_expiry_of_a_primary_that_clients_write_to`.

# The router refused reads for overload during a failover

**Found by** a run of all tests. `test_writes_follow_a_failover[pause]` failed once on MinIO, because routed reads got `UNAVAILABLE`.

**Symptom.** At 200 reads/s, the router refused up to 710 reads with `the nodes are overloaded`, while the nodes were idle. That happened in 6 of 48 runs on starved CPUs, and in 2 of 8 in which the store
was paused for 2 s beside the primary.

**Cause.** During a failover, a `LATEST` read waits for its proof, and the later reads of its connection wait behind it. The router took those latencies for a backlog behind a disk or the store.
A node has always left the waits for options out of its own measure.

**Fix.** The evidence of a backlog now excludes the time in which a connection's first read is one that needs a proof, or a position that its node has not shown. None of 8 runs with the paused store then refused a read for overload.

| Option | Result |
| --- | --- |
| Restart a connection's delay after each such read, as after a command | Rejected on paper. With one `LATEST` read in 20, no real backlog would be noticed. |
| Exclude the waits only if the node reports a high staleness | Not built. It needs another threshold, and reports are up to 100 ms old. |
| **Subtract only those reads' own time** | Chosen |

**Cost.** If all reads need a proof, as string reads do, and the nodes have idle CPU time, the router no longer sheds a backlog behind their disks after 0.5 s. The nodes shed it after 2 s.

**Tests.** `RouterBalancingTest.ReadsThatWaitBehindProofsAreNoOverload` had 1,575 refusals without the fix. `BacklogBehindPeersOrTheStoreIsRefusedAlthoughSomeReadsNeedProofs` checks the other direction. The test that failed is unchanged.

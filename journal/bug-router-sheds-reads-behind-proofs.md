# The router refused reads for overload during a failover

**Found by** a run of all tests. `test_writes_follow_a_failover[pause]` failed once on MinIO, because routed reads got `UNAVAILABLE`.

**Symptom.** At 200 reads/s, the router refused up to 710 reads with `the nodes are overloaded`, while the nodes were idle. That happened in 6 of 48 runs on starved CPUs, and in 2 of 8 in which the store
was paused for 2 s beside the primary.

**Cause.** During a failover, a `LATEST` read waits for its proof, and the later reads of its connection wait behind it. The router took those latencies for a backlog behind a disk or the store.
A node has always left the waits for options out of its own measure.

**Fix.** The evidence of a backlog now excludes the time in which a connection's first read is one that needs a proof or a position, unless its node had reported a proof from after the read's start before its turn.
None of 8 runs with the paused store then refused a read for overload.

| Option | Result |
| --- | --- |
| Restart a connection's delay after each such read, as after a command | Rejected on paper. With one `LATEST` read in 20, no real backlog would be noticed. |
| Subtract the time of every read that needs a proof | **A regression.** I assumed that the nodes would shed the backlog of such reads, and had not measured it. An independent tester (a model) sent 2,000 `LATEST` or string reads/s to a store that serves 1,000. Nothing was shed, and the median reached 7 s after 14 s. |
| **The same, only while the proof is missing** | Chosen. That tester's script has a median of 16 ms again. |

**Cost.** One more comparison for each reply. In that script, the latency of `LATEST` and `MAXSTALE` reads returned to normal about one interval of 2 s later than with the earlier router, in one run each.

**Tests.** `RouterBalancingTest.ReadsThatWaitBehindProofsAreNoOverload` had 1,575 refusals without the fix. `BacklogBehindPeersOrTheStoreIsRefusedAlthoughAllReadsNeedProofs` fails with the second option. The test that failed at first is unchanged.

# A routed pipeline of snapshots took one WAIT for each

**Found by** an independent tester (a model) of earlier fixes.

**Symptom.** 30 pipelined snapshots, each with a read that got `STALE`, took 30 times `WAIT` on a router, and one `WAIT` on a node.

**Cause.** A snapshot's read with a `WAIT` of at most 1 s was forwarded unchanged, so the time behind a refused read was not subtracted.

**Fix.** The router sets the `WAIT` of such a read if it arrived before a refusal. As outside a snapshot, the read is repeated with its
whole `WAIT` if the node is likely to get its proof of freshness.

**Cost.** In a snapshot, the reads with a bound that were queued behind a refused read are sent one at a time, until one succeeds.

**Regression.** An independent tester (a model) of the router showed that the first fix sent all of them so: 2,000 cold reads took 30 s instead of 1.5 s.
`SnapshotReadsBehindARefusalArePipelinedAfterTheFirstSuccess` fails without the correction, and the tester's script passes with it.
Another showed that one success then gave a stricter read its whole `WAIT` again, so the router now keeps the bound that was met (`test_routed_snapshot_waits.py`).
A third showed that a successful `LATEST` must not count as `MAXSTALE 0`, nor a met `MAXSTALE` as a proof. So all such reads with `LATEST` or `BARRIER` are still sent one at a time.

**Test.** `test_routed_snapshots_share_one_wait`.
